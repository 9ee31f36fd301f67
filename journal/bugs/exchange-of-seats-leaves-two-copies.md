# An exchange of seats left a publish with two copies

**Found by** a model tester. The outgoing replica had the base and 13 MB free, and would have needed 0.2 MB.

**Cause.** A draft that replaced any table was charged a whole share, and each parked version another.

**Fix.** A node that has the base is charged for what the draft replaces, and parked versions share the tables that were not replaced. If it still lacks room, the publish [waits for the successor](../whole-copies.md).

**Test.** `Parking.ANodeThatHasTheBaseIsChargedOnlyForWhatTheDraftWrites`.
