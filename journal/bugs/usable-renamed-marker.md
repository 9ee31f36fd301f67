# A marker that was renamed, or given a new mode, counted as a copy

Found by a model tester of the input formats. A whole save with tables 40 minutes apart was refused, since its marker's change time [differed from its modification time](input-older-file-of-earlier-save.md).

A marker that was born at most 3 s before it was written now counts as written in place too. Any earlier birth would not do: `cp -a` over yesterday's marker keeps that one's.

**What remains.** Such a marker still needs a `touch` where the file system records no birth, or if it was reused and then given a new mode.

Test: `MarkersTest.ANewNameOrModeDoesNotMakeAMarkerACopy`.
