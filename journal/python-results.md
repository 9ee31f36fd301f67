# Keeping Python's lookup close to C++'s

**Problem.** A Python lookup of 4,000 IDs in 40 tables may cost at most 15% more than one from C++. That lookup
takes about 570 us, of which the client's CPU is about 150 us. Latency is easy, but in CPU time the binding has about 20 us,
on caches that the wait has left cold.

**The client's threads never take the GIL.** A callback that waited for the GIL would hold up every other lookup
behind it, for as long as some Python thread computes. So the answer stays in one pooled C++ buffer, and NumPy views that
buffer afterwards. For asyncio the answer is put in a queue, and the loop watches an eventfd. Calling
`call_soon_threadsafe` from the callback was rejected for the same reason, without building it.

**Steps**, as the dict form's CPU time over C++'s, from `make time-interfaces` on four cores:

| Step | Ratio |
|---|---|
| Arrays read and made through NumPy's C interface | 1.22, one run |
| One native call that keeps the last request's names; nanobind without its checks of the GIL | 1.15 to 1.19, four runs |
| A router's reply viewed where it was received, without the copy of 256 KB | 1.06 to 1.14, nine runs |

Taking each array as `result[table]` cost 1.14 to 1.20 while that operator was written in Python, and 1.11 to 1.18 in C.
What remains is spread thin: about 6 us to join 40 arrays of IDs, 7 us to make and free 40 arrays of rows, and 2 us of Python.
Replies under 64 KiB are still copied, so that a small array does not keep a receive block of up to 1 MiB alive.

**Wrong guesses.** Streaming stores for the joined IDs, copying a ready-made dict, and keeping the features' offsets in the
reply's buffer each looked worth a percent or two in a profile. In 120 shuffled rounds against the old module, twice, they
could not be told from noise, and were dropped. The first figures were taken while the C++ client used 260 to 600 us, and
each gain there raised the ratio again.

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
- Debian links its NumPy 1 headers into Python's own include folder, so `pip install` built against those and the module did not
  load in NumPy 2. The package test missed it by building only in the tools' environment. It now builds with Debian's Python.
