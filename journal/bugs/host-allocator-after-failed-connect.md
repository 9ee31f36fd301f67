# After a failed connect, OpenSSL accepted an allocator too late

Found by a model tester of recent fixes, whose script was lost; the case was rebuilt from its title. OpenSSL refuses a new allocator once it has allocated, since that one could not free the earlier memory. After a connect
that failed, it accepted the host's.

OpenSSL notes a first allocation only when its own allocator makes it, and [the loan of the reserve](heap-full-during-connect.md) ended only with a handshake. It now also ends when a TLS context is freed. If the reserve
was drawn on, only our `free` and `realloc` stay, so that OpenSSL refuses in that case too.

**Cost.** If no handshake has ended in the first connect, the second has no reserve for the rest of OpenSSL's set-up.

Test: `test_openssl_refuses_an_allocator_once_a_connect_has_failed`.
