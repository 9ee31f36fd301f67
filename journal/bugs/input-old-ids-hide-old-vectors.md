# A save that died halfway was published, if it wrote IDs after vectors

Found by a model tester of the input formats. A trainer reused its folder, and died after two of four parts. The version had rows of two days.

[The rule](input-killed-between-files.md) looked only at the last file before a pause, and IDs are exempt. Now every file before the last pause counts.

**Cost.** A sound save with such a pause is refused whichever file it writes first. If several names are too old, the refusal gives `*:time`, so that one flag is enough.

Test: `MarkersTest.OldIdsDoNotHideTheOldVectorsBeforeThem`.
