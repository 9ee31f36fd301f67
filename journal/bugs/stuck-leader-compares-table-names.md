# Comparing table names stopped the leader

**Found by** a model tester of the guards. A dry run of 4,000 new tables beside 4,000 served ones kept the leader's only thread busy for
over a minute.

**Cause.** Each new name was compared with each served one, and both were split anew every time.

**Fix.** Each name is split once, into numbers, and compared only with those that have its last step. Names that are all alike would still
take seconds, so the comparisons are bounded, and the number of tables is checked first.

**Test.** `CheckIntent.ComparesThousandsOfNamesOrRefusesButNeverGrindsOn`.

**Cost.** Thousands of new names that end as thousands of served ones do, in paths of many steps, need `--allow-similar-names`.
