# One router's word was taken for another's

**Found by** a model tester of the core. With two routers under one name, or one advertised address, half of the publishes returned while one of them served the old version on its lease.

**Cause.** The leader kept one record for each name, and credited to it whoever answered at its address.

**Fix.** A router's heartbeats and answers carry a random number of its process. The leader waits for every process that may hold a lease, and ignores another's answer. Refusing the second
would break a move that starts the new router first.

**Test.** `Fleet.ARoutersNamesakeDoesNotSpeakForIt` and `NorDoesAnotherRouterAtItsAddress`.

**Cost.** A publish within 2 s of a router's restart waits out the rest. `status` still shows the two as one.
