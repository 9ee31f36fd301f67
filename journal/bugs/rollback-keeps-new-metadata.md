# A rollback kept the metadata that it was meant to withdraw

**Found by** a model tester of the control plane. Version 2 had the rows of version 1 and other dense weights. After version 1 retired, a
rollback to it succeeded and served the new weights.

**Cause.** The rollback took any version with the same rows in its target's place, with that version's metadata. It also took a forgotten
number for a content.

**Fix.** A model keeps the label and metadata of its recent versions while their rows are retained. A rollback takes them from there, or is
refused. Counting metadata as content would have let a repeated bad publish retire the good version. A promotion now also conflicts with a
later change of metadata alone.

**Test.** `ServedTest.ARollbackToARetiredVersionBringsItsOwnMetadataAndLabel`, `ARollbackToAForgottenVersionIsRefused`,
`APromotionDoesNotUndoARollbackOfMetadataAlone`.

**Cost.** Up to 64 KiB for each model. A version that had retired before the upgrade is no longer a target.
