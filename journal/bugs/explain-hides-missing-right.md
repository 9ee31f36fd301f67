# `explain` without the right to read said `unavailable`

**Found by** a model tester of access rules.

**Cause.** Any right gets a view. Every replica then refused the call, and the command summed that up as "no replica answered".

**Fix.** If none answers and one denies the right, that denial is the command's error.

**Test.** `test_a_publisher_is_told_that_it_lacks_the_right`.
