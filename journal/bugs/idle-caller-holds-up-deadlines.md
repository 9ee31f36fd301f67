# A caller of low priority held up all deadlines

**Found by** a model tester. Beside a thread at niceness 19 on a busy core, lookups with 50 ms took up to 982.

**Cause.** A lone lookup's caller borrows the event loop to send its calls. If it loses its processor there, the loop stands still.

**Fix.** The loop is lent only to a thread whose policy and niceness are no worse than its own. That costs two system calls for each lone lookup. We do not cache the answer, since a priority can change at any time.
A caller that is starved by its control group is not noticed.

**Test.** `ALoopIsLentToNoThreadOfLowerPriority`.
