# The status page was green while no node could be reached

Found by a model tester of unproven leads.

**How it showed.** Every shard node advertised a closed port. Lookups failed, and the `status` command warned, since it dials the nodes itself. The leader's page and metrics showed nothing.

**Cause.** Heartbeats come to the leader, and it called no node that it heard.

**Fix.** It now calls each node's advertised address, as [the fix for clones](clone-answers-itself.md) tells, and notes whether its samples of the routers' traffic are answered. Three misses in a row
by a running server are a warning, on the page and in `sheaf_controller_warnings`.

**Wrong guesses.** A node's check of its own address gives false alarms where a host cannot reach its own outside address. Having routers report whom they cannot reach would miss clusters without routers.
For a while the bug's check passed only because readers had learned to fall back on their seeds' addresses; the page was still green.

**Limit.** The leader speaks for its own place in the network. A firewall that shuts out only the readers shows in `sheaf clients`.

**Tests.** `ReachTest.ALiveNodeIsNamedAfterThreeMissesUntilItAnswers`, the one after it, and the end of `test_status_names_the_servers_that_advertise_a_wrong_address`.

**Without the fix** (nobody is named), both unit tests fail. If the warning is only kept off the page, they pass, and the scenario fails.
