# Only the first pair of slashes in an S3 path was checked

**Found by** a model tester, with `runs//out//day`, which published `runs/out/day` though keys under `runs/out//` existed.

**Cause.** [The check](s3-two-slashes.md) searched the path once.

**Fix.** It looks at each pair.

**Cost.** One more listing for each further pair.

**Tests.** `test_an_odd_key_matters_only_inside_the_path`.
