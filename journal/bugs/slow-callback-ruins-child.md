# A slow callback during fork() ruined the child

Known from a model's reading of the code. A callback alone did no harm, since a loop lets forks through while it runs the host's code. But a thread that was closing the client waited for that callback while it held
forks back. `fork()` gave up after 2 s, and the child could never use the library.

A caller's hold is now suspended too, while it waits for a loop or runs a cancelled lookup's callback. The hold was there because OpenSSL takes locks as a thread ends. So a loop's thread now waits after its last task, and ends only once its stopper
has the hold again.

Test: the scenario `callback` of `test_a_c_host_survives`.
