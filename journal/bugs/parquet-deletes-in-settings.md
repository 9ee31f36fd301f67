# Deletes in a Parquet folder's settings were ignored

Found by a model tester that went through the known limits. The check of a delta's settings was never applied to Parquet, so `{"gone": [7]}` was passed over. Settings and
logs beside a delta or 8-bit codes now need `skip=`, [as in any folder](ids-in-settings.md). So do the notes in a part's footer, other than
the writers' own.

Tests: `test_a_deltas_settings_may_hold_deletes`, `test_a_deltas_footer_may_hold_deletes`.
