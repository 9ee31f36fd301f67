# A left-out node agreed with itself, and stranded every client

**Found by** a model tester. An empty spare's seeds named it by host name, as the chart's do. It ignored the leader's refusal, and its answers kept readers from following the restore.

**Cause.** A node knew its own address only by its spelling.

**Fix.** Each answer carries its sender's incarnation, and a node ignores its own. The name would not do, since a replacement may have it too.

**Test.** `NodeLeaseTest.ANodeIsNotASeedThatAgreesWithItself`.
