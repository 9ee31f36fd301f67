# A cached snapshot did not keep its model from being dropped

**Found by** a model tester of the clients. It has the cause, the fix and the test of [drop-misses-cached-snapshot](drop-misses-cached-snapshot.md).
