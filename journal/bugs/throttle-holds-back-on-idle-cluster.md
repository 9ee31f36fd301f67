# A client held back for 30 s on an idle cluster

**Found by** a model tester who tried suspected faults. The latency had risen to 66 ms of 100, and one stall of 0.3 s followed. The client refused nine lookups in ten.

**Cause.** The usual latency is learned slowly, and not at all while holding back, so the new latency passed for a queue.

**Fix.** A latency that stays within a tenth of one level, above the target, for 3 s with no late reply, while the client sends ever less, becomes the usual one.

**Test.** `Throttle.ItEndsSoonAfterAStallAlthoughTheNetworkHasOnlyJustBecomeSlow`. **Cost.** A steady queue that only other readers cause ends the hold too.
