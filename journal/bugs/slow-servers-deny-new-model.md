# A client denied a published model while sound servers were slow

**Found by** a model tester, who saw it twice from `Describe()` on starved cores. Those runs were not repeated. Reading the code gave three ways, and a test shows each.

**Cause.** A lookup seeks a model for a second, and then denies it if any server has answered. Three kinds of answer proved nothing.

| Answer | Fix | Test |
|---|---|---|
| A cut-off server's | The lookup fails with `unavailable`, unless a sound node answered too. | `test_a_client_in_the_zone_does_not_deny_the_model` |
| One with the cluster's first version, which the client was still weighing against slower seeds | It counts once it is in the view. A first try never counted it, which an older test caught. | `DirectoryTest.AnAnswerIsNotHeardUntilItsNewsIsInTheView` |
| "Nothing newer", from a router that had the model's name but not yet its view | The router says `unavailable`. | `DirectoryTest.ARouterThatHasOnlyTheNameOfAModelDoesNotSayThatThereIsNoNews` |

**Cost.** A client that hears a cut-off server and no sound node gets `unavailable` for a misspelt model too.
