# An export erased itself because of an earlier export's checksums

Found by a model tester of the rules on input. With `monday.sha256` left in the parent folder, each later `sheaf export` wrote all its rows, failed, and removed them.
Its read-back, which is there to check the tables' names, ran a publish's whole scan, which held the files to that list.

The read-back now reads only the headers. A publish still applies such a list to files that no other list has, and names the flag.

Test: `test_an_export_ignores_the_checksums_beside_it`.
