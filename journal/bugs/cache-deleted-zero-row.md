# A deleted row of zeros stayed "found" in caches

**Found by** model testers of the read path and of the clients, with no fault: a hot row of zeros that a new version deleted was still found, in routers' caches
and in clients', and a pooled mean counted it.

The cause, the fix and the test are those of [the rows that stayed zeros](cache-unavailable-as-zero.md). Here the lost status was "missing".
