# Review of the tests that changed after 50b1e735

Five model testers read the changes to existing tests, each in a part that it had not written. These are the changes that they did not find as strict as before.

| Test | What is weaker | Outcome |
|---|---|---|
| `AFloorIsMetThoughOnlyOneNodeHasHeardOfItsVersion` | It had lost its check of the version. | Restored |
| `test_a_spare_that_has_does_not_pass_it_on` | It was deleted with its set-up, though its rule holds. | Back, with the copy as the spare's seed |
| The random saves | Five saves for each seed, where there were seven. | Restored |
| `AnythingThatIsWrittenLongAfterItBeginsAnotherSave` | It went with the guess that it tested. That hid two regressions. | A leftover delta that was never sent is an open bug, with an expected failure |
| The checker's doubted denials | `unavailable` may stand for `unknown_table` under a fault, if any version at or above the floor lacks the table. | [Kept](bugs/checker-demands-denial-in-doubt.md), since the manual promises that answer. That version must now also be one that some server may still take for the newest. |
| `test_every_role_is_ready…` | It waited for `/ready`, where it had asked once. | It asks once again, after the publish. It waits only for the start, since `cluster up` gives `/ready` just 3 s. |
| `UnderARation…` | It counts links by the client's own state, and not sockets. | Restored: it asks the kernel for the sockets |
| `test_the_clients_of_dropped_models_are_closed` | It follows the clients' own threads, and not the process's count. | Kept. It still fails if none is closed. |
| `NodeRepairTest` | The leader gives a wiped node its catalog, so learning it from peers alone is not covered there. | Restored |
| `AnEmptiedDrainingNodeStaysAHolder…` | The node now restarts, so one that is emptied while it runs is not covered. | Restored: it has both, on a node that started with no duty |
| A new mode on a sealed file | The case went with a fix that was undone. | The expected failure covers only unsealed files |
| `SecurityTest`, on a list's signature | It went with a check that was undone. | The gap is pinned |

`test_compiling_or_exporting_fixes_the_dimensions` is only partly restored: beside a compiled module it asserts the documented error.

A model later undid the fixes behind `NodeProbe.FollowsNoRehearsalThatOneSeedLeadsTo` (two ways), `APurgeDoesNotHideTheSkippedNumbersFromReaders` and `RestartsDoNotPutOffAPurge`. Each then failed.
It also read the election that was added to `CopyOfASingleDisk`. That only ends the copy's leader before its nodes go, after the catalog under test was taken, and weakens nothing.
