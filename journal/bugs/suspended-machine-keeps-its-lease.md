# A suspended machine woke with its leases

**Found by** a model tester. It gave a router and a node the clocks that Linux gives after a suspension. 12 to 19 of 36 answers were stale and unmarked.

**Cause.** `CLOCK_MONOTONIC` stands still in a suspension, and the leader's does not.

**Fix.** The leases of nodes, routers and the leader go by `CLOCK_BOOTTIME`. A hypervisor that hides a pause from that clock too still defeats them.

**Test.** `NodeLeaseTest.ALeaseEndsWhileTheMachineIsSuspended`, `Lease.ItEndsWhileItsMachineIsSuspended`. No real machine was suspended.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
