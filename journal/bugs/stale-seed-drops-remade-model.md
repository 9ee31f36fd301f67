# A new client whose seed was stale took a remade model for dropped

**Found by** a model tester. A model was dropped and published anew while one node was cut off from the other servers. All 8 new clients with that node as their only seed got `not_found`, with the advice to connect again, which did not help. With all seeds and a cut-off zone, a few of 40 did.

**Cause.** `Directory::Adopt` bound the reader to the model of its first view, even a cut-off node's. The next view had another model of that name, which ended the reader for good.

**Fix.** The directory now hears what each server says of its own health. A client is bound as it finishes connecting. If its sources are in doubt, it first goes through the nodes until a sound one answers.

| Option | Verdict |
|---|---|
| Bind only once something of the model has been handed to the caller | An idle client that connected before the drop would read the new model. |
| Always ask more nodes first, as `export` does | Slows every connection. |
| Ask more nodes only when in doubt | Chosen. Nothing changes once `Connect()` has returned. |

**Cost.** Connecting to a named model takes up to 1 s longer if only cut-off servers answer.

**Left.** A client that hears no sound node in that second is bound to the old model, since its seed may be a lone survivor. It gets the new one by connecting again.

**Tests.** `DirectoryTest.AStaleSeedDoesNotBindANewReaderToAModelThatWasDropped` and `ANewReaderThatReachesOnlyACutOffNodeKeepsToThatNodesModel`.
