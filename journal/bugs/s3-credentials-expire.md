# S3 credentials are not renewed during a publish (open)

Known from a model's reading of the code. Temporary credentials that expire during a long upload fail it. Nothing is published, the draft is discarded, and a rerun works.

The variables are the only source of credentials, by promise, and a process's environment cannot be changed from outside. Renewing needs a second source, such as a file or a metadata service, which is a new feature.
The error was `invalid_argument`, with only the server's words. It is now `permission_denied`, and says what to do.

Tests: `test_credentials_that_expire_fail_the_publish_and_say_what_to_do`, and `test_a_publish_outlasts_its_first_credentials`, which is expected to fail.
