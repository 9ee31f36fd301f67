# A buffer of a closed Arena crashed the JVM

**Found by** a model tester of the bindings, on Java 25.

**Cause.** Such a buffer is still direct and writable, and JNI hands over its address with no check.

**The first fix** read each buffer once before it crossed to native code, which makes the JVM throw `IllegalStateException`. Closing the arena during a lookup still crashed it, and the manual only forbade that.

**Fix.** Native code never touches a caller's buffer. The library keeps each answer in its own memory, as it did for futures, and Java copies it out. The JVM guards such a copy against a close.
`dequantize` goes through small arrays for the same reason.

| Option | Outcome |
|---|---|
| Hold the arena open | Rejected. That takes the foreign function API of Java 22, and we support 17. |
| Fill a confined arena's buffer in the owner's `join` | Rejected. A caller who joins a later stage would find it empty, with no error. |

**Cost.** `lookup` copies its answer once more, and `dequantize` its rows and floats twice. `lookupAsync` now fails with a confined arena's buffer, which only its own thread may write.

**Test.** `test_java_refuses_a_buffer_whose_memory_was_freed`, which crashed the JVM before each fix.
