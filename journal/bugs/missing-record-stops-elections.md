# A record that is missing from etcd keeps every controller from leading

**Found by** a model tester, as a lead, and repeated on real processes with one key deleted by hand. Lookups went on, and publishes failed and named the record. Erasing etcd mended it.

**Cause.** A catalog that lacks a record is damage, and on purpose is not taken for an empty etcd.

**Open.** The manual now has the cure. Applying it unaided would overwrite what is left of the catalog.

**Test.** `CatalogStore.KnownGapNobodyLeadsThenUntilEtcdIsErased`.
