# Python's close() left lookups waiting beside a describe()

**Found by** a model tester. **Cause.** As [a blocking lookup once did](close-leaves-lookups.md), `describe()` kept its share of the client, so asynchronous lookups were not cancelled until it gave up on silent servers.

**Fix.** `close()` ends it, as Ctrl-C does. **Cost.** A `describe()` that `close()` overtakes raises `cancelled`. **Test.** `test_closing_ends_a_describe_and_the_lookups_beside_it`.
