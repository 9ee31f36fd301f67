# A part kept rows of a write that had failed

**Found by** a model tester. A mapped file was half rewritten. The write sent one chunk and failed, the program went on, and the commit succeeded.

**Cause.** [Reading maps from their files](next-save-kills-memmap-publisher.md) brought a new error, which did not spoil the part.

**Fix.** Any exception does, once the call has sent a chunk.

**Test.** `test_a_part_keeps_no_rows_of_a_write_that_failed_half_way`.
