# Controllers that held a renewed node.pem did not start after the upgrade

**Found by** a model tester of [the narrower node right](node-key-is-any-server.md). The manual of `d8e12f5` gave controllers `node.pem`. Any later release renews that as a plain node's, so a cluster can hold one without having chosen it.

**Verdict.** That certificate is the very one that must not run a controller, and nothing in it tells the two uses apart. So the refusal stays. It names the missing right, and the renewal has already made `controller.pem`.
The fault was in the manual: the upgrade now has that step, and so has the renewal.

**Test.** `test_a_nodes_key_runs_no_other_server` checks the refusal and its words.
