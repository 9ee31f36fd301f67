# Half of a new certificate pair broke the gRPC port

Found by a model tester of known weaknesses. The gRPC library watched the files itself, and took a certificate that did not match its key. The port
now uses the keyring's keys, which are checked before they are taken.

[Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `test_grpc_keeps_its_keys_while_half_of_a_new_pair_is_in_place`.
