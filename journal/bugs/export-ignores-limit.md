# A caller with a limit of 0 could still export

**Found by** a model tester of the operator's tools. **Cause.** Only lookups passed the meter.

**Fix.** A node refuses a barred caller's scans. Other limits still count only lookups: a scan's step can exceed a second's allowance, and would never pass.

**Test.** `test_a_limit_of_zero_refuses_an_export`.
