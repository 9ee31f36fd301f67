# S3 credentials are not renewed during a publish (open)

Known from a model's reading of the code. Temporary credentials that expire during a long upload fail it. Nothing is published, the draft is discarded, and a rerun works.

The variables are the only source of credentials, by promise, and a process's environment cannot be changed from outside. Renewing needs a second source, such as a file or a metadata service, which is a new feature.
The error was `invalid_argument`, with only the server's words. It is now `permission_denied`, and says what to do.

| Option | Outcome |
|---|---|
| Retry with the same variables | They hold the expired key, and the store gives no byte for it. |
| Read everything early | Nothing may be stored on disk, and the tables do not fit in memory. |
| Sign requests ahead of time | A signed URL ends with the session that signed it. |
| Read a file of credentials again, or run a helper | It would work, but breaks the promise that only the variables are read. Not built. |

So no fix keeps that promise. A draft is a way round, since each `draft write` has its own environment.

Tests: `test_credentials_that_expire_fail_the_publish_and_say_what_to_do`, and `test_a_publish_outlasts_its_first_credentials`, which is expected to fail.
