# An advised pattern switched off a list of checksums

**Found by** a model tester of the inputs. [One account](input-pattern-silences-records.md) has the cause, the fix and the test.
