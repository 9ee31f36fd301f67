# A last survivor that restarts with the controllers is never ready

**Found by** a model that listed the known limits. It feared that an orchestrator would take the node out of service.

**Not changed.** `/ready` means that the next process may stop, and this node cannot tell itself from a stale one. No reader goes by `/ready`, and the chart publishes the addresses of unready pods.
Under a leader that has had proof, it [does get ready](ready-only-while-proof-lingers.md).

**Test.** `test_a_last_survivor_that_restarts_with_the_controllers_serves_but_is_not_ready` reads every row on every path, and sees the node get ready once its peers return.
