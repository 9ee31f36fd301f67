# An export of `6ff5b9c`, or one restored through a draft, left its deltas unguarded

**Found by** two model testers, one of the operator's tools and one of [the first fix](export-restore-takes-baseless-delta.md). The trainer's next delta went on top of the
restored rows, with no `--base`. Every backup that exists on the day of an upgrade is such an export.

**Cause.** An export was known by a mark in its arrays' headers, which `6ff5b9c` did not write. And only `BeginDraft` carried the word, which `draft begin` sends before it has seen a file.

**Fix.** The first line of an export's `SHA256SUMS`, which every release writes, counts too. `FinishPart` carries the word, and one such part makes the draft an export's.

**What is left.** Rows that a program reads from an export and writes from memory are not known as an export's.

**Test.** `test_a_delta_on_a_restored_export_must_name_its_base`, in its three ways.
