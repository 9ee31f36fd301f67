# `export` gave up at one replica

Found by a model tester of moves and restores. One replica with another authority's certificate failed the export, since a scan returned any error that is not worth a
retry at once. It now fails only when every holder has given such an error. `--diff` scans in the same way.

Test: `test_an_export_goes_on_past_a_replica_that_it_does_not_trust`.
