# A deposed leader woke, and called one of a shard's last two replicas safe to stop

**Found by** a model tester. A spare had taken a seat during the pause, and was still idle in the old leader's catalog. `6ff5b9c` says so too.

**Cause.** `safe-to-stop` needs neither proof nor a write, so nothing showed that the catalog was old.

**Fix, cost and test.** Those of [the denied key](woken-leader-denies-published-key.md). The lease is checked when the roll call ends, as well as when it begins.
