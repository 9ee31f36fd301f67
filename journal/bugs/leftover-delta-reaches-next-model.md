# A draft's leftover delta undid the next model's rebuild

**Found by** a model tester of recent fixes. Under the same name, the model refused it.

**Cause.** [Dating a whole table by its seal](queue-refused-after-its-own-base.md) brought it. A new model did not inherit the time of its predecessor's last change.

**Fix.** It does.

**Cost.** A new model's deltas that were sealed before the predecessor's last change, and again later, need `--skip '*:time'`, as they do under one name.

**Test.** `a_drafts_delta_after_a_rebuild_under_a_new_name` in `test_saves.py`.
