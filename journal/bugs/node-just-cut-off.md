# A node that had just been cut off vouched for its old version

**Found by** a model that read the read path, and shown on real processes: a node loses the leader and its peers, a publish returns 1.4 s later, and direct
clients that call it get the old rows until another node tells them of the new version.

**Cause.** The leader stopped waiting for a node after 1 s of silence. The node said that it was cut off only after 2.5 s without the leader and three rounds of
gossip without an answer. Until then readers took its word.

**Options.**

| Option | Outcome |
|---|---|
| The publish waits out those three rounds | Rejected: about 8 s after every death of a node. |
| A node doubts itself whenever it has no leader | Rejected: with the controllers down, every lookup would ask around for a quarter of its deadline. |
| It doubts itself when the leader's word lapses, unless a peer has answered since the leader fell silent | Chosen. |

**Fix.** That takes at most `kNodeLease`, 3.25 s, and a publish waits that long for a silent node. Gossip begins once the leader is a quarter of a second late, so that nodes which
have only lost the leader are never in doubt.

**Test.** `NodeDiskTest.ANodeSaysThatItIsCutOffWithinItsLeaseButNotIfItHasPeers`, `LeaseTermsTest.APublishOutwaitsASilentNodesLeaseAndLeavesItNoGrace` and `test_cut_off_nodes.py`.

**Cost.** A publish just after a node's death returns up to 2.25 s later than it did.

Any peer's answer counted then, which let [nodes that were cut off together](cut-off-together.md) bear each other out.

A node that had lost only the leader could still be [a round of gossip behind](peers-word-is-a-round-old.md).
