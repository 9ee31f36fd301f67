# A leader kept the lead after a shorter-lived certificate expired

Found by a model tester of unproven leads. Its ten-year certificate was replaced by a brief one, which then expired. Every new caller was refused, but the
shard nodes stayed on connections made under the old certificate, so the leader saw nothing wrong and the standbys pointed to it.

**Cause.** Connections were replaced only for a renewal that ended later.

**Fix.** They are replaced whenever the expiry changes, before the earlier of the two dates. The nodes then cannot reconnect, they call the standbys, and the
leader makes way as it does when it started with that certificate.

**Test.** `SecurityTest.OpenConnectionsDoNotOutliveARenewalThatEndsSooner`.
