# A replaced part left its table marked as numbered

**Found by** a model tester of the clients. A part without IDs was written again with them. Later, rows without IDs replaced the table with
no flag.

**Cause.** The mark was on the draft, and nothing took it off.

**Fix.** The commit takes it from [the parts that count](draft-part-without-ids.md).

**Test.** `InputRulesTest.ThePartsThatCountSayWhetherATableHasIdsAndMustAgree`.

**Cost.** None.
