# A client without routers cached too many rows

**Found by** a model tester: about 900,000 and rising, where the manual allows 500,000.

**Cause.** Only routers applied the limit, and a client that reaches none learns its own hot list.

**Fix.** Both size their lists through `RowsToLearn()`.

**Test.** `OnlyARouterLearnsOverHalfAMillionRows`.
