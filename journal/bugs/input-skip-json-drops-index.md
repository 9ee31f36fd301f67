# `--skip '*.json'` also dropped the index

Found by a model tester of the input formats. The flag was meant for settings. Without the index, a save that died halfway gave tables of two days.

A pattern that starts with `*` now skips an index only if it says `index`. Demanding the exact name would break `--skip 'model*'`, which passes over a whole checkpoint.

Test: `MarkersTest.APatternForSettingsDoesNotSkipAnIndex`.
