# A client that had read nothing kept to a dropped model

**Found by** a model tester, from a known issue. The client had connected while only a stale node ran.

**Cause.** It bound itself to the model of its first view, confirmed or not. A test demanded that.

**Fix.** It binds at its first answer or description, or at a confirmed view. [The design](../verdicts-and-their-evidence.md) has the options.

**Test.** `OneThatHasReadNothingKeepsToTheFirstModelThatIsConfirmed`. The old test now reads the model first.
