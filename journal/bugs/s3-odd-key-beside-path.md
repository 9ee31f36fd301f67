# One odd key beside an S3 path stopped every publish from that prefix

**Found by** a model tester. `out//train.log` made `s3://models/out/day1` fail, with no way on.

**Cause.** The path's parent is searched for checksums and markers, with the listing that refuses keys which no file could have.

**Fix.** A search uses `Storage::ListFiles`, which refuses nothing. Inside the path such keys are still refused.

**Test.** `test_an_odd_key_matters_only_inside_the_path`.
