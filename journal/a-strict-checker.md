# Making every run of the checker strict

`make test` used to run the checker with a switch that left out freshness, deadlines and owed lookups, lest a busy machine fail them. The switch is gone.

| Option for a busy machine | Outcome |
|---|---|
| Wider limits | Rejected: no limit is wide enough, and each hides slow bugs. |
| Skip the rules above some load average | Rejected: it lags by a minute, and freshness needs no such excuse. |
| Excuse what the service's own status admits | Rejected: a bug would excuse itself. |
| Each reader times a thread that only sleeps and writes, and a stall of it excuses that moment | Chosen. The longest overrun of a deadline was 0.3 s, so the limit went from 2 s to 1 s. |

A stall is 0.4 s. For a while it was 50 ms, and a moment with over six runnable tasks a core counted too, since an owed lookup had failed at a load of about 300.
A second model, which had written neither form, judged that unsound, and put 0.4 s back:

- Both widenings answered a failing test, and that failure may have been one of [the bugs](bugs/owed-lookups-give-up.md) that the rule then found.
- Each stall excuses the next 2 s too. In ten runs at a load of 110 to 190 on 32 cores, 20,361 of 136,265 lookups were still owed, and in two runs none. The tests
  had been changed to accept that.
- The count of tasks includes the service's own, so a spinning server would excuse itself. And 50 ms explains no failure of a lookup with 3 s.
- It was not needed. With the bugs fixed, none of those 136,265 lookups failed, and the longest stall seen was 0.29 s.

The 0.4 s form is sound: the thread runs nothing of the service, a reader that a fault paused does not count, and a run in which nothing is owed fails.
It is still generous, since one reader's stall excuses all readers and every kind of failure. A machine loaded far beyond this can fail a run without any stall.
So a stall is an excuse only with `--busy`, which the short runs pass, and never for a long outage. The long runs had no such excuse, and have none.

**Freshness** was excused by any fault of a router or the control plane, and not judged for named models. Now only a shard node that can have missed the publish
excuses it, as in the promise. That still covers a third to five sixths of a short run's publishes, since most rounds disturb some node. An hour's run needed it for three answers.
Since then it no longer covers what the older rule forbade, such as a stale answer through undisturbed routers.
A stall excuses an older version only if it lasts over 2 s, since a publish waits 3.25 s for a silent node.

**The cancel of a retry** was excused if the retry had not been seen uploading. Now the publisher holds the cancel until the retry uploads or says that it waits,
and nothing is excused.

**Caches** of 768 KiB, and one zero row in eight, were enough: a planted bug in the refill by checksum was caught in its first run. Caches that hold all the
fixed requests would leave the shards untested.

**What the faults do not show.** A router that vouches without a lease was planted, and missed in eight runs. That takes a router that clients reach and nodes do
not, during a publish, with no node disturbed. The patch was not kept. "One witness is taken for proof" was missed too, since a lost etcd now makes the leader await
every witness's node, so that patch and the wiped disk's now remove both guards. They then showed only as a leader that awaits nobody, until [the reused number was put back](changed-tests-reviewed.md#the-planted-bugs).

The stricter rules found [three ways in which an owed lookup gave up](bugs/owed-lookups-give-up.md).
