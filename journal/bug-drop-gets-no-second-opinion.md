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

**Left.** A snapshot takes no second opinion, so a cut-off replica can give it the exact rows of its discarded or dropped version until the client's view is renewed: for 14 s in the tester's run.
No fix was built. It would make every snapshot lookup and cache fill ask around, and at times fail, whenever only survivors are left. `KnownGapASnapshotAsksNoOtherWhetherItsVersionWasRemoved` pins it.
And as after a rollback, a doubted word [must still do near the deadline](bug-doubted-word-wins-before-deadline.md) if the others are late.

**Tests.** `CutOffNodeTest.AnotherOverrulesItByTellingOfARemovalButNotByLackingTheCopy`, `BatchRunnerTest.ARouterThatLacksTheModelOverrulesAnotherOnlyIfItIsSoundItself`,
`AllInDoubtTest.OrTheOneThatKnowsOfARemoval` and `ModelIndexTest.ADiscardOrADropEndsReadsAtOnce`.
