# Readers that stalled in a frame kept the budget for ever

**Found by** a model that tried each limit of the security page on real processes. Twenty readers each sent the first kilobyte of a 16 MiB frame. From then on a router,
a node or a controller hung up on every reader's call of more than 256 KiB. A ranker that is paused, or whose machine dies, in the middle of a large call holds its part likewise.

**Cause.** A frame is charged whole at its header. [The earlier fix](stalled-readers-use-up-budget.md) watched only the replies. The gRPC port already watched both.

**Fix.** The same watch covers an unfinished frame. Time in which the server itself has stopped reading is not held against the caller.

**Test.** `test_readers_that_stall_in_a_frame_give_the_budget_back`, for each role.

**Cost.** While half of the budget is gone, a reader whose link is silent for 2 to 4 s in a large call has to dial again. On both ports, a caller that trickles bytes on purpose keeps
what it holds.
