# A record with every client, clock steps, limits and models

A model tester who wrote none of the code recorded `763d0d77`, with a checker that it extended from [the last record's](recording-real-disks.md).

| | |
|---|---|
| Runs | 12, of 1 to 10 minutes, on 1 to 5 shards, on four overloaded cores. One was a rolling upgrade from `cb1553f8`. Two more were left out, for faults of the recorder. |
| Faults | 192, of 49 kinds, among 2,890 operations: clock steps, hosted shards, revocations, limits, drafts, cancels, pins, drops and promotions |
| Checked | 2.76 million answers of C++, Python, gRPC, Go, Java and `cb1553f8`'s C++ readers, and 2,083 versions. Six other runs made 716 operator's steps on nodes with little memory. |
| Promises | 136 of the 261, many only in part. The checker named all 32 errors that were planted in its records. |
| Not tried | Suspension, clocks' rates, bits in memory, revoking servers, replacing the authority |

No answer was wrong, and no unmarked one was stale outside a restore in progress. No copy was lost. As before, the tester's three finds all came from reading the code.

## Flags that nobody has explained

- One gRPC lookup with 3 s got no reply from a healthy router, just after its caller had been idle. A request to reconnect was suspected, and lost none of 25,000 calls.
- A router marked `ListModels` for 0.2 s during a slow `drop-model`, in two runs. That was [traced later](bugs/dropped-model-marks-model-list.md).
- Three publishes with 2 s of patience failed while "the nodes are reserving memory". That was probably the load.

## Other testers' leads of the same day

- `forget` straight after a successful `drain` was refused once. Just after an election, it says that a stopped node is running.
- `restore --if-needed` on a wrong path succeeds, since an empty folder needs no stamp.
- An otherwise empty router of 128 MiB reached 123 MiB at its quota of gRPC connections, before [that quota asked the ledger](bugs/idle-readers-get-full-nodes-killed.md).
