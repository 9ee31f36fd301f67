# Clients took a slow network for overload

**Found by** a model tester, from a known issue. With replies of 60 or 120 ms and a deadline of 100, a quiet client refused three quarters of its lookups beside idle servers.

**Cause.** Any late answer counted as a queue, so that a full link would count too.

**Fix.** An answer is no sign of overload if servers report little queue, and it is late by less than its deadline and 100 ms. A full link's queue soon grows past that.
Our first form applied this while the client was holding back too. That failed the simulation of a full link, with 815 lookups a second on time where 972 are needed: holding back keeps that queue short, so trials went too far.
Now such an answer is excused then only if it is within three times the usual latency from before. Waiting to see whether sending less helps was not built, as it refuses for seconds first.
A full link is noticed later, by the time that its queue takes to grow that much. A network slower than twice the deadline still counts as overload.

**Test.** `AnswersThatAreALittleLateStartItOnlyIfServersQueuedThem`, and `NorDoTheyKeepItGoingAfterAnOverload`.
