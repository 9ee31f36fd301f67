# Ctrl-C lost an event loop's replies

**Found by** a model tester. If the loop went on after a `KeyboardInterrupt` in `Inbox._deliver`, tasks outlasted their deadlines.

**Cause.** The replies had left the mailbox, and only a local variable had them.

**Fix.** The mailbox moves each to a list of the inbox, and delivery is finished before the exception goes on.

**Test.** `test_ctrl_c_loses_no_reply_of_a_loop_that_goes_on` interrupts at each call and return in Sheaf's code. Its first form did so in asyncio's too, and hung: an interrupt inside `Future.set_result` loses
the wake-up, for any future of any library.
