# Review of the last changed tests

A model that wrote none of these changes read them. It covers the tests below, which changed between `763d0d77` and the release. It did not read every changed test of that range.

| Test | What changed, and why | Verdict |
|---|---|---|
| `KnownGapTheFirstLookupOfAVersion…`, `KnownGapAShortLookupGivesUp…` | They became expected failures, and no longer named the error. | **Looser. Restored:** each pins its code again. |
| `SealTest.AFileThatIsCopiedInWithItsTimeWasWritten` | Reversed. IDs that are copied in with their old time now count as kept, and the save is refused. | **Looser** for a sound save, which needs a flag, and stricter for a torn one. Their files are the same. |
| `test_a_slow_parallel_copy_needs_no_flag`, `test_a_total_of_tensor_files_may_count_across_folders` | Two expected failures went. Other tests demand that the named flag lets each save in. | **Looser.** Both refusals now count as deliberate, since a broken save looks the same. |
| `test_sound_seals_and_sent_deltas.py` | Deleted. Its cases are histories in `test_saves.py`, and the leftover delta is in `test_leftovers_and_lost_folders.py`. | Stricter for those that must now pass. **Looser** for a partial list, a removed table, a pause between parts and a table after the marker: each needs a flag, and is no longer called a bug. |
| `SealTest.ARanksPartMustBeAsNew…`, `ADeltasPartMustBeOfTheLastSave` | The controller now compares the parts. The drafts with an idle rank in `test_saves.py` demand the refusals. | As strict, on a real cluster. |
| `SealTest.AnotherKindOfListShowsWhatWasKeptToo` | It uses an export's list. Another tool's list that a file contradicts now stops the seal, in a test of its own. | As strict. |
| `RandomSavesTest` | A save with no new byte is no longer excused as a copy. | Stricter. |
| `ARollOntoEmptyDisksKeepsEveryVersionAndASealedDraft` | All nodes restart first, so that none has the draft's uploads. | **Narrower,** rightly. A roll must now stop where a peer has them, and the next test demands that. |
| `Membership.ANodeMayChangeAddressButTwoMayNotShareAName` | The new address comes once the old process's lease has ended, and not within 3 s. | **Looser** in time, on purpose. It now also forbids an earlier change. |
| `test_readers_without_evidence.py` | Deleted. It was not strict, so it could not fail. `BatchRunnerTest` has the fix and the remaining gap. | As strict, but no real cluster is tried. |
| `test_stuck_twin_retry.py` | Deleted, and not strict either. `SecondCopy.ReplicasThatMissedTheRows…` shows the cause, and `test_python_writer.py` has a real twin. | Stricter. |
| `test_hole_before_readers.py` | It must now pass, and waits 120 s in place of 10. | Stricter: it also demands the count of copies. The routers call only every 10 s, and the old wait just ended an expected failure. |
| `durability_test.cc`, `service_test.cc` | Shared fixtures, and one known gap that must now pass. | As strict. The emptied holders are tried with and without a restart, and report their want of room. |
| `NodeLeaseTest`, on copies of witnesses | A known gap must now pass. Witnesses no longer give way to a caller whose catalog has replaced them, and mark their answers. | Stricter on answers. Giving way is tested only through a seed. |
| `RecoveredCallerTest`, `EmptyNodeTest` | Nodes whose loss was accepted follow only a seed. An empty node may join a caller that has its seed for a witness. | **Looser** by that one case. Copies and left-out nodes are refused, with silent and with empty seeds. The fake leader now names the restore that it awaits, as the real one does. |
| `rival_run.cc` | A clone need not have all witnesses, and a disk may be wiped. | Stricter. |
| `restore_run.cc` | It runs `init` again if no disk knows the cluster. | As strict. It reads the disks, and so cannot excuse a leader that overlooks one. |
| `handover_run.cc` | A ready node owes the copies of the catalog that it acts on, and not of the one that it shows. | As strict. The former is never the older. |
| `SpareWithACopysCatalog.KnownGap…` | Its case became three tests that must pass, and a narrower gap. | Stricter where the witnesses have not gone on. Where they have, it accepts that they are refused with their catalog intact, which the old test called a bug. |
| `NodeRecordTest.KnownGap…`, `MovedShardTest`, `AClientPassesOverAThread…`, `test_restored_copy.py` | Shared fixtures, with the same assertions and more cases. | As strict. |
| `SmallRouterTest` | A known gap must now pass, and models are listed by age. | Stricter. |
| `ClosedArenaTest` | Arenas also close during a lookup. A future with a confined arena is now refused. | Stricter, but for that use, which worked before. |
| `test_inductor_keeps_lookups_in_their_order` | Five cases must pass, with their values. | Stricter. |
| `test_a_seal_hides_no_lost_file…`, `test_a_seal_heeds_a_list_with_longer_paths` | They became histories in `test_saves.py`. | Stricter. |

