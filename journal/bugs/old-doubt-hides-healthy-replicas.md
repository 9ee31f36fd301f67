# A replica that had once been cut off was not asked for a second opinion

**Found by** a tester, which is a model.

**How it showed.** The servers lost each other for 5 s. Half a minute later one replica was cut off, and a rollback returned. 8 or 9 of 24 direct clients got the withdrawn rows, though each was
connected to two healthy replicas.

**Cause.** A client probes a server only when it would otherwise call it. So once its preferred replica was back, the others' last word stayed "cut off", and ruled them out for a second opinion.

| Option | Outcome |
|---|---|
| Let the word expire for all purposes | Rejected: calls for rows would return to a broken router each time. |
| Ask everybody after every doubt | Rejected: while all servers are in doubt, each batch would call the whole cluster. |
| For a second opinion only, let the word expire after 250 ms | Chosen. All such servers are probed at once, so a batch seldom has to ask more than one or two. |

**Cost.** While a reader gets only doubtful answers, it probes each unhealthy server up to four times a second.

**Left.** A server that mended within the last 250 ms may not be asked.

**Later.** A client's metrics gave a server's last word, however old. Reading them now probes each server that said it was broken, so the next reading is right.
Letting the word expire would have shown a server that is still cut off as serving. `test_an_idle_clients_metrics_learn_that_a_node_has_mended` failed without the probe.

**Test.** `CutOffNodeTest.AnotherThatSaidSoOnlyEarlierIsAskedAgain`.
