# A clone whose host name leads to itself can keep a node's name (open)

Found by a model tester of [the guard against clones](bug-copied-config-twin.md). On the clone, the advertised host name resolves to the clone, so its check of
its own address passes. The leader then keeps the process that it heard first. After one restart of the real node that is the clone, whose copies count although
no reader reaches them. `status` warns of the clash.

**No fix has been tried.** When a name is contested, the leader could call the advertised address and believe the process that answers there.

**Test.** `tests/bugs/test_clone_answers_itself.py` is expected to fail.
