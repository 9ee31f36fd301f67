# A publish crawled on a path with an uneven delay

**Found by** a model tester of the pacing of uploads. [One account](pace-crawls-beside-bursts.md) has the cause, the fix and the test.
