# A bare row-wise type retyped plain bytes

**Found by** a model tester. With `--dtype int8_rowwise`, a table of real `uint8` beside the packed one was pooled as garbage. So was an exported one, and a 4-bit table.

**Cause.** The guard against retyping knew only the 16-bit types.

**Fix.** A bare row-wise type covers a lone table of bytes that is no export's. Deltas and parts are exempt, since their shapes must match. Arrays also get the files' check for a table of scales.

**Test.** `test_a_bare_packed_type_retypes_no_other_table` and the next.

**Cost.** A save with several packed tables must name each.
