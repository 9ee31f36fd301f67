# The advised --skip hid another table

**Found by** a model tester. A side column `country` was refused with "give --skip country", which also left out the table `country`.

**Cause.** A pattern matches at every level, and most refusals did not ask what else has the name.

**Fix.** If a table or a part has it, the advice is `PLACE/NAME`, which matches only there.

**Test.** `test_the_advised_skip_spares_a_table_or_part_of_the_same_name`.
