# Are the changed tests as strict as before?

A model that had written neither form compared each with the code that it tests. It ran no planted bug against them.

| Test | Change | Judgement |
|---|---|---|
| `NodeDiskTest.RecordsThatNeverReadAgainAreReplacedOnceALeaderDoesWithoutThem` | It had three unreadable records. It is now two tests, with two each. | Every assertion is kept, and each record is still replaced in one of them. The old case demanded a write to a disk whose owner is unknown, which was [a bug](bugs/foreign-disk-changed.md), so the old test was wrong. One thing is no longer shown: that a node whose three records never read again still gets ready and serves from its own cluster's peers. |
| `DamageTest.AScrubChecksTablesThatWereMovedAfterItsPassBegan` | The row is damaged after the move, not before. | As strict for what it names. The pass still begins before the move, the move is still asserted, and a scrub that skipped the table or read its old place would find nothing. It no longer covers a table that is damaged before a move. |
| `CachedRows.TakesLittleMoreMemoryThanItsRows` | The bound grew by 4 bytes a slot. | A wider bound, by about 1.6% of the rows. That is exactly the new array of checks, [a recorded cost](checking-memory.md), so the slack for all else is the same. The slots are counted by the object under test, but a spare one costs 269 bytes and earns 4. |
| The checker's rule on freshness | It passes over an answer in which every ID is unavailable. | The promise was narrowed for such an answer, which tells nothing of any ID. As strict for all others. |
| The simulation's `LeaveALastCopy` | It first waits 4 s. | The old form was wrong, since a command can be that late. As strict. |
| The simulation's rule on deletions | It also goes by a catalog that the node has not stored. | The old form was wrong for a full disk. The first new form excused any disk, and was narrowed to full ones. |
| `World::GetStatus`, `Checker::OnWritten` | No status from a paused controller, and keys from saved outcomes. | Both old forms misread the cluster. No bound or rule changed. |
| `NodeTest.ARestoreOrAMoveIsTakenOnlyFromAPeerThatTheNodeAsked` | It became `RecoveredCallerTest`. | Only its half on recoveries was wrong. Dropping the half on one moved address [let a bug in](bugs/staggered-copy-takes-over.md), and that is back. |
| `NodesThatHaveReplacedAllThoseInEtcdsSnapshotAreHeard` | It became a `KnownGap` test. | Weaker, with reason: the leader cannot tell that case from one that loses rows. |

