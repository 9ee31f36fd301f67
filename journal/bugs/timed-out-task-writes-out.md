# A task that timed out had written `out`

**Found by** a model tester. With `asyncio.timeout` on a busy loop, 44 to 92 of 100 lookups raised and yet overwrote the caller's fallback rows.

**Cause.** The library's thread filled `out` before the loop saw the reply, and the cancellation then won. Java's futures had the same gap.

**Fix.** The task copies the rows as it returns. [One gate for every call](../one-gate-for-every-call.md) has the design and its cost.

**Tests.** `test_a_task_that_is_cancelled_with_its_answer_at_hand_writes_nothing`, and its namesake in `ClientTest.java`.
