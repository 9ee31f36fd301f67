# A router that started aborted a peer with a large cache

**Found by** a model tester who looked for races and limits. A starting router asks a peer for its hot list. At 47.9 million IDs the reply passed a frame's 640 MiB, and the peer aborted.

**Cause.** The list was sent whole, and `Payload` treated any oversized message as a broken invariant.

**Fix.** The reply has the 10 million hottest IDs. An oversized reply or request of any kind now fails its call with `too_large`.

**Tests.** `Server.AMessageTooLargeForAFrameFailsItsCallAlone`, and `HotList::First` in `hot_list_test.cc`.

**Cost.** A router whose cache holds more rows learns the rest from its own traffic.
