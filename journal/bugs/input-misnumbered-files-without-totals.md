# `ids-1.npy` was paired with `vectors-0.npy`

**Found by** a model tester, with both in `rank-1-of-2`. Half of the IDs got another ID's row.

**Cause.** [The comparison of their numbers](input-ids-hide-repeated-vectors.md) needed a total in both names.

**Fix.** Bare numbers are compared too, unless one is higher than the count of parts, as the size in `vectors_128` is.

**Cost.** Sound files that are numbered so must be renamed.

**Tests.** "ids-1 beside vectors-0", in `tests/interfaces/test_trainer_outputs.py`.
