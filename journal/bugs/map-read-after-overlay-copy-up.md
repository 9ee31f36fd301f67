# A map of an image's file is read from the file that replaced it (open)

**Found by** a model tester of recent fixes. On overlayfs, a program mapped a lower layer's file, saved another under its name, and published the map. The new file's rows were served.

**Cause.** [Maps are read through their descriptors](next-save-kills-memmap-publisher.md). A descriptor follows the copy-up, and a map does not.

**Open.** No fix was built. Reading the map with `process_vm_readv` should end both this and the crash that descriptors avoid.

**Test.** `test_a_map_of_an_images_file_keeps_its_rows_when_that_is_overwritten` is expected to fail.
