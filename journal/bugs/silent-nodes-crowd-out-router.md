# A lookup spent its time on silent nodes, and never asked the sound router

**Found by** a model tester of [an earlier fix](doubting-routers-crowd-out-nodes.md), which caused it. After a rollback, 6 to 9 of 16 quiet clients got the withdrawn rows.

**Cause.** The turn passed from nodes to routers only when a node answered.

**Fix.** It passes with each question.

**Test.** `BatchRunnerTest.SilentNodesDoNotKeepTheRoutersFromTheirTurn`.
