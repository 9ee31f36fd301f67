# What a healthy call costs a node beside its gather

2027-01-10. Code: `src/shard/read_path.cc`, `model_index.cc`, `miss_check.cc`, `src/net/server.cc`. The profile: `experiments/row-layout/profile.py`.

**The node's own code was lean already. About 11 us of a request's 990 on the nodes could be removed.** The kernel takes 40%, and the gather over 20%.

## The count

From `Server::Dispatch` to the connection's `Send`, by reading the code. A *hop* is a load whose address comes from the one before, and so waits for it if the node has woken cold.

| | Before | After |
|---|---|---|
| Calls of `malloc` | 1, for the loan | 0 |
| Blocks from the thread's pool | 1, for the reply | 2 |
| Locked instructions | About 16 | The same |
| Of those, on lines that a node's threads share | 10: three `ReadMostly`, the copy's handle and two counters | The same |
| Clock reads | 1, and the thread's CPU time every 25 ms | The same; the governor shares it |
| Calls through `std::function` | 1 | 1 |
| Hops to find the handler | 3 | 1 |
| To find the call's model | 4 or more | 3, the first asked for ahead |
| To find the copy | 4 | 4, the first asked for ahead |
| To find where missing IDs belong | 3 to 5 | 3, the first asked for ahead |
| To count the call | 2 | Asked for ahead |

## Where the samples fall

In a cluster at f33c41fc that was nearly idle, on a busy Zen 5 machine, so as cold as a node gets. In % of the serving threads' samples:

| Kernel | Gather | Finding the model, copy and placements | Dispatch, `malloc` and the reply's buffer | Clocks | Checksums | The loop, the connection and the rest |
|---|---|---|---|---|---|---|
| 44 | 29 | 7 | 3 | 2 | 2 | 13 |

A stub that only jumps to `clock_gettime` had a quarter of a percent. So a cold function costs as a cold object does, and the atomics and the indirect calls cost next to nothing.

## In a cluster

`kestrel` at 60 x 3 with TLS, on 32 Zen 3 cores, with the old read path in the clients. The commits before and after this change and [the gather's](rows-stay-packed.md) took turns, on new data.
**The rates were too high, and the host withheld one to four cores, so every run is void:** 11 to 65% of lookups were on time, and clients refused many. The kernel's time shows how much a run served.
Serving threads' us for each offered request:

| | Kernel | Gather | Finding | Dispatch and buffers |
|---|---|---|---|---|
| 64 B at 12,000/s: before | 353; 236; **413** | 183; 72; **233** | 28.9; 17.1; **33.2** | 33.7; 20.2; **38.3** |
| After | 285; 375; **415** | 132; 190; **217** | 19.2; 23.4; **26.8** | 25.2; 30.2; **33.2** |
| 256 B at 6,000/s: before | 466; 706; **838** | 189; 338; **465** | 33.7; 45.1; **56.3** | 37.1; 53.9; **64.3** |
| After | 490; 850; **824** | 171; 433; **431** | 28.1; 44.9; **44.5** | 32.7; 54.2; **56.7** |

The third pair is the most even. Over the kernel's time, finding fell from 6.4 to 8.2% to 5.3 to 6.7%, and dispatch from 7.6 to 9.6% to 6.4 to 8.8%. So flat vectors and prefetches save about 6 us, and the
pooled loan and the kept route about 5. The nodes' whole CPU did not move beyond its noise: 990 against 997 us.

## Not built

| Idea | Why not |
|---|---|
| Each thread remembers its last version's copy, model and placements | It would save about eight hops, or 1% of a request. But it would keep a retired copy's memory on an idle thread, and put a cache before the rights and the news of versions. |
| A responder on the stack, with no loan | The loan is what lets a large call wait, and what holds a connection back. It now costs one block and four atomics. |
| A count of readers for each thread | Ten shared atomics matter only with many threads in a node, where calls are large: about 1 us in 40, by estimate. |
