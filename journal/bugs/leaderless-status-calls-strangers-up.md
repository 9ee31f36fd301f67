# With no leader, `status` called nodes up that nobody could connect to

**Found by** a model tester of [the fix for a caller who may not read](leaderless-status-calls-refusals-down.md), which caused it. A shard's nodes had another authority's certificates.

**Cause.** The fix guessed: a caller without `read` took every `permission_denied` for a refusal of itself, also its own rejection of the server.

**Fix.** It counts only from an address that has given a hello.

**Test.** The end of `RightsTest.WithNoLeaderStatusDoesNotTakeARefusalOfItsCallerForAnOutage`.
