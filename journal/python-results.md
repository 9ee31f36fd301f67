# Keeping Python's lookup close to C++'s

**Problem.** A Python lookup of 4,000 IDs in 40 tables may cost at most 15% more than one from C++. That lookup
takes about a millisecond, of which the client's CPU is about 260 us, so the binding has some tens of microseconds.

**The client's threads never take the GIL.** A callback that waited for the GIL would hold up every other lookup
behind it, for as long as some Python thread computes. So the request is copied (32 KB), the answer goes into one
pooled C++ buffer, and NumPy views that buffer afterwards. For asyncio the answer is put in a queue, and the loop
watches an eventfd. Calling `call_soon_threadsafe` from the callback was rejected for the same reason, without
building it.

**Making the 40 arrays was the cost, not reading the request.** Best of nine runs of 2,000, on a busy machine:

| Step | One `np.ndarray` a table, on demand | One for each run of equal shapes, then slices |
|---|---|---|
| Read a dict of 40 ID arrays (the same code in both) | 8.1 us | 4.8 us |
| Take all 40 arrays | 37.2 us | 13.4 us |
| Take one array | 3.3 us | 8.2 us |

The first row shows that the machine was 1.7 times as fast during the second measurement, so the real gain is about
1.6 times, not 2.8. With the first form the whole lookup took 3% longer than C++'s and used 15% more CPU (303 us
against 264). The second form is kept, because a ranker takes every table that it asks for. Its two whole-lookup
runs, both on a badly overloaded machine, gave 5% and 10% more time, and 19% and 29% more CPU, so the gain has not been
confirmed end to end. It needs a quiet machine.

**Traps.**

- `np.asarray([-1, 2**63])` is an array of floats, which would silently change IDs. Lists are converted one integer
  at a time.
- Rows are packed without padding, so a float32 table after an odd number of int8 values is misaligned. Such a block is
  copied.
- NumPy has no bfloat16. Returning the bits as integers would let arithmetic on them succeed and be wrong, so those
  arrays need `ml_dtypes`, and `tensor()` does not.
- A client inherited through `fork()` has no threads, and its deadlines would never fire. It raises an error instead.
- The first wheel was built by Python 3.12, which Debian 12 does not have. nanobind's stable ABI starts at 3.12 and
  does not help, so the tools' environment moved to 3.11, and the package test runs the wheel under `/usr/bin/python3`.
