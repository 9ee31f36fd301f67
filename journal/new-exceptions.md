# Exceptions that the page of guarantees has gained

A model that wrote none of them compared the page with that of `6ff5b9c`. It read the code and the journal, and built no fix.

| Exception | Is the product weaker? | Can it be closed? |
|---|---|---|
| Blocking callers may run in any order | No. The Python page already promised no more. | No. A thread can be descheduled between the library's last instruction and its caller's first. To order what follows, the library would have to hold each newer answer until the earlier thread calls again, which it may never do. A call that begins after another has returned is never older, and callbacks are ordered. |
| A flipped bit in a buffer in passing | No. Every flipped bit was excepted, and [stored rows are now checked](checking-memory.md). | Not wholly: a bit can flip after the last check, in the caller's own buffer. It can be narrowed by sending each row's check to the reader. That changes the protocol, and was not built. |
| A hopeless commit's 10 s count only under leaders with proof | No. It has been so since [the witnesses](witnesses.md), and the page had not said it. | [No](bugs/hopeless-commit.md). A leader without proof cannot tell a hopeless draft from one that the silent nodes know to be published. To abort it could lose a confirmed version. |
| A node without a leader can be a second behind | No. The promise left out every node that the leader did not hear, for any length of time. | Yes, and [it has been](bugs/peers-word-is-a-round-old.md) since. The page no longer has it. |
| A third copy is parked "if one can take it" | No. `control-plane.md` had the same limits, word for word. | No. If no node has room, the third copy cannot exist. Refusing the publish would let one dead replica stop publishing. So would waiting with no limit, since a node that never finishes looks like a slow one. |
