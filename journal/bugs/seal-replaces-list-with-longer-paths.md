# A seal ignores a list that was made in another folder (open)

**Found by** a model tester of recent fixes. The list showed a damaged file, which was served once sealed.

**Cause.** [The comparison](seal-replaces-contradicted-list.md) matches names exactly, while a publish drops leading steps.

**Not yet tried.** Ask the publish's reader of lists.

**Test.** `test_a_seal_heeds_a_list_with_longer_paths` is expected to fail.
