# A cancelled job's rank filled the rerun

**Found by** a model tester. A slow rank wrote after its job had been cancelled and begun again, and its rows were published.

**Cause.** `draft write` knew only the key.

**Fix.** `draft begin` prints the draft's identity as its attempt. Once a key has been cancelled, the leader opens a part only for a writer that names one. Programs do so through `Begin` or `Join`.

**Test.** `test_a_cancelled_jobs_command_cannot_fill_a_missing_part_of_the_rerun`.

This [had been rejected](cancelled-draft-writes-on.md) for breaking every rerun. It applies only after a cancel, where the manual already asked for a new key.

**Left.** A late rank that runs `begin` itself is the rerun's own, byte for byte. Only two contents for one part show it.
