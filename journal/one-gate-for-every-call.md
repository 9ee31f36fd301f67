# One gate for every call

Model testers found six ways in which a program saw a version that it should not have, or saw it without its mark. Each binding had kept its own copy of some of the client's state.

**The rule now:** whatever depends on the current version passes the gate *when the program gets it*, and carries the mark of doubt or fails with an error that may be retried.

## Descriptions

`Describe()` only made later lookups ask for its version. It now passes the gate as an answer does: it waits up to 10 ms for older lookups, makes the rest start again, waits for older callbacks, and raises the floor.
Inside a callback it cannot wait, since that callback may be the older one.

Only storing the floor, as the first report suggested, would have let a lookup in flight hand over the older version afterwards, and lower the floor again.

## The mark

| Option for a table's shape and for metadata | Outcome |
|---|---|
| Always fail in doubt | A ranker sizes its buffers by `table()`, so none could start beside a last survivor. Kept only for the two C functions that have no room for a mark. |
| Have Java and Go ask for the version, then for its snapshot | Two round trips, and the version can retire between them. |
| C functions with the mark, and a field in Java's and Go's records | Built. |

An error has no room for a mark either. `Denial()` turns "no such table" and "no such key" into `unavailable` when the version is in doubt. A snapshot's errors stay, since they are true of that version in any case.

## Futures and tasks

The library's hand-over ended when a reply was put in a mailbox. A blocking call could pass it there, and the caller's buffers had been written already.

| Option | Outcome |
|---|---|
| A blocking call waits for the older futures | Not built. It deadlocks with a stage that wants the caller's lock, and always in asyncio, whose loop is the caller. |
| A blocking call completes the older futures itself | Not built. It would run strangers' stages under the caller's locks. |
| Hold the gate until the future is complete | Not built. One slow stage would stop all lookups at a cut-over. |
| Check again at completion, and repeat a lookup that was passed | Built. |

A repeat can fail, and a failed lookup must write nothing. So the rows now wait in the library's memory, and are copied to the caller's buffers as the future completes.
That also cured two other bugs: a cancelled lookup writes nothing, and a cancel need not wait for the library.

Java and Python compare with the newest version that the *program* has seen. The library's floor would also send back replies that are merely ahead of a newer one in the same mailbox.

**Cost.** One more copy of the rows for Java's `lookupAsync`, and for Python's `lookup_async` with `out`. It was not measured. Blocking lookups are unchanged.

**Test.** `tests/interfaces/test_every_call.py` runs one table of calls in Python, C, Java and Go, on a healthy cluster and beside a stale survivor.
