# A draft's leftover delta undid the next model's rebuild

**Found by** a model tester of recent fixes. Under the same name, the model refused it.

**Cause.** [Dating a whole table by its seal](queue-refused-after-its-own-base.md) brought it. A new model did not inherit the time of its predecessor's last change.

**Fix.** It does. So does a table that is dropped and added again, from the last retained version that has it.

**Cost.** A new model's deltas that were sealed before the predecessor's last change, and again later, need `--skip '*:time'`, as they do under one name. A model tester met that in a rollout. It stays, since the wrong row is worse, and `test_a_new_tables_queue_outlasts_a_change_of_its_predecessor` is expected to fail.

**Left.** Once that version has retired, nothing remembers the table. A record of every dropped name would grow for ever, and the history is also that of a table which is started afresh from a base and its deltas.
That case of `test_a_leftover_delta_is_refused_after_its_table_is_dropped_and_added` is expected to fail.

**Test.** `a_drafts_delta_after_a_rebuild_under_a_new_name` in `test_saves.py`.
