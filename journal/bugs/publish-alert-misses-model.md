# `SheafNoRecentPublish` stayed silent while any model was published

**Found by** a model that read the alerts. The rule took the newest version of the whole cluster, held ones included, so one busy trainer hid another that had stopped.

**Fix.** It goes by the time of each model's current version, and names the model.

**Test.** "a router that misses a cut-over, and a publisher that stops" in `deploy/prometheus/alerts_test.yml`.

**Cost.** A model that is frozen on purpose now raises it too.
