# A publisher does not find a leader that has moved

**Open. Found by** a model tester, who followed the manual: move the controllers one at a time, and then update the files. Once a moved one led, every publish and command failed, though two listed standbys answered. `cb1553f8` has it too.

**Cause.** Nodes and routers learn the controllers' addresses from the leader. Publishers and commands try only those in their file, and a standby's refusal names the leader but not its address.

**Done.** The manual now has the new addresses added to those files first. The tester's case passes in that order.

**Not tried.** A refusal that carries the address. It changes the protocol, and a publisher would have to be kept from following a rehearsal's standby.

**Test.** `test_a_publisher_finds_a_leader_that_has_moved`, which is expected to fail.
