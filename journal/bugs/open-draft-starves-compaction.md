# An idle draft starved compaction

**Found by** a model tester. With any draft open, files reached 3.29 times the retained rows, where 2.3 is promised.

**Cause.** While a draft was open, upkeep took one step in 500 ms, however much was dead.

**Fix.** It gives way only until dead rows are a third of the live ones, and never during a purge or while a damaged file waits to be rewritten. The check now reaches 2.22 times.

**Left.** Upkeep runs at a low priority. One run of the check shared its four cores with four compilers and another check, and reached 3.17 times.

**Cost.** An overdue sweep shares the disk with uploads. **Test.** `NodeUpkeepTest.AnOpenDraftDoesNotSlowASweepThatIsOverdue`.
