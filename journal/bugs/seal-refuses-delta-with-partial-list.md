# A delta with a list of only some files was refused after its first seal

**Found by** a model tester of recent fixes.

**How it showed.** The folder had a plain `SHA256SUMS` of only `vectors.npy`, and was then sealed. Its delta was refused as being of two saves. Release `cb1553f8` publishes it. `seal --as-is` gets past it.

**Cause.** `CompareWithEarlierList` leaves a file that a plain list omits as written in the new save, and a delta is judged by when its files were written.

**Outcome.** Taking what is older than the list for the same save was built, and undone: [it applied a leftover](seal-adopts-leftover-that-list-omits.md). So the refusal stays, and names `--as-is`.

**Test.** `a_delta_with_a_list_of_some_files` in `test_saves.py`.
