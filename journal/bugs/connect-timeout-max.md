# The longest connect timeout failed at once

**Found by** a model tester of the clients. `milliseconds::max()` overflowed on its way to nanoseconds. It is now cut to a century first.

**Test.** `ConnectTest.ItMayBeWillingToWaitForEver`. **Cost.** None.
