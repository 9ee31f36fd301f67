# Ctrl-C went unheard during checksums and `verify`

Found by a model tester of the clients and connectors. Nothing asked about signals while files were hashed, nor while `verify` connected or waited for a lookup. All three now ask several times
a second.

Tests: `TheCheckCanBeInterrupted`, `AnInterruptEndsALookupThatIsWaiting`.
