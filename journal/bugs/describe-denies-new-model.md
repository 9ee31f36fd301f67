# Describe() denied a new model on a cut-off router's word

**Found by** two model testers who attacked [the fix that caused it](describe-blocks-drop-model.md). **Cause.** To save a second, it made no lookup if the view had no version. That wait was the search.

**Fix.** The shortcut is gone. **Cost.** Before the first publish, `Describe()` takes 1 s to fail. **Test.** `test_a_new_model_is_sought_beyond_the_router`.
