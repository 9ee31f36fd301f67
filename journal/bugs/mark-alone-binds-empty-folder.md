# A folder with nothing but a mark was another cluster's for good

**Found by** seed 11000629 of the simulation: `init` ran twice with etcd lost between, and a node that was killed while writing asked for an empty disk.

**Cause.** A node marks its folder before it stores a cluster's first catalog. Killed between the two, it reported no cluster, so a second `init` went ahead. Its mark then ruled that cluster's catalog out.

**Fix.** A mark binds no folder that surely has no catalog, rows or record of a version. That is the state of a node that was killed a moment sooner. A damaged or unreadable record still binds it.

**Not chosen.** To write the mark after the catalog: a kill between them would leave a catalog with no mark until the next snapshot.

**Test.** `NodeDiskTest.AMarkAloneKeepsNoNodeFromTheClusterThatItHelpedToFound`. The seed takes another course on today's code, and passes with or without the fix, so the cause was found by reading.
