# A witness on a new machine was ready before its move was recorded

**Found by** a model tester, within minutes of [the fix that caused it](copy-of-witness-keeps-its-name.md). A witness restarted with its disk and address on another machine, as a rescheduled pod does.
It was ready after 0.4 s, and `safe-to-stop` let a second witness stop. Publishing halted until that one returned, and the version number then jumped.

**Cause.** The leader had begun to count a new machine as a move, while the node still compared only addresses. So the node did not know that it might be taken for a copy.

**Fix.** `Gossip::IsListedElsewhere` compares the same place as the leader. The node is unready, and abstains, until the catalog has it there. `safe-to-stop` does not count it as a witness meanwhile.
We first meant to change only readiness. That would have left two meanings of "moved", and an original that votes again after a later cut.

**Cost.** A node whose `machine` changes is unready for some seconds longer, and for as long as no controller runs. By default that is its host name. If half of the witnesses are in that state, answers are marked.

**Tests.** `NodeReadyTest.ANodeWaitsUntilItsMachineIsRecorded`, `NodeLeaseTest.NorHasOneThatIsListedAtItsAddressOnAnotherMachine` and `LeaseTermsTest.NoOtherWitnessIsSafeToStop…`. Each fails without the fix.
