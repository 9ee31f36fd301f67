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
