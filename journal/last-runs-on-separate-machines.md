# The last runs on separate machines

2027-01-10. Code: `bench/machines`.

## The questions

These were written before any machine was started. They follow [the first runs of whole lanes](whole-lanes-on-separate-machines.md), whose method they keep.

| Question | Why one machine cannot say | The smallest cluster that answers it |
|---|---|---|
| What does the narrowed rule for stragglers cost? | No host stalls one party alone | One lane: 37 machines |
| Does a node of the real size take a delta and a rebuild in 16 GiB? How fast? | Links, disks and memory are each node's own | The same |
| What do the pace and the choice of a source each gain a delta, beside hosts with an uneven delay? | Timings here are spoilt by other work | 11 lanes of one shard: 40 machines of two cores |
| With [stalls no longer taken for queues](bugs/a-stall-is-no-queue.md), does a delta reach 15 lanes in 8 s? | It is the last of 210 followers that counts | 225 nodes and 31 others |
| Why is 180 x 3 behind the prototype: steering, hedges, patience or refusals? | The tail of 29 calls to separate hosts | The same 256 |
| Do lookups stay on time through a delta, a rebuild and small deltas, at 2.4 billion rows of 256 B? | 3 TB | 400 machines |
| What does the release's code do at 180 x 3, and in 15 whole lanes? | The rate | 256 machines, and 499 |
