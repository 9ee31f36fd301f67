# A survivor that moved while the controllers were down was never found

**Found by** a model tester who went through the known limits. A shard's last replica restarted on another port. A client that had that port as a seed got its view
from the node, and then called the old address.

**Cause.** Only a controller can change an address in the catalog.

**Fix.** A seed's hello names its node. While the view's address for that node fails, or another node answers there, the reader calls the seed's (`MovedSeeds`). A seed
that is only another name for a sound address changes nothing. While a shard has no replica in reach, a reader asks all its seeds every 2 s. Letting nodes put their own
address into views was rejected: such a view has no newer revision, so a running reader would never be sent it.

**Test.** `DirectoryTest.ASeedThatHasMovedIsCalledWhereItAnswersUntilTheViewChanges`.

**Cost.** A connection to each seed while a shard is out of reach. A reader, or its router, must have the new address among its seeds.
