# A silent shard was reported as overload

**Found by** a model tester of the clients. At 100 partial lookups a second, a third were refused on an idle cluster. The cause, the fix and the tests are those of
[the large partial lookup](partial-large-lookup.md).

**What is left.** 22 to 24 of 600 lookups are still refused, all in the first deadline of the silence. A default client waits 250 ms for the shard, and then tries the routers, which must find it silent for themselves.
On a busy machine it is more: 34 to 99 under a load of about 60 on 32 cores.
`tests/bugs/test_readers_without_evidence.py` shows it.

**Tried for the rest.** Refusing a queued lookup after three quarters of its time, not a third, left 1, 3 and 3 refusals, against 22, 24 and 22.
But at twice the capacity, most of the capacity was then no longer on time (`LookupQueueTest`), which is the greater promise. It was undone.
