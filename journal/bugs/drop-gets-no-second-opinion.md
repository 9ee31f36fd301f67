# A dropped model was read from a cut-off replica, though the others had just refused it

**Found by** a model tester. One replica was cut off, and a model was dropped and published anew. A third of 90 quiet clients with a deadline of 12 ms got the dropped rows, on every path.

**Cause.** Asked for a second opinion, a server says "superseded" of an older version, but refuses a removed one. A refusal counted as no opinion, so the cut-off server's word had to do.
A longer deadline hid this, since a new view came first.

| Option | Outcome |
|---|---|
| Let any refusal overrule the doubted word | Rejected. A replica with an empty disk would stop reads of the last survivor. |
| Answer "superseded", with a number that does not exist | Rejected. Readers would wait for that version, and report it. |
| A new error code | Rejected. Earlier readers would not know it. |
| Recognise the refusals that tell of a removal | Chosen. They are told by their text, as a caller's limit is. |

**Fix.** Such a refusal overrules a doubted word, whichever came first. The reader fetches the refuser's view, and the lookup fails if that is too late. A node's refusal counts even if the node is cut off, since a removal is final.
A router cannot tell a dropped model from a new one, so its refusal counts only if it is healthy. Nodes now tell of a removal also to a reader whose rights are limited to some models.

**Cost.** Such a lookup can fail with `version_unavailable`, before the next gets `not_found`. So can one of a new model, if a healthy router has yet to learn of it and only cut-off servers answer.

**Snapshots** took no second opinion at all, so a cut-off replica gave one its discarded version for up to 14 s. A client's snapshot lookups now ask too, at the same cost as other lookups. Cache fills and routers do not.
That mended only the direct path: a router knows no discards, and calls the version retired. A healthy router's "retired" now counts as well.

**Left.** A snapshot asks only servers that say that they are healthy. What the others have said is remembered only for the current version, so each lookup would have to ask them all. `KnownGapASnapshotDoesNotAskAnotherThatIsCutOffToo` pins it.
And as after a rollback, a doubted word [must still do near the deadline](doubted-word-wins-before-deadline.md) if the others are late.

**Tests.** `CutOffNodeTest.AnotherOverrulesItByTellingOfARemovalButNotByLackingTheCopy`, `BatchRunnerTest.ARouterThatLacksTheModelOverrulesAnotherOnlyIfItIsSoundItself`,
`CutOffNodeTest.ASnapshotAsksAHealthyOneWhetherItsVersionWasRemoved`, `AllInDoubtTest.OrTheOneThatKnowsOfARemoval` and `ModelIndexTest.ADiscardOrADropEndsReadsAtOnce`.
