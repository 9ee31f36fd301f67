# One large call shut a limited caller out for minutes

**Found by** a model tester of the guards. Under a limit of 2,000 IDs a second, a lookup of 500,000 was served, and every process of that name was then refused for 250 s.

**Cause.** A call of any size was admitted while the caller was not in debt. **Fix.** A call of more IDs than a second allows is refused, and the message says so.

**Test.** `CallersTest.ACallOfMoreThanASecondsAllowanceIsRefusedAndLeavesNoDebt`. **Cost.** A limit below a caller's call size now refuses all its calls.
