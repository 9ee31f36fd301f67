# A pattern for tensors switched off the index's checks

**Found by** a model tester who attacked [the last fix to patterns](input-skip-txt-drops-checksums.md). `--skip 'model.*'`, meant for the dense layers, also matched
`model.safetensors.index.json`. A save that had died half way was then published, with new vectors under old IDs.

**Cause.** We guessed that a pattern which does not begin with a wildcard means the index.

**Fix.** The guess is gone: the pattern must say `index`. **Cost.** `pytorch_model*` no longer skips that index.

**Test.** `MarkersTest.APatternForSettingsDoesNotSkipAnIndex`, in which `model*` went from accepted to refused.
