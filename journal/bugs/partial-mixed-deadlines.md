# A partial lookup got nothing beside a more patient one

**Found by** model testers of the read path and of the clients, with one silent shard and lookups of 200 ms and 1 s in flight through a router.

**Cause.** They shared a call, and the router timed its partial reply by the latest deadline.

**Fix.** Partial lookups share a batch only if their deadlines lie within a sixteenth of the time left.

**Test.** `BatchRunnerTest.ARoutersPartialReplyComesInTimeForEachLookupThatItIsFor`. **Cost.** More calls for a client that mixes deadlines, not measured.
