# A client just under the ration's threshold starved the process's other client

**Found by** a model tester of [the ration](spent-ration-stops-failover.md), which caused it. The first client held 252 of 270 places, and the second got 10 lookups a second.

**Cause, fix and tests** are those of [the many clients](many-clients-take-all-descriptors.md): each client decided for itself whether it was rationed. Both now get the same rate.
