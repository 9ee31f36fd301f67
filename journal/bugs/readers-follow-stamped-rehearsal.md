# A live reader followed a stamped rehearsal for good

**Found by** a model tester. One node of the rehearsal had a retired address that was still among the reader's seeds, and the live nodes were briefly down.

**Cause.** A reader followed a descendant on any one server's word, and a rehearsal's stamp looked like a real restore's.

**Fix.** It takes a controller, a router or most nodes, and clients now ask the controllers too. `sheaf restore --rehearsal` stamps with no ancestors, so that nothing follows the copy at any address. Making operators choose a kind at every restore was rejected, since it would break their scripts.

**Test.** `RollCall.OneNodeOfThreeDoesNotShowThatItsClusterHasTakenOver`, `Restore.AWrongStampCanBeReplacedAndARehearsalsHasNoAncestors`.

**Cost.** A client that knows no controller or router follows a restore only once most of its seeds are up.
