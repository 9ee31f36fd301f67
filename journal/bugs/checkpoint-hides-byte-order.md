# A damaged name hid a checkpoint's byte order

**Found by** a model, reading the code after [a related fix](npz-damaged-directory.md). With one flipped bit in the name `byteorder`, a big-endian checkpoint was published as little-endian.

**Cause.** Older checkpoints lack that entry, and only the entries that were read had their two names compared.

**Fix.** If it is absent, the names of the entries other than the data are compared too. **Cost.** A few small reads for an older checkpoint. **Test.** `test_a_damaged_name_does_not_hide_the_byte_order`.
