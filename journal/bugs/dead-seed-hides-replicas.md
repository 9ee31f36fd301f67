# A reader called healthy replicas at addresses that they had left

**Found by** a model tester. After two seeds had moved and all nodes had restarted, one paused replica cost up to 20 of 60 lookups.

**Cause.** One failure at a node's recorded address moved it back to its old seed's address, even if that was dead. Neither was asked again.

**Fix.** A move needs a seed that answers, and both addresses are asked at each poll while it stands. Addresses that a name has lost are forgotten.

**Test.** `AMoveStandsOnlyWhileItsAddressIsASeedThatAnswers`.
