# After a restore from an export, a delta for lost rows needed no base

**Found by** a model tester who followed the manual's steps for a total loss.

**How it showed.** Version 1 was exported, a delta made version 2, and the cluster was lost. After `recover --next-version` and a publish of the export, the trainer's next delta went on top of version 1's rows.

**Cause.** A whole publish after a restore lifts the guard on its tables, since a trainer's checkpoint is what its later deltas are for. An export is a whole publish too, but of an earlier moment.

**Fix.** The publisher says that its files are an export's. Such a publish keeps the guard, and sets it if it changes a served table's rows, as a rollback does. Seeding a new cluster needs no base.
It first missed [drafts and older exports](old-export-takes-baseless-delta.md).

**Tests.** `Recovery.AnExportThatTakesATableBackLeavesItsDeltasGuarded`, and `test_a_delta_on_a_restored_export_must_name_its_base`.
