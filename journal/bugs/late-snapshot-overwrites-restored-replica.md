# A later snapshot took a restored shard's last replica with it

**Found by** a model tester. It saw this once in seven rounds. A restore had ended at version 1 when a shard's nodes started with no leader. The one at version 1 joined its two later peers' history.

**Cause.** Nodes passed on catalogs that had been stamped, and that no leader had chosen.

**Fix.** A node takes no such catalog from a peer. That also keeps [a withdrawn snapshot](restore-keeps-withdrawn-snapshot.md) from spreading.

**Test.** `NodeRecordTest.ARestoredNodeTakesNoPeersLaterSnapshot`.
