# A full heap aborted a ranker whose model had thousands of tables

**Found by** a model tester of [the fix for large caches](cache-rebuild-aborts-full-host.md). With 2,500 tables, a heap that was full for moments ended the host at a publish.

**Cause.** That fix guarded what grows with a cache's rows. The lists of its parts grow with the tables, and pass the reserve's largest block too.

**Fix.** Each step that makes such a list is guarded. If one fails, the newest version drops its parts, cuts over, and is rebuilt a second later. Larger blocks from the reserve were rejected, since rows would then use it up.

**Cost.** A moment's shortage can cost a whole cache, and its refill.

**Test.** `ACacheOfManyTablesCutsOverAndRefillsWhicheverBlockIsRefused` fails each large block of a cut-over in turn.
