# A router grew with each model that was made and dropped

**Found by** a model tester of long runs: from 49 to 104 MB over 680 models. With 21 tables in each it repeats, at 115 KB a model.

**Cause.** Nothing leaks: under `heaptrack`, the live heap was the same after 50 models and after 150. The C library kept the free pages, scattered among what stays.

**Wrong guesses.** The counter that each model's name leaves behind, which is far too small, and the common pool of buffers.

**Fix.** A router trims its heap once it has closed a model. After 200 models it has 11 MB, as after 50, where it had 31.

**Cost.** One `malloc_trim` for each drop, as after each rebuild of a large cache.

**Test.** None in the suite: it takes minutes, and judges the allocator's pages.
