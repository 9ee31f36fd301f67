# Each part learned of a path's delay afresh, so short parts crawled

**Found by** a model tester of [the lulls](pace-crawls-beside-bursts.md). Beside another program's bursts on a link of 400 Mbit/s, 211 MB in 16 parts took 94 to 137 s.
As one part they took 30 s, and before uploads were paced, 22 s.

**Cause.** What the lulls had shown was kept with the connection, and each part has its own. It takes two lulls to accept a delay.

**Fix.** A publisher's parts share a `PathMemory`. The same parts now take 55 and 60 s: the first seven to nine are slow, and the rest run at full speed.

**Wrong guess.** The memory was first put in `ControlLink`, which changed nothing, because each part has its own link too. The unit test passed; only the tester's script showed it.

**Open.** The script allows 45 s. And one `sheaf draft write` for each part still begins afresh each time. `KnownGapASenderIsSlowUntilItHasLearnedThatADelayIsNotItsOwn` pins the slow start.

**Test.** `SendPaceTest.ShortConnectionsLearnOfADelayTogetherUnlessTheyAreFarApart`, whose second half is the behaviour without the memory.

**Without the fix** the unit test fails, but it cannot see the wiring. `PublisherTest.EachPartStartsWithWhatIsKnownOfAPathAndHandsItOn` does: it fails if each part has its own memory,
and if a connection does not start from it.
