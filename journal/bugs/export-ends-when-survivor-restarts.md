# One failed fetch of the view ended an export

**Found by** a model tester of the operator's tools. The only live replica, which was also the only live seed, restarted. The export failed within 2 s, and deleted its progress.

**Cause.** When all holders have failed, the scanner asks where the version is now. It passed on any failure of that before it looked at its patience.

**Fix.** If the failure may pass, it keeps the holders that it had. `publish --diff` shares the scanner, and so can now wait for a leader twice.

**Test.** `TableScanTest.AnOutageOfTheSeedsTooIsOutwaitedButARetiredVersionIsNot`.
