# Python's close() ended no lookup while a thread waited in one

**Found by** a model tester who tried suspected faults. A blocking lookup kept its share of the client, so `close()` destroyed nothing until that lookup's deadline.

**Fix.** `close()` cancels the blocking lookups. The last of them destroys the client, which cancels the rest.

**Test.** `test_closing_ends_blocking_and_asynchronous_lookups`. **Cost.** A blocking lookup that `close()` overtakes now raises `cancelled`.
