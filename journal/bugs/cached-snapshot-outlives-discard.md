# A cached snapshot read a discarded version for 2 s more

**Found by** a model tester of the clients. It has the cause, the fix and the test of [drop-misses-cached-snapshot](drop-misses-cached-snapshot.md).
