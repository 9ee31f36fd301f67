# Sockets that said nothing shut readers out

Found by a model tester of unproven promises. A server accepted without bound and waited 30 s for each handshake, so 1,100 idle sockets used up a limit
of 1,024 descriptors. Connections that have not said hello may now hold a quarter of the limit, and beyond that the oldest are closed. With a low limit, some of a
herd of real callers then have to dial again. This covers Sheaf's own port, and not those for HTTP and gRPC.

Test: `test_idle_sockets_do_not_keep_a_new_reader_out`.
