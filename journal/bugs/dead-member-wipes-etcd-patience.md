# Beside a dead etcd member, a short cut stopped publishing for good

**Found by** a model tester who attacked [the fix that caused it](later-etcd-member-stops-publishing.md). The other two members were 330 ms late.

**Cause.** One number held both what answers had taught and the wish for one long try. A dead member refuses at once, so no call had all of its tries run out, and each failure reset the number.

**Fix.** The wish is a flag of its own, which any try that ran out sets. A failure keeps what was learned, up to tries of 1.5 s.

**Test.** `tests/scenarios/test_slow_etcd.py`, with one member down.
