# One seam for the engine's rare cases

## The problem

Fixes had doubled `pending_batch.cc`. Every healthy batch ran a review that asked a dozen questions about failures, and then a function with eleven
exits. Whether a version could be served was decided in `PendingBatch`, `HedgedCaller`, `PeerHealth`, `PathChooser`, `Directory` and `Router`. Two
interfaces forwarded ten methods one for one. The coming work on speed must rewrite the healthy path, and could not tell it from the rest.

## The structure

| Part | Job |
|---|---|
| `PendingBatch` | Plans, sends and collects. If every reply comes before the first timer, whole and vouched for, it answers. |
| `Recovery` | Everything else. A batch makes one at its first anomaly. |
| `Currency` | What a lookup needs to hear, what a reply is worth, and what a router may say of itself. |
| `Inquiry`, `SecondOpinions` | Getting a word that is lacking or doubted. |
| `Steering` | Takes outcomes. `PathChooser` only reads it. |
| `explanations`, `CallExplainer` | Words. |
| `ViewSource` | What lookups ask of `Directory`, with nothing between. |

| Considered | Why not |
|---|---|
| `Recovery` as a pure function of a record of facts. | Asking whether a peer is usable also probes it. The facts would have to be gathered for every peer at each review, or that would have to change first. It reads the batch instead, and returns its decision. |
| Separate classes for a client's batch and a router's. | They differ in one value, the `Need`. |
| Keeping news of a coming version on the healthy path. | It would change how often `Directory` is told, which decides when a busy client switches. So during a cut-over's grace, and for a snapshot of an older version, each batch makes a `Recovery`. That belongs with a redesign of the cut-over. |

## Was anything changed?

The rules were moved first, unchanged. A run's fingerprint covers the time of every event, and in [the partition simulation](partition-simulation.md) every
answer with its error's text. 1,000 seeds there, with 6.8 million lookups, and 12 runs under load had the same fingerprints at `a555b23` and `9f6a951`. Moving the
explanations out of `HedgedCaller` kept them too. That does not cover `Directory` and `Router` themselves, which the simulation models; their own tests do.
Only then were [rules replaced](simpler-read-rules.md).

## The cost

Instructions for a healthy lookup from `BatchRunner::Start` to the copied rows, with no sockets. Ten shards, rows of 64 B, `-O3`, by
`experiments/read-seam/count.sh`:

| | Before | After |
|---|---|---|
| 1 ID, direct | 16,184 | 15,540 |
| 100 IDs, direct | 52,813 | 50,672 |
| 4,000 IDs, direct | 540,148 | 537,665 |
| 100 IDs, through a router | 16,466 | 15,808 |
| 100 IDs, all cached | 49,612 | 48,120 |

So it is no gain in speed worth having, as expected. Nor is there less code: the two folders went from 7,160 lines to 7,840, mostly in headers.
The healthy path's two files went from 930 lines to 480.
