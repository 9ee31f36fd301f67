# A rerun inherited an open draft's waivers

**Found by** a model tester. A job began with `--estimated-rows` and died. Its rerun declared exactly 1,000 rows, and committed 700.

**Cause.** A request with an open draft's key joined it on the first try's terms.

**Fix.** It passes the rules itself, and the stricter terms hold. Answering `conflict` would have stopped a corrected rerun until the idle timeout.

**Test.** `InputRecordsTest.ARerunDoesNotInheritTheWaiversOfAnOpenDraft`.
