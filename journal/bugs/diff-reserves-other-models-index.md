# A small model's diff reserved room for another model's index

**Found by** a model tester. Two models each had a table `user`, of 100 and of 5 million rows. With 20 MB free, a diff of the small one got
`no_space`.

**Cause.** The store knows no models. It sized a delta's copies of index pages from the newest table of that name in any copy. So a large
model's delta could also reserve too little.

**Fix.** The node names the copy to size from: the model's current one, or the latest that it has, and in a repair the one that is patched.

**Left as it is.** The search for free slots goes by name, but the reservation and the seal search alike. Two models may thus share an arena,
so damage in memory still reloads every table of that name.

**Tests.** `test_a_diff_needs_no_room_for_another_models_table_of_the_same_name` and `Store.ADeltasReservationIgnoresANewerTableOfTheSameName`.

**Cost.** None. No message or file changes.
