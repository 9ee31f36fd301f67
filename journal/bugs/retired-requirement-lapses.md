# A node stopped requiring a version when it retired

**Found by** a model tester of the core. With a short grace and a pinned version 1, quiet clients were answered from version 1 after the publish of 2 had returned. The cause, the fix and the test are
in [the old version shown during a hold](warming-shows-old-version.md).
