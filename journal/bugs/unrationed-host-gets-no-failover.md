# A ranker that holds most of its own descriptors lost lookups

**Found by** a model tester of [the fix for rationed clients](ration-out-of-reach-stops-failover.md). It is older than that fix. With 270 of 1,024 descriptors free, a direct client that wanted 384 took them all, and some lookups failed for good.

**Cause.** What it wanted was under three quarters of the limit, so it had no ration, and a shortage only spent one that existed.

**Fix.** A shortage begins a ration of ten minutes, if the process has over 32 links.

**Rejected.** A ration for good. After a host's passing shortage, replicas would never again be connected ahead of need.

**Left.** The client learns of the shortage only by meeting it, and does so again every ten minutes. Each time, the host and some lookups suffer for a second or two.

**Tests.** `ShortHostTest`, with a known gap for that.
