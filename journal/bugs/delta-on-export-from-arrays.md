# An export that a program published from arrays lifted the guard on deltas

**Found by** a model tester. After a total loss, a deleted row came back beside the next delta.

**Cause.** Arrays bear no export's mark.

**Fix.** [That for checkpoints](total-loss-checkpoint-takes-delta.md), which does not ask where the rows came from. In a cluster that was not lost, such arrays are a rebuild like any other.

**Test.** The same.
