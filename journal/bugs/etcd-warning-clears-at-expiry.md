# The warning about etcd's certificate cleared when it expired

**Found by** a model tester, as a lead. We reproduced it on a local cluster.

**Cause.** Our warning took the date from a finished handshake, and an expired certificate finishes none. So it went, and the gauge jumped to the controller's own date, which ends the alert.
Open connections hid the trouble. Only if every member had expired did `status` say anything, and then it blamed the controller's files.

**Fix.** A member whose certificate is refused is named, and counts as ending now. Remembering the last date was not built, since a restarted controller would have none.

**Cost.** gRPC gives only OpenSSL's words for the refusal, so an unknown authority looks the same, and fires the same alert. The warning names both.

**Test.** `test_it_still_says_so_once_the_certificate_of_etcd_has_expired`.
