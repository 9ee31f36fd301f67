# A caller of low priority held up all deadlines

**Found by** a model tester. Beside a thread at niceness 19 on a busy core, lookups with 50 ms took up to 982.

**Cause.** A lone lookup's caller borrows the event loop to send its calls. If it loses its processor there, the loop stands still.

**The first fix** lent the loop only to a thread whose policy and niceness are no worse than its own. The outside check still failed now and then, mostly under load.
We sent the idle thread a signal whenever another's lookup was late, and printed its stack. In all seven cases it held the queue's lock, in six of them after sleeping in `malloc`.

**Fix.** Such a thread takes none of the client's locks to start a lookup. It leaves the lookup on a lock-free list and rings a descriptor, and the client's first thread does the rest.

| Option | Outcome |
|---|---|
| Locks that inherit priority | Rejected. Linux lends only real-time priority, and not niceness. |
| Post to the loop as usual | Rejected. That takes the loop's lock, and allocates under it. |

**Cost.** A descriptor for each client, and two system calls for each lookup, where only lone ones paid them. We do not cache the answer, since a priority can change at any time.

**Not covered.** A caller that is starved by its control group, or that holds the allocator's lock, which the whole host then waits for. `Describe()` and cancelling still take locks for an instant.

**Tests.** `LendingTest`.
