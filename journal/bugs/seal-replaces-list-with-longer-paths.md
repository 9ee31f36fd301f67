# A seal ignored a list that was made in another folder

**Found by** a model tester of recent fixes. The list showed a damaged file, which was served once sealed.

**Cause.** [The comparison](seal-replaces-contradicted-list.md) matched names exactly, while a publish drops leading steps.

**Fix.** Both try the same endings of a name. No file stands for two names with different checksums.

**Cost.** An outdated list with such names needs `--as-is` once, as any other does.

**Test.** `SealTest.ReadsAListThatWasMadeFurtherUpAsAPublishDoes`, and two histories with longer paths in `test_saves.py`.
