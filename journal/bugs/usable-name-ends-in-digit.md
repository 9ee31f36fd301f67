# A lone file was taken for a part

Found by a model tester of the input formats. `user/step-1000.safetensors` was refused for lacking part 0. Final digits now number a part only
among several files, in `N-of-M`, after `part`, `rank`, `shard` or a role's name, by themselves, or if they are 0 or padded with zeros. Going by the count of files
alone would make any lone survivor the table. The first rule [let lone parts through](input-lone-part-is-whole.md).

Test: `ATableHasOneSeriesOfParts`.
