# A part whose footer counted no rows was left out

**Found by** a model tester, who flipped one bit. The total was trusted beside the row groups' own counts. [The other damaged footer's entry](parquet-footer-aborts-trainer.md) has the fix and the test.
