# Two modules of one cluster went back in version

**Found by** a model tester. `Embeddings("demo")` beside `SHEAF_CLUSTER=demo` gave 78 older answers in 23 versions.

**Cause.** Clients, and so floors, were kept by the text of a path.

**Fix.** All names of one file share a client. The first try [went wrong when a link moved](module-reads-cluster-of-moved-link.md).

**Test.** `test_all_names_of_a_cluster_share_a_client_and_so_a_floor`.

Two files are two clients, as they may have different rights.

The test first compared the threads of its process, and failed in CI when another one started. Now one name reads version 2, only a node with version 1 is left, and the other names must fail until `disconnect()`.
