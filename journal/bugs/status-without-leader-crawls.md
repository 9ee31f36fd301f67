# With no leader, `status` waited for a silent node once for each model

Found by a model tester of [the fix](status-blind-to-models.md) that made it cover every model. With 20 models and one paused node it took 50 s, where it
had taken 8. A node that has not answered in time is now not asked again in the same command.

**Test.** `NodeProbe.WaitsForASilentNodeOnlyOnce`.
