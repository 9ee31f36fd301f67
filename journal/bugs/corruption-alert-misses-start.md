# Damage that was found at a start fired no alert

**Found by** a model tester of what Sheaf builds on. The counter's first sample was already 1.

**Cause.** `increase()` sees only rises between samples.

**Fix.** A gauge has the time of the last finding, and the rule uses it too.

**Test.** `deploy/prometheus/alerts_test.yml`.

**Cost.** None.
