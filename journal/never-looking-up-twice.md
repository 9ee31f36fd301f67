# A backward pass never looks up again

2027-01-10. Code: `python/sheaf/_lookup_once.py`, `src/pytorch/tape.h`.

**Problem.** PyTorch saves memory by running part of a model again in the backward pass. A lookup in that part [got a later version's rows](bugs/backward-pass-repeats-lookup.md),
so the gradient was not the loss's. It happens in three unrelated ways: the two kinds of `torch.utils.checkpoint` call the Python again, and the compiler's partitioner copies the lookup into the backward graph.

## Options

| Option | Verdict |
|---|---|
| Tag the lookup `MUST_SAVE` | [Built earlier](../experiments/backward-lookups/must_save.py). It mends only a compiled checkpoint: a budget of 0 returns before tags are read. |
| In a backward pass, fail if the version has changed | Not built. A step would fail at each cut-over, which is every step beside an online trainer. And "changed since when" needs the forward pass's identity anyway. |
| Find the forward pass by a hash of its IDs | Not built. Two open passes with the same IDs, as in gradient accumulation, cannot be told apart, nor can an ended one be forgotten. |
| Find it by autograd's sequence numbers | Not built. They are per thread, and the node that triggers a recomputation can lie before or after the lookup. |
| Look up again at the forward pass's version | Not built. That version can retire, the lookup can miss its deadline, and with `allow_partial` the same version gives other zeros. |
| **Keep the answer** | Chosen. It cannot fail, and the backward pass makes no call. It costs the answer's memory, as the old advice to look up outside the region did. |

## How

- **Eager checkpoints.** Each region gets a *tape*. Its first run records each answer, or failure, and later runs replay them in order, after comparing a checksum of the request.
  The tape is in the operator and not in the module, so a scripted, exported or compiled model inside a checkpoint is covered too. It holds the client's own buffers, with no copy, and each run makes new tensors.
- **Compiled graphs.** Both partitioners end in one function, which drops saved values that the backward graph does not use. It is now offered every lookup's results, so that graph has no lookup.
- **Anything else fails.** Other libraries write their own checkpoints, and a later PyTorch may move these private hooks. So the operator refuses any lookup inside a backward pass that names no version.
  That fails at the first step, not at some later cut-over. The stable C interface cannot tell, so it is one weak C++ symbol, which a test holds.

A budget of 0.05 or 0.5 also failed to compile, because the partitioner cannot size our assertion. It now counts as 0 bytes.

## A lookup on another thread

A tape belongs to the region's thread, so a region that handed its lookup to another got a later version's rows. Nothing in Python or PyTorch says for whom a thread works.

| Option | Verdict |
|---|---|
| While a later run is open, replay any thread's lookup that has the same request | Not built. It covers every way of handing over, but a health check with the same IDs would be given an old version. |
| Have threads that start within a region inherit it | Not built. A pool's threads are older than the region, and a background thread would fill the tape for ever. |
| **A job that is given to a `ThreadPoolExecutor` is a region within the region** | Chosen, from a process's first checkpoint on. Each job has its own tape, found by its function and its turn, since jobs begin in any order. |
| **Compare all other threads' lookups, and fail** | Also. If a thread in no region makes one request during both runs, and the answers differ, the backward pass fails. Each thread still gets a fresh answer. |

The comparison would fail a sound training job that has a health check. So a request that a thread has also made while no region ran counts as its own.
That left one way to a wrong gradient: a worker that had looked up exactly the same batch outside any region, as in a warm-up.

## A worker or a health check

The two make the very same calls, and a region can wait for either. They differ only in whether the rows reach the gradient, so that is now what is judged.

| Option | Verdict |
|---|---|
| Fail both | Not built. A job with a health check would fail at many cut-overs. |
| Mark the answer's tensors, and see whether the region reads them | Not built. A worker may return tensors of its own. |
| Compare the region's results | Not built. With a weight of 0, as an adapter starts with, the results are equal and the gradients are not. |
| **Compare the tensors that the region saves** | Chosen. The backward pass keeps the first run's graph, and takes nothing else from a later run, so this is exact. |

Hashing every saved tensor would be dear, and loaders look up beside regions all the time. So a region hashes only what it saves after some thread has *repeated* a request during its first run. A request that is new to its thread fails as before, if both runs see it and the answers differ.
The verdict goes by the first run. Judged in the later one, a request that the worker had repeated in between would have passed with nothing hashed.

A reentrant checkpoint saves nothing in its first run. So it fails for a health check too, and says to pass `use_reentrant=False`. So does a region whose kernels round differently each time, but only if a health check ran during both passes, across a cut-over.

## Two more ways in

A model tester found both. The plain Python client inside a checkpoint has no tape, and so now refuses a backward pass as the operator does, unless it reads a snapshot.
And another library's checkpoint could hand its lookup to a pool, whose thread is in no backward pass. A job that is submitted during one now counts as a part of it.
Pools are watched from the first backward pass of any `autograd.Function`, so a ranker's still are not. With neither a tape nor such a pool, nothing links a thread to the pass: that has an expected failure.

## Evidence

`test_torch_training.py` has 20 ways to recompute. Each has two forward passes open at different versions, and a third version is published before their backward passes.
All 20 now give the right gradient, with no lookup in the backward pass. Release 0.2.0 ran the 18 that need no Inductor: 15 gave a wrong gradient, two failed to compile, and one passed, at a budget of 0.5.

Only PyTorch 2.10 on the CPU was run.
