# A gRPC caller of a dropped model got the new model of that name

**Found by** a model tester of the operator's tools. A model was dropped and its name used again. Sheaf's clients got `not_found`, but a gRPC ranker got the new rows, with no error.

**Cause.** A gRPC call names its model, and the router keeps nothing about the caller. Its floor was met, since the new numbers are higher.

**Fix.** The catalog and the view record a named model's first number. A router refuses a floor below it with `not_found`.

**Test.** `test_a_floor_from_a_dropped_model_is_not_met_by_the_next_of_its_name`.

**Cost.** An appended field in each. A gRPC caller of a named model must start from `min_version` 0, as the manual says, and not from 1. A new connection that sends no floor, and a model that an earlier
release first published, are not covered. Nor is a connection that has already read the new model, since its own floor is then the higher. The first form of the test met that, and
was landed failing for a few minutes.
