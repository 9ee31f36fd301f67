# A file whose seeds had all been replaced found no cluster

Found by a model tester of unproven leads. With no routers, every seed was drained, stopped and forgotten by the manual's steps. New readers and
`export` then failed, although the same file listed the controllers and `status` was green.

**Fix.** A client with no view yet asks the controllers once the seeds have failed it, as routers already did, and so do the commands that read nodes
directly. A running client [does so seldom](rolling-moves-strand-client.md), since thousands meet the same trouble together. With the controllers down too, stale seeds find nothing.

**Test.** `test_a_file_whose_seeds_were_all_replaced_still_finds_the_cluster`.
