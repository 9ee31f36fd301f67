# A commit's only part was refused

**Found by** a model tester, with a folder in Databricks' layout that had only `part-00003`.

**Cause.** [The rule on a lone rank](parquet-lone-rank-is-whole.md) ignored `_committed_N`.

**Fix.** It passes over the name of a part that a commit lists.

**Cost.** None is known.

**Tests.** `test_a_commit_vouches_for_its_only_file`.
