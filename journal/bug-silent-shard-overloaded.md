# A silent shard was reported as overload

**Found by** a model tester of the clients. At 100 partial lookups a second, a third were refused on an idle cluster. The cause, the fix and the tests are those of
[the large partial lookup](bug-partial-large-lookup.md).
