# On a healthy cluster, lookups of 12 ms were told that no server answers

**Found by** a model tester of [the fix for short deadlines](short-deadline-says-not-published.md), which caused it. With a misspelt model, 95 of 100 lookups in a row got `unavailable`.

**Cause.** A lookup now needs the answer to a request that left after it came. But its request was dropped if another had left in the last 10 ms, as one had for the lookup before.

**Fix.** Such a request is put off to the end of the pause. The error also says what the last answer was.

**Test.** `DirectoryTest.ASeekThatComesJustAfterAnotherIsPutOffAndNotDropped`.