[The checker's excuse for a stall](a-strict-checker.md) was judged too, and narrowed.

## Every test file that has lost lines since `6ff5b9c`

Another model, which had written none of them, read what each had lost. Four things had been eased, and one changed for no reason that still holds. All five are back.

| File | What it lost | Verdict |
|---|---|---|
| `checker/availability.py` | Freshness, to `freshness.py` | Mostly stricter, but **eased**: any absent node excused a reader with sound routers. Both rules now apply. |
| | Owed lookups, to `obligations.py` | Stricter for the short runs, which judged none. **Eased** for the long ones, where a stall had been no excuse, and for the rule on long outages. [Put back](a-strict-checker.md). |
| `checker/test_checker.py` | Its forged records, and two runs | Their rules are tested in `test_rules.py`, `test_disasters.py` and `test_operations.py`. The limit on an outage fell from 60 s to 20 s. |
| `checker/history.py`, `retention.py`, `answers.py` | Rules for the default model, and the excuse for a cancelled retry | They hold for the model under test, with fewer excuses. |
| `checker/publishers.py` | A cancel that overtakes a retry | Its outcome was excused. Every other choice is still drawn, from more numbers. |
| `checker/reader.cc`, `readers.py`, `workload.py`, `read_log.*`, `record.py` | 32-bit hashes, and a fixed buffer | Wider hashes and rows. Deadlines, threads and lives are the same. A quarter of the patient lookups allow a part, which counts as a failure. |
| The checker's other files | `--lenient`, and signatures | Nothing eased. The planted patches are [below](#the-planted-bugs). |
| `sim/checker.*` | Excuses for released copies and dropped models | Stricter. A version's twin now counts as [the same content](rules-on-input.md). The one new excuse for a lost shard is for a new step that destroys it. |
| `sim/curator.*`, `nemesis.*`, `network.*`, `publisher.cc`, `simulation.cc`, `world.*` and the rest | Never pinning again; never an old disk with a lost etcd | More faults. No seed or limit went, though new draws change what each seed does. |
| `sim/node_test.cc` | Its fixture | Moved unchanged to `test_nodes.h`. |
| `version_folder_test.cc`, `test_trainer_outputs.py`, `test_checkpoints.py`, `test_s3.py` | Settings, tokenizers and tied tables that were accepted | Ambiguous input is now refused until a flag names it. The rule no longer reads the file, so fewer contents are tried. No refusal became an acceptance. |
| `test_python_parquet_exports.py`, `test_python_parquet.py` | Cases of other columns; gaps in parts' numbers | Any unread column is refused, which 17 cases show. So is a gap. |
| `test_moving.py` | That a moved router gets IDs | **Eased** to a connection. Put back for the path `routers`, which it had. The rest is stricter. |
| `damage_test.cc` | Damage before a move | **Eased** by the loss of that case. It is back as `DamageFromBeforeAMoveIsStillFound`. |
| `membership_test.cc` | A router that can lag | The old line passes, and is back. |
| `publication_test.cc` | The time of a publish beside a dead node; a refusal for one small replica | The old bound holds up to the commit, and the further wait is [a fix's cost](bugs/node-just-cut-off.md). The refusal was [a bug](bugs/one-small-replica-stops-publish.md). |
| `proof_test.cc` | An absent witness | The old form was wrong: with etcd erased, every witness must be awaited. `WithEtcdErased…` has that case. |
| `retry_keys_test.cc`, `models_test.cc`, `test_models.py`, `input_rules_test.cc` | Keys that were taken again; a count by the writers | Each demanded a bug. Their successors demand a refusal. |
| `sim/recovery_test.cc` | The exact number after a loss | Two sides of a partition must now differ. It is still exact but for the million. |
| `test_authorities.py` | `PERMISSION_DENIED` | The stranger is now refused in the handshake, just after a reader was served. |
| `throttle_test.cc`, `test_python_writer.py`, `hot_cache_test.cc` | | Judged above, or [earlier](eased-tests.md). |
| All others | Signatures and fixtures | No assertion is weaker. `conftest.py` allows an `xfail` only if it runs. |

The case of three unreadable records, above, was run: such a node is not ready, and refuses lookups. That is a cost of leaving a disk of unknown ownership unchanged.

`RecordedSumsTest.APatternForNotesDoesNotSkipAList` no longer expects `--skip '*SUMS.txt'` to skip `SHA256SUMS.txt`. That follows [a change of the rule](bugs/input-skip-txt-drops-checksums.md), and the new form is stricter: seven patterns must leave the wrong checksum refused, where one had to, and `*S.txt` is of the dropped case's shape. The exact name must still skip the list, and a right list must still pass. The cost is a refusal that gives the name, and the changelog has it.

## Three tests of the leader

A model that wrote neither form read these, and ran each.

| Test | Change | Verdict |
|---|---|---|
| `UnreachedNode.IsNotBlamedForATimeInWhichTheLeaderReachedNobody` | It no longer expects a healthy status while no node takes calls. | That line demanded [a bug](bugs/all-unreached-look-healthy.md). `IsNoCopyThoughNoOtherAnswersEither` asserts the opposite, and `CountsIfTheLeaderMayCallNone` has the old line where it still holds. The check on seats is kept, and fails if misses are blamed while no other node answers. |
| `NewShards.TakeEveryLargeSpareThoughThoseAreTooFew` | It was a `KnownGap` test, which expected both small spares. | The old form pinned [a bug](bugs/rebalance-seats-middling-spares.md). The setup is the same, and it now demands both large spares. It fails if the better tiers are not used first. |
| `Publication.ADraftThatWouldOutgrowTheCatalogIsRefusedAtItsBeginning` | More than 8 drafts, then more than 2, and now exactly 7. | Right, and bounded on both sides. The eighth is refused at 17,074,580 bytes, with its version and a rollback, against the documented 16,777,216. So the first form cannot hold within the limit, and the second was loose. |

Model testers who wrote neither form read these.

| Test | Change | Verdict |
|---|---|---|
| `PatchedNodeTest` | Its catalog has the highest level. | As strict: no log is kept below that level, which has its own test. |
| `LeaseTermsTest`, on a leader that may have been replaced | It demands no answer, where it demanded one that does not vouch. | Stricter. |
| `MarkersTest.APatternForSettingsDoesNotSkipAnIndex` | `model*` must be refused. | Stricter; accepting it was wrong. |
| The simulation's blackout | It spares the last disk that knows of a save. | Slightly eased, and rightly: the failing seed was replayed, and lay within a stated limit. |
| Two fakes of etcd in `leadership_test.cc` | They answer the read that confirms a lease. | As strict: three mutants fail them. Three mutants of the confirmation itself pass, so it is thinly tested. |
| `NodeDiskTest`'s leader | It says how long it held a heartbeat. | As strict, but it no longer stands for an older leader. `AnOlderLeadersHeldAnswer…` now does, and fails if the lease is shorter or longer. |
| `NewCallerTest.StopsWaitingOnceOthersAreQueued…` | It sets the call's new flag itself. | As strict, since `SlowFirstDialTest` covers what sets it. |
| The pins of slow first connections and of the stale seed | They became passing tests. | Stricter. But the stale seed's passes unseen if the search takes its whole second, as on a stalled machine. |
| The pins of the leaderless node's drop and of the new leader's reach | They became passing tests. | Stricter. |
| `ShownChainTest` | A renewal with no proof of its issuer need only be shown near the old one's end. | Eased on purpose: the old form required [the guess that was the bug](bugs/same-name-root-cuts-off-grpc-callers.md). |
| `TwoTableRepairTest`, and the store's `Announce()` | A shared fixture, and a named base | As strict. No test in C++ shows that a node names the right base. |
| `Durability.ADeltaWhoseSecondReplicaIsInALongRepair…` | It demands a failure, where it demanded a wait. | Rightly replaced: [the wait was a bug](bugs/waiting-delta-blocks-rebuild.md). |
| The checker's freshness, and the simulation's leases | A node that has lost only the leader is no longer excused. | Stricter. |
| `EtcdTest.HalfOfARenewedPairIsNotTaken` | A shared helper | **Eased** by a later fix: with the check of the files taken out, the fallback on the last pair passed it. Its client now has too many members to end a round, and that mutant fails. |
| `EtcdTest.APairThatEtcdRefuses…` | The warning must be absent at first. | Stricter. |
| `test_a_size_of_another_type_in_the_summary_is_refused` | The edited footer gets its true length. | Stricter: a wrong length can no longer be the reason for the refusal. |
| `NodeDiskTest.NodesThatAreCutOffTogether…`, and its leader | A leader without proof comes and goes before the links are mended. | Stricter. The last step still has no leader, and the other tests' leader still vouches. |
| `EtcdTest.HalfOfARenewedPairIsNotTaken`, again | Its client lists the members 100,000 times over. | Stricter, by reading: the same faults and assertions, and the fallback needs a whole round of failures. |
| `test_an_odd_key_matters_only_inside_the_path` | It also tries a path with two slashes. | Stricter: both old steps remain, with the same listings. |
| `Recovery.AVersionThatReadersHaveSeenIsAwaited…`, `TwoHistoriesTest` | A shared set-up, and a parameter | As strict: the same steps in the same order, the same cluster's ID, and the old value as the default. |
| `RemovalTest` | The ticket is a parameter. | As strict: the default is the old ticket. |
| `test_it_denies_the_model_only_on_a_servers_word` | It asks once the servers have stopped. | As strict: the same servers and errors. One that still ran could rightly deny the model. |
| The interface tests' `cluster` | One for each file | The same assertions. A file no longer meets the tables of other files, which was left to chance. |
| Three programs that call gRPC | They exit without cleaning up. | As strict: an exception still comes first, and the reader's records are unbuffered and closed. They would no longer show a crash of Sheaf's own module at exit, which was not their subject. |
| `MergedTask.SparesAnEngineATaskForEachCancel` | Its lookups wait until their deadline. | As strict: the same count and bound on the heap, and every lookup must still end as cancelled. |

## The planted bugs

A model that wrote none of these read their changes since `6ff5b9c`. Each line that a patch or a mutant replaces occurs once in its file, so none lands in the wrong place.

| What | Change | Verdict |
|---|---|---|
| `minority-taken-for-proof`, `wiped-disk-vouches` | They had to show a number used twice, and then only a leader that awaits nobody. | **Eased**: no planted bug was left for the rule `numbered`. In two runs of each, versions were lost but no number was reused, since callers' evidence now makes the leader skip. The patches now take out that skip too, and have their old rule and symptom. Each was caught in its first run. A third model found this stricter, but notes that no patch now expects the leader that awaits nobody. |
| `plant.py` | Runs side by side, and no `strict` | As strict: the same seeds, times and match. What `strict` switched on is now always judged. |
| Five patches to the cache, the batch and the retry keys | Refitted | The same bugs, by reading. The cache's wrong status gets a matching check, or it would only be a miss. |
| `written-under-older-version` | It overwrites only rows of the same parity. | Harder to catch. The node would refuse the others. |
| `copies-not-recorded`, `passed-floor-ignored`, `stale-answer-handed-over` | They run with [the drills](planted-bugs.md). | The same bugs, rules and symptoms, and `make test` has the drills too. They no longer show that random faults alone find these. |
| Three mutants of the simulation | Refitted | The same bugs. Each was run and caught: the unsynced record by 24 of 25 seeds, the newer catalog by 1 of 300, and the skip by a scripted test. |
| `plant_bugs.py` | Other seeds, and it stops at a catch. | Stricter: it fails on a miss, where it only reported. There are still 1,000 seeds. |
| `tests/interfaces/cuts.py` | Two tests' helpers moved there. | The same cuts, order, skip and assertions. |

The three rules that were put back in the checker were each taken out again. Each time its own test in `test_rules.py` failed, and no other.

## Read by the fixes' testers

Each model that attacked one of these commits also read the existing tests that it changed. None found one weaker: `34cdffa`, `cfffe5e`, `39f5b7b`, `c623fab`, `2bdac5f`, `abc062f`, `c39001a`, `e56df97`,
`628632a`, `05f6741`, `3d0ce3d` and `a7107b5`. Most turn a pin of a bug into a test of its fix, and pin what is left.
