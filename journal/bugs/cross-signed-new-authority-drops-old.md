# A cross-signed new root ends the old root's holders at once

**Found by** a model tester who attacked [the fix for cross-signing roots](cross-signing-root-lets-others-in.md). A server whose new certificate came bundled with the new root, as signed by the old, refused all holders of the old one.

**Kept.** It is the manual's rule: an authority that signed another listed one lets nobody in. The same files are those of a company whose old root must not admit strangers, and a refusal is the safe side.
The steps for replacing an authority, and the changelog, now say to leave that certificate out.

**Test.** `SecurityTest.RootsThatSignedEachOtherLeaveTheOwnIssuerTrusted` demands it.
