# `sheaf plan` hid that fewer machines would do

**Found by** a model tester. It said 168 machines where `--lanes 1` said 99.

**Cause.** It tried only the planner's favourite at each count, and above 100 shards it skipped counts.

**Fix.** It goes back over the skipped counts, tries up to 16 fixed lanes, and names the smallest cluster beside its proposal.
Making that the proposal was rejected: here it makes 33 calls for each request, against 8.

**Test.** `Sizing.NamesTheFixedLaneCountThatNeedsTheFewestShards`.
