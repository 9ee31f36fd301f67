# Other models made the cluster forget a retry key

**Found by** a model that listed the known faults, and wrote a check for this one. After 2,000 publishes elsewhere, a rerun put an old delta
over a newer one.

**Cause.** All models shared one list of keys, and one of unpublished tries.

**Fix.** Each model has the whole limit. Models that are dropped or were never made share one more list. A dropped model's keys used to be
erased, so a retrying job brought the model back: they now give `conflict`.

**Left.** A model still forgets its own keys after 2,000 versions, which is 83 days of hourly ones. A key says nothing of its age, so a
catalog of bounded size cannot tell a forgotten key from a new one. A delta with `--base` is refused on a rerun however old it is.

**Test.** `Isolation.EachModelRemembersItsOwnKeysAndTries`, `RetryKeysTest.ARetryDoesNotBringBackADroppedModel`.

**Cost.** Up to 100 KB of keys for each busy model. A job that drops a model and publishes it again needs a new key.
