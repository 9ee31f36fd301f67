# A map was read from another file

**Found by** a model tester of recent fixes. A part sent another file's rows, after the program had closed a second map of the right one.

**Cause.** [Reading maps from their files](next-save-kills-memmap-publisher.md) brought it. It kept the number of any descriptor of that file, and the number was reused.

**Fix.** It opens its own, and checks that one's inode. If it finds none, it reads the map.

**Test.** `test_a_map_is_not_read_through_a_descriptor_that_was_reused`.
