# Names excused files that held IDs

Found by a model tester that went through the known limits. Beside three rows without IDs, a `config.json` with `{"devices": [901, 7, 33]}` or
`{"offset": 1000000}` was passed over, and the rows were served as IDs 0 to 2.

**Cause.** [The first inversion](../input-rule.md) was only half of one. Lists of words still decided which keys were sizes, which
tensors were an optimizer's, which files were another table's, and which tokens were text. Each miss was silent.

**Fix.** Beside a table that could lack something (one without IDs, a delta, or one of 8-bit codes), whatever is not read needs
`--skip`. Only two things are excused, both by their headers: arrays of weights that do not have one value for each row, and
another table's own vectors, IDs and deletes. Markers, a README, a licence and pictures still pass by name. The readers of
short lists and of tokenizers are gone. The words that remain in `bystanders.cc` only add refusals. One refusal lists every flag that is needed.

**Options.** Only the last was built.

- Longer lists. They had been lengthened twice.
- Judging settings by content. Any integer can be a first row's number, so nearly every file would be refused anyway.
- Refusing every unread thing beside every table. A whole float table with IDs can lack nothing, so its logs and settings are harmless.
- Refusing other complete tables too. `--table` would then be useless with a delta of many tables.

**Cost.** Users add flags for `config.json`, a checkpoint's `epoch`, or an optimizer's state. In a delta, a bias needs one too: it looks like
a list of deletes.

**On the way.** I scanned 12,000 random layouts with the old code and the new, looking for any that had become accepted. Besides the spelling
`LICENCE`, that found one kind: scales such as `more/user.lows.npy`, whose own name I had replaced with their folder's. It is refused again.

**Tests.** `AByProductNeedsSkippingOnlyBesideATableThatLacksSomething`, the layouts of `test_trainer_outputs.py`, and
`test_altered_outputs.py`, which renames and removes each entry of every accepted layout.
