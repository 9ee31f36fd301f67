# `sheaf_metadata` gave a withdrawn version's value

A model tester cut a C ranker off with one replica, and rolled a version back. It is [stale-metadata-is-unmarked](stale-metadata-is-unmarked.md) by another trigger, with the same fix and test.
