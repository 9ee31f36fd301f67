# A fork during a hung read of certificates ruined the child

Found by a model tester of unproven leads. The loop that was stuck in the read held the gate that `fork()` waits for, so `fork()` gave up and the child's
library refused all work. [hung-certificate-file](hung-certificate-file.md) has the cause, the fix and the test. The first read of the files, at
connecting, now also comes before the gate is taken.
