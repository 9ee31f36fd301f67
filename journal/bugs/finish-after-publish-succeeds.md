# A finish that came after the publish was told success

**Found by** a model tester of the fixes to the control plane. A rank's link stalled while the coordinator committed. Its rewrite ended
without an error, and the version had the first rows.

**Cause.** The leader compared attempts only while the draft was open, and the writer took a published draft for success.

**Fix.** That answer is `conflict`. A whole publish then checks its rows against the version, as a repeat does.

**Test.** `ControlClientTest.AFinishThatFindsItsDraftPublishedDoesNotSucceed`.

**Cost.** A finish that did count gets `conflict` too, if its reply is lost and someone else commits before it asks again.
