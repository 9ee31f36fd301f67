# A host crashed if it exited while another thread closed a client

Found by a model tester of recent fixes, whose script was lost; the case was rebuilt from its title. A host that returned from `main` as six threads closed their clients crashed in 196 of 1,500 runs, and now in none.

At exit OpenSSL frees every thread's state, and only then deletes the key by which an ending thread frees its own. A loop's thread that ended in between freed it twice. Once OpenSSL's shutdown has begun, a stopped loop's
thread is now left asleep. The stopper decides that under its hold on forks, for which the shutdown waits.

The first try at a test let the close overtake `exit()` at one of its calls of `free`, and showed nothing. The test now stops `exit()` as it deletes each key.

The shutdown waited only 2 s for a hold, which was [another crash](exit-beside-stalled-thread-crashes.md). A host's own threads [had the same race](exit-while-closing-thread-ends.md).

Test: `test_a_host_exits_while_another_thread_closes_its_client`.
