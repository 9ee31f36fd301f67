# A deadline above the limit was cut in silence

**Found by** a model tester of the clients. The manual lists one hour among the limits, and `ValidateRequest` did not check it. It now refuses with `too_large`.

**Test.** `ReadPathTest.BadRequestsAreRefusedAndWriteNothing`. **Cost.** A program that passed a longer deadline must pass an hour.
