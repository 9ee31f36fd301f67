# `drain` of a dead node waited for a current version that was lost

**Found by** a model tester, who lost a shard and restored only one of two models. Nothing named the other.

**Cause.** [The earlier fix](drain-waits-for-lost-version.md) took only older versions for lost, since a replica that lacks a current one must never count as up to date.

**Fix.** That still holds. But a dead node's drain waits for no lost version, and `status` names a current one after `replace_after_s`.

**Test.** `Seating.TheDrainOfADeadNodeDoesNotWaitForACurrentVersionThatIsLost`.
