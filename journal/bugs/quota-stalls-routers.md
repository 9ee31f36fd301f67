# A router's CPU quota paces neither its cache's fills nor gRPC's handshakes (open)

**Found by** reading, when [nodes were paced](../cpu-quotas.md). It has not been measured.

**Cause.** Nodes rest between steps on threads of their own. A fill's work is in its replies, which the serving threads read, so there is no thread that could rest.

**Not fixed.** The filler could start each fetch at the pace's word. That would lengthen every cut-over under a quota, which the leader awaits for only so long, so it needs measuring first.

**Test.** `CacheKeeper.KnownGapUnderACpuQuotaItFetchesLessAtOnce` shows the fills. The handshakes have none.
