# A failed read is not damage

2027-01-07

## Problem

`EIO` from a read counted as a wrong checksum. A node that met it at a start went on as if its catalog and its witness record were
gone, and overwrote both. `EIO` from an open stopped the node instead, and a shortage of descriptors counted as damage.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Treat every error as damage | It widens the first fault. |
| Wait at the start until the records read | One bad sector keeps a node down for good. |
| Wait only while a new file cannot be read either | A volume that is restored lazily takes new writes before its old blocks are back. |
| Begin a new witness record at once, and take the old one back later | The leader may by then be half-way through replacing the witness. |
| Go on without the record, write nothing over it, and keep reading | Chosen. |

## The rule

A wrong checksum is damage. A failed call is a failing disk, and a shortage is neither. An unread catalog is given up after 10 s,
if the disk's probe works and a leader with proof has sent a catalog. An unread witness record also waits for the catalog to change, which
shows that the other witnesses are a majority. An unread list of copies keeps its segments for an hour, or a minute on a full disk.

The disk may be another cluster's, so [it is read-only until another record shows whose it is](bugs/foreign-disk-changed.md).

The scrub still rewrites a segment that it cannot read. That loses nothing, since the old file goes last.

## Cost

A node whose catalog cannot be read stores none for 10 s or more, and takes no part in a cluster's first publish.

## Wrong guesses

The scrub at first waited at a segment that it could not open, and so never reached memory. An existing test hung on that. It now goes on to
memory, and returns to the file.

The simulation then got passing read errors, and found three faults in the first version of this rule:

- A node that read its catalog again, and found it the newest, never stored another: it waited for the retry of a write that was no longer needed.
- A node loaded and changed another cluster's disk, on a peer's catalog, before it could read its own. It now only probes such a disk.
- On a full disk, four seconds of errors cost a sound copy, though two peers had confirmed theirs.

A later seed found an older fault. A lost list was removed without a sync, and then its spare segments. After a power cut the list was back
without them, and its record hid a sound one in a newer list, whose segment was then deleted. The removal is now synced first:
`DamageTest.APowerCutBringsBackNoLostListWhoseSegmentsHaveGone`.
