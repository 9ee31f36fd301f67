# Patient lookups of a silent shard shut a client out of its routers

**Found by** a model tester: about 390 of 600 lookups of a healthy shard were lost.

**Cause.** A router stops reading a connection with about 2,000 calls open. Calls for a silent shard gave way only to a full queue, which comes later.

**Fix.** They also give way once a model has 1,000 calls open. Such calls then fail before their deadline, as they do behind a full queue.

**Test.** `test_many_patient_lookups_of_a_silent_shard_leave_room_for_others`.
