# A harness that neither slows nor flatters

[A benchmark that takes no side](a-fair-benchmark.md) later changed the pacing, the warm-up and the length of the trace.

**The problem.** At 100,000 requests/s, answers arrive at 25 GB/s, and each must be checked. Whatever the harness
spends comes out of the clients' cores. Meanwhile a trace of 25,200 requests is looped 240 times, which can
flatter a system in ways that no real traffic would.

## Checking

Comparing bytes during the run would need the right answers at hand: 25,200 requests x 5 versions x 256 KB is
32 GB, read from memory once more for each answer. So each answer leaves a digest, taken while it is still in the
processor's cache, and the reference works out each distinct pair of request and version once, afterwards.

In a profile at 20,000 requests/s (direct mode, 1% scale, a busy machine), the client's process took 150 us a
request. The pacing thread was 7.5% of that, much of it sleeping and waking. It wakes at most every 100 us, so
that share falls as the rate rises.

## Looping a timed trace

`storm` must jump at 5 s and 40 s at any rate, so its requests have arrival times, and a timed trace is played
as interleaved copies. Taken literally, 240 copies of one request would arrive within 2.4 ms. An engine that
drops repeats across merged requests would then read a small part of the rows. Spreading the copies in time
would fix that, but smooth away a trace's bursts. So copies keep their times and run behind in *content*, by up
to 1% of the trace. That still repeats each request 240 times in 0.6 s, which a learning cache could take for
heat. `storm` therefore also declares `jumps_s`, and is looped within each phase instead. This is reasoning, not
a measurement: the literal form was never run.

The first tenth of `storm` includes one second of its first jump. Warming up on it would have taught the caches
the surprise, so the warm-up stops at the first jump.

## Calibration

`kestrel`'s exponent is fitted, so that the hottest 0.1% of *all* rows draw 30% of lookups. It comes out at 0.818
at full size, and 1.037 at 1% scale, where a fixed 0.8 would have given far fewer cache hits. Counted with NumPy
over 6,000 requests at full size, `kestrel` has 30.06% hot and 2.00% absent, and `flat` 30.00% and 2.00%.

## What went wrong

- The first version aborted while removing its cluster, and so did the process that stands by to clean up after a
  crash, because both ran the same faulty line. The tests now check that a run leaves its folder empty.
- The search trusted a clear failure while doubling. On a busy machine one stall failed a probe at 400
  requests/s with 88% on time, and capped the search there. The first failure is now run twice.
- Two runs had their misses at exactly 1.0 s, and the meters, which sample every second, looked guilty. In four
  more probes the misses fell anywhere. It was other work on the machine.
