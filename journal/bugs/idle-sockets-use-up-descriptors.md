# Silent sockets shut new readers out

**Found by** a model tester of unproven claims. With 1,024 open files allowed, 1,100 sockets that said nothing kept every new reader from a node.

**Cause.** A server accepted without bound, and gave each handshake 30 s.

**Fix.** A connection is closed if it has not opened by the time that a quarter of the file limit in newer ones have come. That holds for
Sheaf's port and for gRPC's. The HTTP port had a bound already. Refusing the newest instead would have shut the reader out as before. The scrub's part is in
[the entry on descriptors](descriptor-shortage-counted-as-damage.md).

**Test.** `test_idle_sockets_do_not_keep_a_new_reader_out`, `Lobby.AServerHangsUpOnASilentCallerOnceManyMoreHaveCome`, `Lobby.ClosesTheOldestThatHaveNotOpenedAndNoOthers`.

**On the way.** A first fix counted such connections inside the server, and so left the gRPC port out.

**Cost.** Under a low limit, some of a very large burst of honest callers have to dial again. Callers with a certificate are still not counted.
