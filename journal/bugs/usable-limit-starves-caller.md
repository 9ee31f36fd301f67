# A limit starved a caller whose lookups touch many shards

**Found by** a model tester of the guards. At twice its limit, a direct client got 1 lookup in 1,500, while the servers did all the allowed work.

**Cause.** Each server refuses by itself, and one refusal fails the lookup. With every allowance nearly empty, nearly every lookup met one.

**Fix.** After such a refusal, the client's thread fails its lookups itself for 200 ms, with the same error. All the allowances refill together, and whole lookups then pass until one is empty.

**Test.** `BatchRunnerTest.AfterAShardRefusesForALimitTheOthersAreSparedForAWhile`. **Cost.** A limit that is lifted takes 200 ms longer to end.
