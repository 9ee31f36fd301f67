# Uploads crowd out lookups on a full link (open)

**Found by** a model tester of unproven suspicions. With 100 Mbit/s and 64 ms of buffer into each node, 4 to 29% of 50 ms lookups were on time
while eight writers uploaded a delta. No answer was wrong.

**Cause.** Nothing paces a writer, so TCP fills the link's queue, and lookups wait in it.

**Not fixed, and not tried.** A smaller window would not do: one message from each of eight writers is already more than that buffer. A fixed
rate would not either, since no default suits both this link and a fast one. It needs a rate that follows the measured delay.

**Test.** `test_lookups_stay_on_time_while_an_upload_fills_the_links`, which is expected to fail.
