# A packaged model ignored a failed lookup

**Found by** a model tester. Under AOTInductor 2.10, a ranker whose lookup had missed its deadline gave the scores `[2, 2, 2]` for `[26, 29, 70]`.

**Cause.** The generated code ignores an operator's failure, and reads undefined results as empty. Most models then raised, but by accident.

**Fix.** Each lookup is followed by an assertion on its version, which needs the result's data and is never removed.

**Test.** `test_a_packaged_model_fails_with_its_lookup`.

**Cost.** Two scalar operations for each lookup. Models must be exported again. Marking the IDs unavailable was rejected, since a model that ignores statuses would score zeros.
