# `--skip '*.txt'` switched off `SHA256SUMS.txt`

Found by a model tester of the input formats. The pattern was meant for notes, and a damaged row was served.

[The rule on patterns](input-pattern-silences-records.md) took any extension for a record's kind. `.txt` is the only one that checksums share with other files, and no longer counts.

**Wrong guess.** The first fix excepted only patterns that end in `*.txt`, so `*.[tT][xX][tT]` and `*.???` still did it. The kind now comes from the record's name, and the pattern must end in just those letters. A record with no kind answers only to its name. Likewise `[a-z]*.json` no longer skips an index.

**Cost.** Skipping such a list takes its whole name, which the refusal gives.

Tests: `RecordedSumsTest.APatternForNotesDoesNotSkipAList`, `APatternSkipsAListOnlyIfItSpellsOutItsKind` and `MarkersTest.APatternForSettingsDoesNotSkipAnIndex`.
