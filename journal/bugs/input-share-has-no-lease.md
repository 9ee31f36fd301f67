# Every file on an NFSv4 share could seem to have a writer

A model tester's lead. [The check for writers](killed-writer-memmap.md) takes `EAGAIN` from a read lease for a writer. Linux's NFSv4 client also gives it whenever it holds no delegation (`nfs4_add_lease`), and the SMB
client ties leases to oplocks in the same way. Sound files would be refused, and no flag helped.

On those file systems a refused lease now means that nothing is known. Shared maps are still looked for, and the publisher is told that the check was left out.

**Cost.** There, a writer that only has the file open is noticed only if the file changes.

Test: `test_a_share_that_gives_no_lease_is_not_taken_to_have_a_writer`, which gives the kernel's two answers through a preloaded library. No real share was tried.
