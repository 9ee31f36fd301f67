# Two things that a publish does on purpose

A model that listed the known faults named both. Neither was changed.

**A partial publish inherits metadata.** Replacing one table keeps the version's `dense=` value. The tables that carry over still go with
those weights, and only the publisher knows whether the new one does: it says so with `--meta`, which replaces the value in the same step.
Clearing the value would leave rankers with no weights after every hourly delta. The manual states the rule, and a rollback takes it back.

**A rerun with no key applies twice.** Without a key, nothing tells a rerun from a new publish of the same files. A key made from the rows
would be wrong in a worse way: publishing A, then B, then A again would succeed and go on serving B. A job that may be rerun names a key, or
its `--base`; either stops the rerun.
