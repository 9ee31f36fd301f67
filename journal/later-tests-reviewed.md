# Review of changed tests

A model that wrote none of these changes read them, and ran nothing. It covers the existing tests that changed in `65647ad2..a2f8e792`. Rows marked † changed earlier, since `cb1553f8`.

| Test | What changed, and why | Verdict |
|---|---|---|
| `tests/upgrade/roll.py` | Upgrades from `cb1553f8` keep the founding of `cluster up`, in place of a wipe and `init`, since the checker expects version 1 first. | **Looser** in coverage. No cluster that `init` founded is upgraded now. Logging an `init` event, as `tests/hosts` does, would have told the checker the first number. |
| `test_compiling_or_exporting_fixes_the_dimensions` | The module that must take the new shape is made after the reshape, since compiling one module now fixes the dimensions of equal ones. | **Looser.** An unused module that was made before the compile had to take the new shape. By reading, it now gets an error, and neither outcome is asserted. **Since then,** such a module must take the new shape beside one that was called or exported, and must fail beside one that was compiled, as the manual says. |
| `SealTest.KeepsWhatTheTimesShowedThroughACopy` | It removes the first seal before it adds an old marker, since a second seal now leaves such a marker out. | **Looser,** on purpose. An old marker that the previous seal lacked need no longer be refused. [That looks like a job that marks after it seals](bugs/marker-after-seal-refused.md). **Restored** since. |
| `test_the_last_etcd_member_with_data_starts_over_with_the_others` | Deleted with the fix that was undone. An expected failure, not strict, shows the open bug. | **Looser.** Its publish and read after two members are erased have no replacement. `EtcdTest.ErasedMembersRejoin…` still checks etcd's keys. |
| `test_nodes_whose_loss_was_accepted_mark_their_answers` | This expected failure was deleted when its bug was fixed. `NodeLeaseTest.WitnessesThatWereFrozen…` tests the fix, and a known gap shows nodes that were only cut off. | **Looser** in coverage, though the new test must pass. It is simulated, and accepts no loss and drops no model. The old one could have stayed as a plain test. |
| `GrpcServiceTest.OnlyAFloorCountsAsAVersionThatTheCallerHasSeen` | Deleted with a change that was undone. It contradicted the older `test_a_grpc_caller_that_names_a_skipped_number…`. | **Slightly looser.** Its sound half, that a gRPC floor is noted, went too. The older test proves that only of `exact_version`. |
| The checker's `finish` † | Each step of a rolling restart has a whole command's time, as fifteen shared it. | **Looser** in total time, as [already recorded](bugs/tests-that-fail-by-chance.md). A step that hangs still fails. |
| `test_a_delta_does_not_wait_for_a_long_repair`, now `test_deltas_wait_for_one_repair_and_start_no_other` | Deltas are now meant to wait for a third copy that advances. The repair takes ten seconds, not an hour. | As strict, for the new rule, and stricter on copies: it demands three after each delta. The other assertions stay. |
| `Seating.ASpareThatIsTooSmall…` † | The small spare refuses a copy, as a real one would. The leader now offers it one, which the fake would have held whatever its limit. | As strict. No assertion changed, and the choice for a seat does not consult that refusal. |
| `Leadership.ItsLeaseCountsFromBeforeTheLastGoodRenewal` | It and its fake read the lease's own clock. | As strict. Both bounds are the same. |
| `test_a_prefix_may_not_lose_its_parts_or_its_list` in `test_s3.py` | A sealed folder with fewer parts needs `--allow-shrink`, since a seal no longer shows that it is whole. | Stricter, by one refusal. |
| `Durability.ARepairThatKeepsKillingItsNodeHasStalled` | Three crashes, not eight, since the third is now a stall. | Stricter. The publish has 40 s, not 90. |
| `VersionOnceHeardOf` in `ReadPathTest` | It retries only after `version_unavailable`. | Stricter. |
| `relatives_refuse` in `test_input_records.py` | An unrelated model must accept the same input. | Stricter. |
| `EtcdMemberTest.AMemberDropsTheOthersOnlyIfNeitherCanComeBack` | It expects `kResumeAlone` again, as at `cb1553f8`. | As strict. |
| `FakeNode` | It gains `counts_progress` and `advances_only`, for new tests. | As strict. The defaults act as before. |
| `test_full_cluster.py` | Unchanged. The product's message got back the words that it reads. | As strict. |
| `test_export_and_diff.py` † | Only the import of `has_stopped`, which now waits for every thread. | As strict. |
| `test_threads_may_share_a_packaged_model…`, `run_etcdctl`, `test_restored_copy.py`, and the heads of files in `tests/bugs` | Linker flags, an optional argument, layout, a type and comments. | As strict. |
| The checker's `freeze`, in `cold_starts.py` † | A snapshot waits until every thread has stopped. | As strict. It was meant to be of one moment. |
| The checker's `publishers.py` † | Writers pass `--attempt`, which a cancelled key now needs. | As strict in its rules. It no longer sends parts without that flag to this release. |
| `retry-key-forgotten.patch` † | It follows the code that it patches. | As strict. It plants the same bug. |
| `tests/read_sim/router.cc` † | It no longer beats `PauseWatch`, which was deleted. | As strict. No limit or rule changed. |

## Restored since

| Test | Now |
|---|---|
| `tests/upgrade/roll.py` | `init` founds the clusters of `cb1553f8` again. One more run keeps a local cluster's founding. |
| The checker's `finish` | The verdict gives a whole rolling restart 120 s again, unless the run has `--busy`, as the short ones in `make test` do. |
| The publish and read after two members are erased | They end `test_two_erased_members_get_all_that_the_survivor_has`, which must now pass. |
| `Durability.ASecondSealAwaitsAThirdCopy…`, whose delta had become a rollback | `ASecondSealAfterADelta…` has both cases with a delta. |
| `Publication.DeltasDoNotWaitForALongRepair…`, which had become one of rollbacks | `DeltasStayWithTheNodeThatIsMakingTheThirdCopy…` has what still holds of deltas. |
| `Publication.ADrainingReplicaCounts…`, which had changed its slow node | It has all four cases. The old one now publishes, since its two copies are on two machines. |
| `Publication.ADeltaDuringALongRepairHasThreeCopies`, a deleted known gap | Nothing was missing: `APublishWaitsForAThirdCopyAsLongAsThatAdvances` demands that copy. |
