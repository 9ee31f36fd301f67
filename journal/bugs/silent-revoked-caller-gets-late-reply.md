# A revoked caller that stayed silent was still answered

**Found by** a model tester, as a lead. We reproduced it with a server and clients over TLS in one process.

**How it showed.** Ten seconds after its authority was removed, a caller got the reply to an earlier call. Another had sent more calls than the server takes at once, and the 51 that had waited in its buffer were served.
A caller can put that off for as long as it likes, by not reading, and so read rows that were published later.

**Cause.** Sheaf's own port reviewed a certificate only when it read from the socket.

**Fix.** When a review is due, the certificates are also judged before a frame is sent, and before waiting frames are served. Replies that were already queued still leave.
A timer for each connection was not built: it would have to follow the connection between loops, and end idle ones that harm nobody.

**Cost.** Two readings of the clock for each frame, which were not timed. A rightful holder whose long call outlasts its certificate must ask again.

**Test.** `ASilentCallerThatIsNoLongerTrusted…`.
