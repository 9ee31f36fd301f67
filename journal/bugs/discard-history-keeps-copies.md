# A discarded history kept its copies

**Found by** a model tester of moves and restores. A node that was not restored rejoined, and kept the lost versions in memory, so every rebuild failed.

**Cause.** A node keeps a copy whose serial its catalog has yet to give, and a restore skipped no serials.

**Fix.** [A restore is a branch](old-disk-overthrows-restore.md), which skips serials. That was not enough in the test, whose lost history had itself skipped twice. So a discard also raises the next serial past every copy that
the history's nodes report.

**Test.** `Recovery.ASpareOfTheAbandonedHistoryDisplacesNothingAndCanDiscardItsCopies`.
Seen to fail in a build with the fixes taken out.

**Cost.** None.
