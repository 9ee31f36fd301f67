# Input tests that had become looser

2027-01-07. A model that wrote none of these forms compared them with their earlier ones.

| Test | Finding |
|---|---|
| `test_a_spark_folder_with_all_its_quirks` | Its `verify` had gained `expected_rows`, because its parts' numbers had gaps in each folder. The gaps were not its subject. It is renumbered, and verifies without the count again. |
| `spark_empty_partition` | It rightly needs the count, since [a lost part looks the same](bugs/spark-lost-middle-part.md). That it is refused without one is now tested too. |
| "a few IDs among settings" | It had come to check only the file's name. The key is no longer read, so it cannot be named, but the reason is checked again. |
| "a map in a folder of its own" | It had come to check only the flag, because a counter in its model was refused first. So was every case with that model, whatever else it held. They now have a model that needs no flag, and this one names the file again. |
| `with_groups` | It had come to check only the flag. It checks the value and the reason again. |
| `MarkersTest.TheFilesOfAnIndexMustBeOfOneRun` | Stricter. Its first check is unchanged. Files 90 s apart used to pass and are now refused; the flag, and files 1 s apart, show that not everything is. |
| "codes with their scales chosen too" | As strict in its rows, and it now checks the exact flags. It needs `--skip top.bias`, rightly: four floats beside four columns of codes could be their scales. But it had lost its counter, so "the same beside a counter" has the earlier input. |

Renaming and removing each entry of every accepted layout is in `test_altered_outputs.py` already, and takes in the new layouts by itself. It leaves out only the losses in [files-that-look-whole.md](files-that-look-whole.md), and it renames tensors but removed none. It now does.
