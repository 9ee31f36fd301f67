# Three suspected outages that were left as they are

A model listed these from the documents' admitted limits.

**A rerun with no key applies twice.** A publish that is killed after its commit, and run again without `--key`, makes a second version. Taking the key from the input's checksum
would stop that, but would also swallow a delta that is meant to be sent again after another has changed its rows. Only the caller knows which it is, and `--key` is how it says so.

**An open draft blocks restarts.** `safe-to-stop` refuses a node that holds a draft's rows, since those are not durable before the commit. The refusal names the draft, and ends with its
commit, its cancel or its idle timeout. Allowing the restart would risk the trainer's upload to spare the operator a wait. A trainer that never closes its last draft before it opens the next
has to be paused.

This was tried on real processes. Beside an open draft, `cluster restart` gave up after 120 s, named the key, and left every process running; the draft then committed. With an idle timeout of 15 s, the restart went through in 34 s.
A draft still committed exact rows after one or two replicas had been killed and started in turn. After three, its commit failed in 10 s and changed nothing.

**A large rebalance or a cold start deposes the leader.** Both did [before handshakes were paced](what-breaks-first.md). They were tried again once, at 60 x 3 with TLS, on eight cores of a
machine whose load was above 100. Forming took 4 s, a rebalance to 59 shards 15 s, and a start from the disks 5 s, each under a single leader. 180 x 3 was not tried again.
