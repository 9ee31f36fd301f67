# A node that healed during a lookup vouched for stale rows

**Found by** a model tester, by reading. A unit test showed it; it was not seen on a real cluster.

**Cause.** A reply carried the server's health at the time of sending. A node that was cut off could read an old version, hear of a new one, and then say that it was serving, so the reader sought no second opinion.

**Fix.** A server that was cut off when a lookup's call arrived says so in that reply, also if it is an error. Replies to other calls, and gRPC's, still go by the time of sending.

**Cost.** One more reading of the clock for each call, not measured.

**Test.** `HelloTest.AServerThatHealsDuringALookupDoesNotVouchForIt`.
