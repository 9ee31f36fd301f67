# sheaf.torch kept every dropped model's client

**Found by** a model tester. A ranker that took a new model each day ran out of descriptors on day 99.

**Cause.** Only `disconnect()` closed a client.

**Fix.** Each connect closes the idle clients whose models are dropped, and keeps their errors. The first try kept only floors, and its test showed an old module reading a new model of that name.

**Test.** `test_the_clients_of_dropped_models_are_closed`.
It counted all the threads of its process at first. It now waits for the end of the very threads that the first clients started.
