# A quick rolling restart at new addresses stranded running clients

**Found by** a model tester of the operator's tools. On one shard with no routers, each node came back at a new address, all within about 4 s. Running clients failed every lookup from then on, although their file listed the controllers.

**Cause.** A client polls for its view every 2 s, so every node could move between two polls. A running client never asked the controllers, [on purpose](seeds-all-replaced.md).

**Fix.** It asks them once every server that it tried has failed for 0.3 to 0.9 s, or none has answered for 5 to 15 s. Until a node answers, it repeats that only every 5 to 15 s. Each client draws its own place in those ranges.

**Wrong guess.** One delay for both cases. A short one would send every ranker to the controllers whenever the servers are overloaded, and one of up to 1.5 s still let a lookup fail.

**Cost.** When every node and router is down, each client makes a connection to the controllers at that rate. It was not measured with thousands.

**Test.** `test_a_running_client_finds_nodes_that_have_all_moved_at_once`.
