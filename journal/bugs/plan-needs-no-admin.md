# A rebalance could be planned with the right to publish alone

**Found by** a model tester of access rules. The manual asks for `admin` too. Nothing could be changed that way.

**Cause.** A dry run travels as an ordinary draft's request, and only a real rebalance was refused there.

**Fix.** The controller demands `admin` of any request for a rebalance. Sending the dry run as the administrator's own call would have been shorter, but would have refused the command of 0.1.0.

**Test.** `test_a_publisher_is_told_that_it_lacks_the_right`.
