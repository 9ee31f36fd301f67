# A router whose clock had jumped told gRPC callers that their certificates had expired

**Found by** the outside checker, in one run of rollouts on sick machines. A router's clock was 11 years ahead, and it answered `PERMISSION_DENIED`, which a caller does not retry elsewhere.

**Cause.** It judged the caller's certificate before its own, although the same clock had ended both.

**Fix.** Its own comes first, and fails with `UNAVAILABLE`.

**Test.** `test_a_router_whose_own_certificate_has_expired_blames_no_caller`.
