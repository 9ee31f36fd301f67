# One failed accept ended the gRPC service

Found by a model tester of outside sources. The gRPC library gives up its listener when `accept` finds no free descriptor, while `/ready` stays green.
Sheaf's own listener pauses and tries again.

[Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `test_callers_are_accepted_again_after_a_shortage_of_descriptors`.
