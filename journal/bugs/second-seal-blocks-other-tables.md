# A second seal held up other tables' deltas for 30 s

**Found by** a model tester. With one replica down and its copy being parked slowly, a delta took 25 s behind a publish of another table.

**Cause.** That publish had waited 30 s for a third copy, and deltas had overtaken it. It was sealed again, now with the model's turn, and
waited another 30 s for the same copy.

**Fix.** A shard whose wait ran out in one seal gets 3 s in the next. Carrying over the time waited would have cut short the wait of a shard
whose third copy came late, or whose replica has only just failed.

**Test.** `Durability.ASecondSealAwaitsAThirdCopyUnlessTheFirstDidSoInVain`.

**Cost.** Such a publish settles for two copies after 33 s, not 60. A change of leader or a new fault during the second seal still brings the whole wait.
