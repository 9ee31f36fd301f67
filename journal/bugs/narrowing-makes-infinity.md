# Rounding to float32 made infinities

**Found by** a model tester: `narrow_float64=True` published 1e300 as infinity. **Cause.** NumPy's cast only warns of an overflow. Pooling's weights had the same cast. Nothing else narrows: the command refuses float64, and no vector is converted to float16.

**Fix.** A finite value that would become infinite is refused. Infinities and NaNs pass as before, and tiny values round to 0. **Cost.** One more pass over narrowed values.

**Tests.** `test_narrowing_makes_no_infinity`, and a case among the refusals in `test_pooling.py`.
