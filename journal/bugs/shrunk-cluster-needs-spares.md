# A shrunk cluster needed its spares

**Found by** a model tester of the control plane, and one of the operator's tools. After 3 x 3 became 1 x 3, six spares stayed among nine witnesses, and stopping them stopped publishing.

**Cause.** The witnesses never became fewer, so that silence could not shrink a quorum.

**Fix.** That floor counts only witnesses that have a seat. So silent spares leave too, by the usual two saves.

**Test.** `Witnesses.TheSparesThatAShrinkLeavesAreAMinorityAndCanBeStopped`.
Seen to fail in a build with the fixes taken out.

**Cost.** None.
