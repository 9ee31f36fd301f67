# A node's key ran a router or a controller

**Found by** a model that reviewed the rights. It was a stated limit.

**Cause.** `d8e12f5` had one right for all servers. When routers and controllers got their own, `node` went on including both.

**Fix.** A certificate has only the roles that it names, and may name several. The `node.pem` of `d8e12f5`, which alone also says `read` and `publish`, still runs a controller, since that release gave controllers no other.

Marking only new certificates as narrow was weighed. It breaks nobody, but leaves every running cluster as it was. `sheaf certs` has made a file for each role since `58e08e7`, so few must act.

**Cost.** A router or controller that holds a later node's certificate needs its own before the upgrade. A node's key can still pose as any shard node, and [give orders through its peers](../certificates.md).

**Tests.** `SecurityTest.ACertificateHasOnlyTheServersRolesThatItNames`, and `test_a_nodes_key_runs_no_other_server`, which replaces an expected failure.
