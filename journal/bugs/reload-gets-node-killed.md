# A file that came back got its node killed at every start

**Found by** a model that followed [a lead](../leads-audited.md): a reload ignored `memory_limit_bytes`.

**How it showed.** A lone replica in a cgroup of 375 MiB started while a segment of 200 MiB was away. That copy was set aside, and another model's publish took its memory.
When the file was back, the node read it and was killed. So was its next start, and neither model was served.

**Cause.** A load had no limit at all, so that a lower `memory_limit_bytes` could never refuse what is on the disk.

**Fix.** A load still passes that limit, but asks the ledger of the whole server. What does not fit stays set aside, and is tried again. In the same run nothing was killed,
one model was served throughout, and both were once the container had grown.

| Option | Verdict |
|---|---|
| Keep a set-aside copy's memory from publishes | Not built. Its replacement needs that room, and the copy goes only when that is whole. |
| Limit only the reloads of a running node | Not built. The next start would be killed. |

**Cost.** The ledger keeps a sixteenth of the container free. One that was shrunk to within that of a node's rows now leaves a copy unloaded, where it might just have fitted. So could [a limit that is nearly as high](full-node-cannot-reload-its-rows.md).
The copy is counted as damage, and the log names the shortage.

**Test.** `Footprint.ACopyThatWouldPassTheContainersLimitStaysOnDiskUntilThereIsRoom`.
