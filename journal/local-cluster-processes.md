# How the local cluster owns its processes

**Problem.** `sheaf cluster up` leaves up to 550 processes behind, and tests then kill, pause, wipe and restart them
from outside. `ps`, `start` and `down` must be right afterwards, with no daemon to ask. The benchmark restarts nodes
from inside a process that holds gigabytes and is being timed.

## Who is running

A pid file goes stale, and a signal to a reused pid hits a stranger. Instead each process holds a POSIX lock on
`run/NAME.lock`, taken before `exec`. `F_GETLK` names the holder, and signals go through a pidfd that is opened between
two such checks. Two concurrent starts cannot both win, and etcd needs no wrapper that stays alive.

One case needed more. A process that has been sent SIGKILL keeps its lock and its listening socket while the kernel frees
its memory, so `kill -9 PID; sheaf cluster start NAME` could find it running, and return. `start` therefore reads the
pending signals from `/proc` and waits for such a process to go.

## One session, not one each

The usual way to detach is `setsid`. With Linux's autogroup scheduling, which was on here, each session is a scheduling
group, and priorities count only inside a group. Two spinning processes on one core, one of them `SCHED_IDLE`, three
runs of 2 s while the machine was also compiling:

| | The normal process's share of their CPU time |
|---|---|
| Each in its own session | 75%, 91%, 91% |
| One session, own process groups | 99.5% in all three |

With a session each, one node's loading would take time from another node's lookups, which separate machines would never
do. So the processes get their own process group, which keeps Ctrl-C away from them, and stay in the caller's session.

## A launcher instead of fork

`fork` in the benchmark would copy its page tables and make every later write fault. `posix_spawn` does not, but leaves
children that turn into zombies, and cannot take the lock. So the library spawns `sheaf cluster launch`, which is small,
forks the whole batch and exits. This was chosen by reasoning; the direct fork was not built.

## Erased etcd members

A Raft member that has forgotten its votes must not return under its old identity, and `start` has to succeed even when
the other members are down. The launcher's child therefore holds the lock and waits until a quorum can replace the
member, and only then becomes etcd, under the same pid. With two members erased no quorum can return, so the survivor is
restarted with `--force-new-cluster`. It may be behind, which is safe only because the controllers compare the catalog
with the shard nodes' before they write.

Two erased members first rejoined side by side. We reasoned that Raft would order them, since after the first is added the
second needs its vote. But etcd 3.4 can commit both additions before the first member has started. That one then finds a
member that it was not told of, and exits with "member count is unequal". On a quiet machine this hardly ever happens. With 24
clusters at once it took 8 of 105 rejoins, and half of those after `start` had reported success, since etcd listens before it joins.

Now they take turns under a lock, none is added while another has not started, each gives the others a moment to list it, and
`start` waits for the member's log to exist. The same load then passed 288 of 288.

The first version of that fix could hang for ever, as a review showed by pausing the launcher for 3 s just after the addition. It asked
for the list in a way that needs a leader, and the survivor has none until the new member starts. Listing now needs no leader.

## Result

For 180 shards x 3 replicas with TLS, on 32 cores (one run, unoptimised build, no routers): `up` 2.6 s, `ps` 12 ms,
`down` 0.14 s. Four shards take about as long to come up, since most of the time goes to the two elections.
