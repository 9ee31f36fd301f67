# Tests that failed on a stalled machine

A test that passes a dozen times can still race a timer that its author did not know of. Repeating it on an idle machine finds few of these. Running it under ThreadSanitizer
on an overloaded machine, or stopping its process for seconds at random moments, finds them at once.

| Test | What it raced | Now |
|---|---|---|
| `MergedTask.SparesAnEngineATaskForEachCancel` | A lookup waits one second for a version, whatever its deadline. If submitting 10,000 took longer, the first had failed before the cancel. It failed CI once, in 63 of about 80 overloaded runs, and in 6 of 6 with a stop of 3 s. | Its lookups are of the kind that waits until the deadline. The count and the assertions are the same. It passed 6 of 6 with the stop. |

No other test in C++ failed in about 260 runs of test programs under ThreadSanitizer at three to eight times the machine's capacity, or in about 120 under AddressSanitizer with random stops of up to 1.2 s. The simulations were left out.
