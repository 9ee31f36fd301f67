# With lone survivors, a caller over its limit got almost nothing

**Found by** a model tester of [the fix for a refused second opinion](limit-ends-second-opinion.md), which caused it. With one replica of each shard and no controller, a limit that allowed 180 lookups let 1 to 11 through.

**Cause.** Such a caller is nearly always in debt to every server, and a server refused even a question for no IDs then. So a lookup that one server had admitted, and charged, failed on the others' refusals.

**Fix.** A call for no IDs passes any limit but 0. That had been rejected twice, because 0 must refuse everything, but the two cases are easy to tell apart.

**Cost.** A wholly cached lookup succeeds although its name is over its limit. Servers of `6ff5b9c` still refuse the question, so upgrade them before the clients.

**Test.** `CallersTest.ACallerInDebtMayStillAskWhetherItsVersionIsCurrent`.
