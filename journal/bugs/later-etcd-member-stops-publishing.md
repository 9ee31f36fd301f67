# One etcd member that was 450 ms late stopped all publishing

**Found by** a model tester, who lengthened the delay in [an earlier bug's check](slow-etcd-member-stops-publishing.md).
With the packets of etcd's leader 450 ms late, etcd took a write in 1 s, yet nothing was published in 70 s.

**Cause.** The controllers' calls then take from 0.4 to 2.5 s. Tries grew longer only after a success, and no first try had more than 1.5 s.
Each miss gave up the connection, so the next try also had to fit a handshake.

**Fix.** After a failed call in which [a try has run out](dead-member-wipes-etcd-patience.md), the next gives its whole 3 s to one try. If that fails too, tries are brief again. Slow answers can keep them at 3 s.

| Tried | Result at 450 ms |
|---|---|
| Longer first tries once every member has timed out | Not enough, and undone. The guess was that a call takes 900 ms. |
| Always 1.5 s | No publish. |
| Always 3 s | Publishes, but one paused member would outlast the 2 s lease. |
| The fix | 30 publishes of 30. With the leading controller killed as well, 6 of 6, in 17 to 35 s with retries. |

**Cost.** After every member has been silent for 3 s, one that stays silent can delay the next leader by 3 s more. After a pause of 4 s, the next publish took about 5 s, where it had taken under 3 s.
With one or two members paused, it took as long as before.

**Open.** Nothing is published if etcd's leader is 700 ms late. Publishes also fail if every member's `fdatasync` takes 900 ms, even with tries of 3 s, though not at 800 ms.

| Tried later, in `experiments/slow-etcd` | 700 ms late | Syncs of 900 ms |
|---|---|---|
| Nothing | Failed. A leader was elected after 22 s, but could not keep a lease of 2 s. | Passed 1 of 1, so it is a race. |
| A lease of eight times what the campaign's reads took, from 2 to 12 s | Failed: calls timed out, so the election took 35 s. | Failed 1 of 1. |
| That, and calls of up to 10 s once one has timed out | Passed 2 of 2, in about 40 s for one publish. | Failed 2 of 2. |

Neither was kept. The gain is one marginal case, and after any ordinary outage of etcd a call to a member that stays silent would hold up the election for 10 s.
Still to try: asking all members at once on connections that are kept, so that patience costs nothing and a timeout needs no new handshake.

**Tests.** `tests/scenarios/test_slow_etcd.py` fails without the fix. `tests/bugs/test_late_etcd_member.py` and `tests/bugs/test_slow_etcd_disks.py` are expected to fail.
The first of those keeps its mark at 450 ms, where it passes with little time to spare.
