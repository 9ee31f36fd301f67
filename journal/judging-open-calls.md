# A call is judged before it has any effect, and again while it holds anything

## The problem

A model tester found eight bugs on the gRPC port with one shape. The router judged a connection once and as a whole, where a caller can act on each call
by itself and at any later time. A revoked certificate read on through calls whose headers it had sent in time. Health checks kept a connection "moving"
beside 1.1 GB of answers that nobody read. A caller with a limit of 0 was refused only after its request was inflated and parsed. Another cluster's
version number was reported to the leader before the call was refused.

## The rule, and where it is

| When | What is judged | In `src/grpc` |
|---|---|---|
| At the headers | The certificate, and a limit of 0 | `OnHeaders` |
| Before each message is served | The certificate again | `Serve` |
| Before the lookup | Models, the limit, and whose number the version is | `LookupCall::Admit` |
| Every 2 s | The certificate, if any call is open | `Review` |
| Every 250 ms while the router waits for the caller | Each call's own progress | `CheckForStall` |

## Options

**End the connection when a review fails.** This was built first, and three older tests failed. They demand that a caller whose certificate has expired
hears "expired". Once its connection is gone, grpcio reports only `TSI_DATA_CORRUPTED`. So the review ends the open calls, and leaves the connection.

**End those calls at once.** The holder of a revoked certificate may be the rightful one, with a renewal on its disk. Its lookups were admitted in time, and
last 10 s at most, so they get those 10 s. That still keeps the promised 15 s.

**Time stalls by the clock.** A silent connection's only call would then stall a moment before the connection did, and the two rules would race. Counting
checks makes them agree, and a pause of the router is held against nobody.

**Announce `SETTINGS_NO_RFC7540_PRIORITIES`,** as the tester suggested against the memory of closed streams. Not built: under RFC 9218, answers are by default
sent one after another, so a sound call would make no progress while it waits, and would be reset. The option `no_closed_streams` is enough.

**Feed nghttp2 small slices, to bound what a turn inflates.** Not built: a caller can leave 1,024 requests one byte short, and finish all in one slice.
So the callback pauses nghttp2, and inflated bytes are paid off at 256 KiB a turn, as if they had been read.

## Cost

A second look at the cached verdict for each message, a second visit to the callers' account for each call, and a timer for each TLS connection. None was timed.

## Mended later

[Answers that are read at a trickle](bugs/trickling-caller-holds-answers.md), and [empty bags](bugs/empty-bags-pass-limit.md).
