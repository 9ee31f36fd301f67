# A map of an image's file was read from the file that replaced it

**Found by** a model tester of recent fixes. On overlayfs, a program mapped a lower layer's file, saved another under its name, and published the map. The new file's rows were served.

**Cause.** [Maps are read through their descriptors](next-save-kills-memmap-publisher.md). A descriptor follows the copy-up, and a map does not.

**Fix.** The map itself is copied, by the kernel, through a pipe. A page that is gone is then an error and no signal. `process_vm_readv` may be barred in a container, and `/proc/self/mem` in a process that has changed its user.

**Cost.** Each chunk is copied twice, and the map's pages count as resident, though the kernel can take them back.

**Test.** `test_a_map_of_an_images_file_keeps_its_rows_when_that_is_overwritten`.
