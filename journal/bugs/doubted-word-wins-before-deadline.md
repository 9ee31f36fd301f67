# A cut-off node was believed while healthy replicas were about to answer

**Found by** a model tester of the clients. One replica was cut off from the other servers, and said so. The other two were 20 ms from the client. After a rollback had
returned, most clients with a deadline of 60 ms got the withdrawn rows.

**Cause.** The wait for a second opinion lasted a quarter of the deadline, and of the shortest deadline in the batch. The question was also hedged to the
cut-off node, whose prompt reply ended it.

**Fix.** Each lookup waits for seven eighths of the time that it has left, and 5 s at most. A cut-off node's reply does not end a question that another server has yet to answer.

**Cost.** A client that is cut off together with a node waits that long for the other replicas, until it finds them silent after 250 ms. A patient lookup that began before then waits it out.

**Left.** The cut-off node is still believed if no other answers in time, as promise 3 demands.

**Tests.** `CutOffNodeTest.*`.

The first form multiplied the time left before it divided, which overflowed for a lookup with no deadline. UBSan caught that in four test programs.
