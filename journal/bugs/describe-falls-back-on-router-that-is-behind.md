# Describe() fell back on the router that had just failed its lookup

**Found by** a model tester who attacked [the second opinion](describe-trusts-cut-off-router.md). The cut-off router was further behind than the client, which described a withdrawn version.

**Cause.** If the empty lookup failed, any server's view would do.

**Fix.** A lookup that finds no server is repeated for 2 s, by when it goes round the routers. Then `Describe()` fails. In a callback, or if the lookup is refused for another reason, such as a limit, it goes by views, with [a second opinion](describe-trusts-cut-off-router.md) if they are in doubt.

**Test.** `test_describing.py`.
