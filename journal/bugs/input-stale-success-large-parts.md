# An old marker vouched for a half-written run with large parts

Found by a model tester of the rules on input. A 200 MB part was rewritten 15 s after `_SUCCESS`, the trainer died, and the version had rows of both runs.
[The rule](checkpoint-half-overwritten.md) allowed each file the time that a copy at 10 MB/s would take.

The same tester showed [a whole copy](input-parallel-copy-refused.md) with the same kind of times, so no speed is right. The guess is deleted. A file's birth
no longer excuses it either, since a file that a copy made just after the marker may have been rewritten since. Newer files pass only if each was finished within 3 s
of the marker or of the one before.

What times cannot settle, one list of checksums that has all the marker's files does. Checksums of single files do not, since a later run writes its own.
Otherwise the refusal names a flag. Skipping `.metadata` or an index would lose what it says, so `--skip NAME:time` skips only this check.

**Cost.** A slow copy that does not keep the times, and does not take the marker last, needs the list, a `touch` or the flag.

**What remains.** A later run within 3 s of the marker, and a list that was made from the mixed folder.

Tests: `ALargeFileIsGivenNoMoreTime` and `OnlyOneListOfAllTheFilesOutweighsTheirTimes` in `MarkersTest`.
