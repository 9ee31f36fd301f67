# An S3 path with two slashes in a row published another prefix

**Found by** a model tester, as a lead. `s3://b/out//day` read `out/day`, though in S3 both can exist, with different rows.

**Cause.** Paths in S3 are normalised like those on a disk.

**Fix.** Such a path is refused unless a listing of `out/` shows that no key goes on with a second slash. Refusing all would break scripts that join `out/` and `/day`.

**Cost.** Such a script needs the right to list `out/`, or must drop the slash.

**Test.** `test_an_odd_key_matters_only_inside_the_path`, which fails without the fix. A relay adds the key to the listing, since the test's store cannot hold it.
