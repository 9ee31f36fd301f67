# Forked workers waited for ever for their asynchronous lookups

**Found by** a model tester of the clients. The parent had awaited a lookup, and its children went on with its asyncio loop.

**Cause.** Each loop has one mailbox, and that survived the fork. All processes then shared one eventfd, and took each other's signals.

**Fix.** A child forgets its parent's mailboxes, and never reads their descriptors, which its loop still watches.

**Test.** `test_a_child_awaits_its_own_lookups_on_the_loop_that_it_inherited`. **Cost.** None.
