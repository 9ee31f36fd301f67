# A part with 400 maps ran out of descriptors

Found by a model tester of the Python package. [Each map's watch](memmap-slice-or-draft.md) had an inotify instance of its own, of which Linux usually allows a user 128.

A part's live maps now share one. Events are numbered, so that a new map of a file is not blamed for a write before it. Dropping the older watches instead would miss a change between two chunks of one map.

**What remains.** Each live map takes one descriptor besides Python's own, as in a whole publish.

Test: `test_a_parts_maps_share_their_events_but_not_their_verdicts`.
