# A last replica with a damaged catalog refused lookups

**Found by** a model that listed the known limits. Its rows were whole, but a running reader got no answer.

**Cause.** Only the catalog said which IDs belong to a shard, and whose model a version is.

**Fix.** Each copy keeps its manifest in the list of copies. The witness record also has a catalog, but only on nine nodes. New readers still get no view from such a node, which cannot know what is current. `NodeDiskTest.KnownGapButItGivesANewReaderNoView` pins that.

**Test.** `NodeDiskTest.TheLastReplicaAnswersEveryReaderThoughItsCatalogIsDamaged`.

**Cost.** One appended field in `copies`. Copies that an earlier release sealed lack it.

**New readers have [since been served too](survivor-refuses-new-readers.md).**
