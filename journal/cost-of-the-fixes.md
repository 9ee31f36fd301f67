# What the fixes since 6ff5b9c cost

Each bug's own entry has the reason. All were kept whatever they cost.

## Formats and protocol

| Change | Entry |
|---|---|
| The level is 3. The catalog gains tickets, commands, cancels, served numbers and their metadata: at most about 7 KiB, and 210 KB for each model. | [level-three](level-three.md), [tickets](tickets.md), [ordering-commands](ordering-commands.md) |
| Each record in a node's `copies` ends with its manifest. | [survivor-damaged-catalog](bug-survivor-damaged-catalog.md) |
| Nodes have new calls to confirm copies, to replay an upload and to recognise themselves. Views gain two fields. | [a-gate-before-deletion](a-gate-before-deletion.md), [copied-config-twin](bug-copied-config-twin.md) |
| An export's files are marked in their headers' padding, and it has a file of metadata. | [export-partial-copy](bug-export-partial-copy.md) |
| A command and a publish each make one more call. | [ordering-commands](ordering-commands.md) |

## Availability

- A reader that reaches no node fails, even with every row cached. A publish within 2 s of a router's death waits out that router's lease.
- With etcd lost, one dead witness stops publishing until an administrator acts. With no leader and most witnesses down, no node is ready, though all serve.
- Disk space returns a round trip later, and not while a replica is down or sick. An unreadable catalog delays a node's start by 10 s.
- A publish that replaces a table waits up to 30 s for a stand-in. An open delta keeps its base retained.
- A connect takes 1 s longer if only one seed answers.
- Many layouts of input need `--skip`. The changelog lists them.
