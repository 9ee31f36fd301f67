# Half of a renewed pair for etcd was taken

**Found by** a model tester. Only the `.pem` was copied, and nothing warned. At etcd's next restart no controller could lead, and the reason named no certificate.

**Cause.** The etcd client took any files that could be read. The check of their expiry did load them, and dropped the error.

**Fix.** A new connection takes them only if `Keys::Load` does, and otherwise uses the last good ones. The error is a warning in `status`.
At the start there is nothing to fall back on, so etcd is still the only judge.

**Tests.** `EtcdTest.HalfOfARenewedPairIsNotTaken`, and `test_status_warns_of_half_a_pair_for_etcd` in `tests/interfaces/test_authorities.py`.
