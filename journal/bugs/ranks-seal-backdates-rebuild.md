# A rank's own seal made a rebuild look older than a leftover delta

**Found by** a model tester of recent fixes. A delta that was sealed before the last rank ended overwrote that rank's rows. So did one from before a rebuild that wrote the same bytes again.

**Cause.** [Dating a whole table by its seal](queue-refused-after-its-own-base.md) brought it. That took the earliest seal of any file, and the save that changed its bytes.

**Fix.** A table dates from the last save that wrote one of its files, each by its earliest seal. It costs nothing.

**Test.** The two deltas from before a rebuild in `test_saves.py`.
