# A crash lifted a caller's limit

**Found by** a model tester. A caller was barred, and the cluster crashed within 3 s. The nodes came back first, and answered all of its lookups.

**Cause.** Nodes stored that catalog lazily, and the command waited for none of them. It is the mistake of [a drop](crash-revives-dropped-model.md).

**Fix.** Nodes store every command's catalog at once, and `limit` returns only once most witnesses have. Hurrying only changed limits was rejected: a repeated command would have waited for the lazy write.

**Test.** `LeaseTermsTest.ALimitIsConfirmedOnlyOnceMostWitnessesHaveStoredIt`, `NodeLeaseTest.ACommandIsStoredAtOnce`.

**Cost.** `limit` takes one more sync.
