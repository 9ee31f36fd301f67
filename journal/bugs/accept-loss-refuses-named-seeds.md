# `--accept-loss` was refused for seeds that were running under other names

**Found by** a model tester of [the fix that widened the check](accept-loss-on-etcd-backup.md). The leader compared the command's seeds with advertised addresses, so `localhost` did not match `127.0.0.1`.
The way out was to accept the loss of live nodes, which teaches an operator to pass the guard blindly.

**Fix.** The command greets each seed first, and sends the name of each that answers, or that resolves to a lost node's address.

**Wrong guess.** Leaving out every seed that answers. One that the command reaches and the leader does not is just the one that may know better.

**Test.** `Recovery.SoMustOneThatEtcdLacksSinceItMayBeABackup` has a seed that is given by name, and `test_accepting_a_loss_knows_seeds_by_other_addresses` runs the command.
