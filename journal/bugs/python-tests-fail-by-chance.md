# Python tests that could fail by chance

**Found by** a model that read the tests for races, and repeated them on a busy machine.

| Test | Cause | Fix |
|---|---|---|
| `test_it_denies_the_model_only_on_a_servers_word` got `not_found` in 1 of 10 runs. | It asked straight after sending SIGSTOP. A server's other threads answer until one is scheduled to take the signal. | It waits until every server has stopped. |
| The checker's gRPC reader, and the programs of `test_grpc_cut_off_zone.py` and `test_idle_router_in_doubt.py`, must exit with 0. | grpcio 1.78's threads can free their OpenSSL state while `exit` does. A tester's program crashed so in 4 of 90 runs, without Sheaf's library. 750 short runs of the reader and of a plain caller did not. | As a precaution, they end with `os._exit` once their work has succeeded. |
| The files of `tests/interfaces` | They shared a cluster for each worker, so its tables, drafts and recent faults depended on which files that worker had been dealt. No failure was traced to this. | Each file has its own cluster. |

**Wrong guesses.** pytest numbers its folders, so one whose name ends in `rank` or `shard` can look like a part. But only tests of one file share such a name, and a file runs in order
on one worker, so chance has no part in it. A worker's exit code does not count once it has reported its tests.

**Left.** Four tests failed in the same three minutes, when about a dozen ran on 8 shared cores and the load average passed 300. `sheaf explain` and a connect got no answer in time,
a commit found no leader because etcd did not answer, and the checker saw late and refused lookups in 37 stalls. None had a wrong answer. Their limits were not changed.
`test_lookups_stay_on_time_while_an_upload_fills_the_links` also depends on the machine's speed, but did not fail.
