# Dead members let a node that nobody could reach become ready

**Found by** a model tester. With nine dead nodes listed, a rollout took all three replicas behind a firewall.

**Cause.** A round of the check gave up after eight silent peers, and rounds were repeated until one drew eight dead ones first.

**Fix.** It goes by its own call only once every peer has been silent. It asks more at once as more are, so 540 take four steps. Remembering an objection was rejected: the first round can miss it, and the objector can die.

**Test.** `ReachabilityTest.HoweverManyOthersAreSilent`.
