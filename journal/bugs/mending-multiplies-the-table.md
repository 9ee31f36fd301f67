# Mending wrote each branch of a table whole

**Found by** a model tester of power cuts and disks. With one delta held, a damaged segment was never rewritten on a disk of the advised size.

**Cause.** A table was written as its difference from a retained ancestor, and siblings have none.

**Fix.** It may also be written as its difference from a sibling in the same rewrite. That sibling can be dropped meanwhile, so the new chain relies only on layers that both had.

**Test.** `Mending.WritesRowsThatBranchesShareOnceWhicheverIsDroppedMeanwhile`.

**Cost.** None.
