# `drop-model` deleted a model that a snapshot was reading from its cache

**Found by** a model tester, with no fault. After 12,000 such lookups the drop needed no `--force`, and the snapshot gave the dropped rows for 2 s more.

**Cause.** A lookup of the current version always asks a server, if only whether that version is current. One that names its version asked nobody when all of its rows were cached, and only servers note reads.

| Option | Outcome |
|---|---|
| Count a client's traffic samples as reads | Rejected. A quiet client sends one for many lookups, and a client with no router sends none. |
| Send a notice every few seconds, beside the lookups | Rejected. It is a second mechanism, and leaves the 2 s. |
| Ask one server, as other lookups do | Chosen. It deletes an exception that the guarantees never had. |

**Fix.** Any server that retains the version will do, even a cut-off one, so no second opinion is sought. A router asks nobody: it notes its own reads, and a drop waits for it.

**Cost.** A wholly cached snapshot lookup takes a round trip, and fails if no server answers.

**Test.** `Paths.ACachedSnapshotStillAsksAServer`.
