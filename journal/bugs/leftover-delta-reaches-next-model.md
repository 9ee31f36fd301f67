# A draft's leftover delta undid the next model's rebuild

**Found by** a model tester of recent fixes. Under the same name, the model refused it.

**Cause.** [Dating a whole table by its seal](queue-refused-after-its-own-base.md) brought it. A new model did not inherit the time of its predecessor's last change.

**Fix.** It does.

**Cost.** A new model's deltas that were sealed before the predecessor's last change, and again later, need `--skip '*:time'`, as they do under one name.

**Left.** A table that is dropped and added again starts with no time. No fix was tried, and `test_a_leftover_delta_is_refused_after_its_table_is_dropped_and_added` is expected to fail.

**Test.** `a_drafts_delta_after_a_rebuild_under_a_new_name` in `test_saves.py`.
