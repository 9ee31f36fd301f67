# Two stamped restores gave the same numbers

**Found by** a model tester. The nodes' clocks went back with their disks. With 50 versions after each restore, two or three were enough for the runs to overlap.

**Cause.** The number was the nodes' clock, and a restore takes much the same time at each try.

**Fix.** A restore also heeds the leader's clock, if that is ahead, but by a drawn hour or two at most, since it may be the wrong one. A stamped one waits a drawn time of up to 2 s as well. The wait alone was the first idea, but by arithmetic six such restores would still overlap in one run of four even with 5 s.

**Test.** `Restore.NoTwoShareNumbersThoughTheNodesClocksGoBackWithTheirDisks`.

**Open** if the leader's clock goes back too. [The decision](../histories-that-look-alike.md) has the options, and what is left.