Another model read this reviewer's own changes, and found none looser: `TestCluster` reports a router's miss only while a router is up, a node that gets no saves gets no catalog either, and a drill rewrites parts for a planted bug.

## Later changes

A third model, which wrote none of them, read these changes since `656baec1`. It judged them from the code, and did not run the planted bug.

| Test | What changed, and why | Verdict |
|---|---|---|
| `PageHeap.ItsLimitFollows…` | A configured limit must admit 850 MiB of 1,000, and no longer 900, since room is now kept for loading. | **Looser** by 50 MiB, which is the fix's cost. It still exceeds the default's 800, and the refusals are unchanged. |
| `ANodeWhoseMemoryIsFull…` | A router must be refused at 153 MiB of 160, and no longer at 148. It must be let in at 150, where publishes may leave a node. | **Looser** on the refusal by 5 MiB, and stricter on the admission. The threshold is now held from both sides. |
| `ItTakesNoDraft…` | A draft must be taken at 800 MiB of 1,024, and no longer at 900. It must now be refused at 940 too. | **Looser** on the admission by 100 MiB, which is the cost of room for rollbacks. Stricter on the refusal. The threshold may lie anywhere between. |
| `Loader.KnownGapAFullNode…` | Its publish, beside 11 MiB of other things, must now be refused. One beside 9 MiB must load again beside 11. | Stricter on what is admitted, but **its case is not fixed:** beside 12 MiB the copy still does not load. The new test demands that loss, and `KnownGapRowsThatAnEarlierRelease…` calls nearly the same one a bug, so a fix must change both. |
| `DamageTest.KnownGapAPurge…` | Only the name. | As strict. `make test-known-issues` now runs it. |
| `StartingRouterTest` | The old test became a fixture, with the same two waits, and gained a known gap. | As strict. |
| `test_an_unsealed_leftover_delta_that_was_sent…` | The draft's case must now pass, and only a refusal that says "left over" is accepted. | Stricter. Its draft has one part, so a later part now has an expected failure of its own. |
| `TestCluster`, on catching up | A fake node stops catching up by the real node's `EndsCatchingUp`, and no longer on any catalog that is vouched for. | Stricter: it also needs its own address and machine in the catalog. A mistake in that function now reaches the fake too. |
| `restarted-witness-leases.patch` | The old plant changed an initial value that each round of gossip overwrites. The new one ignores a peer's word that it is catching up. | The old one planted next to nothing, so the new one is the first real trial. It is **broader** than its title, and so may be easier to catch: witnesses that were frozen count too. |
| `EmptyNodeTest.NorOnceThatLeader…`, `AbandonedCandidateTest` | The first must now pass, with a leader that names its restore. The second is the old known gap with a fixture, beside a case that must keep the copy. | Stricter. |

`UnreachedNode.IsNoCopyIfOnlyRoutersMissItButKeepsItsSeat` demands what the known gap after it calls a bug. A fix must change both.
