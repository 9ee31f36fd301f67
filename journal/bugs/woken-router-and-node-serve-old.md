# A node that woke from a pause vouched for its old version

**Found by** a model tester who attacked [the router's lease](publish-returns-while-stale.md). A router and one replica were paused through a publish. On waking, the router asked that node, as it
should, and served the old version, in up to 4 of 5 rounds.

**Cause.** A node's health is a flag that its timers set. It answers the calls that have queued before any timer runs, and so still said that it was serving.

**Fix.** A node notes the time four times a second (`PauseWatch`). Its replies say "cut off" once that note is 1.5 s old, by the clock at the reply, and for 3 s after such a gap. Readers then
[ask another node](limited-caller-stale.md), and believe this one only if there is none.

**Test.** `PauseWatch` tests. That a shard server beats it was seen only by the tester's script.

**Cost.** A reading of the clock for each reply, and readers avoid a node for 3 s after a pause of 1.5 s.

A node that runs on while cut off has [a bug of its own](node-just-cut-off.md).

**`PauseWatch` has since given way to [one rule for leases](../one-rule-for-leases.md).**
