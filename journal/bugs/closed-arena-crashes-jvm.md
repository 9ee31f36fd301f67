# A buffer of a closed Arena crashed the JVM

**Found by** a model tester of the bindings, on Java 25.

**Cause.** Such a buffer is still direct and writable, and JNI hands over its address with no check.

**Fix.** Each buffer is read once before it crosses to native code, which makes the JVM throw `IllegalStateException`. So are the rows that `dequantize` reads. A confined arena's buffer must now be passed by its own thread, as for any other use.

**Not covered.** Closing the arena while a lookup is writing to it frees memory in use, as it would in C, and the manual forbids it. Only the foreign function API of Java 22 can hold an arena open, and we support 17.

**Test.** `test_java_refuses_a_buffer_whose_memory_was_freed`, which crashed the JVM before.
