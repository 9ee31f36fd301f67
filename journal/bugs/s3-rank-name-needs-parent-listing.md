# A prefix named like a rank needed the right to list its parent

**Found by** a model tester who attacked [the search for a part's fellows](input-table-inside-one-part.md), with `als_rank64`.

**Fix.** A parent that may not be listed is passed over, as in the search for markers and checksums, which gives a notice.

**Test.** `test_a_prefix_that_is_named_like_a_rank_needs_no_right_to_list_its_parent`, in `tests/interfaces/test_s3.py`.
