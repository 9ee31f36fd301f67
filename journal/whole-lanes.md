# Whole lanes, and how readers choose among them

2027-01-10. Code: `src/model/manifest.h`, `src/flight/paths.cc`, `src/flight/lane_preference.h`.

## The problem

[On separate machines](where-the-time-goes.md), the router's reply came last in 59% of requests, and each further machine lengthened a request's tail. A prototype with five machines a request
and no router answered 240,000 requests/s. Sheaf could not be laid out so, since no shard may store over twice its even share.

## The layout

| Choice | Instead of | Why |
|---|---|---|
| A flag in the plan, and one in the model's record | Deriving it from "every table is laned" | Dropping an overlapped plan's last wide table would have made it whole by accident. The record lets a rebuild after a rollback keep the layout. |
| Lanes are shards | Five shards with 45 replicas | The rule of two copies, seats and zones then hold in each lane as they are, and 0.2.0's clients can read the plan. |
| The shard count must divide | Idle shards | A typing error would waste machines silently. |
| `--lanes` alone ends the layout | A further flag | It is the way back to the bounded plan. |
| Nodes refuse as they open the draft | A rule in the planner | They know their room, and it takes no new check. |

A whole plan is always read directly, however small its calls. On a local cluster of three lanes of two shards, `sheaf-bench` counted 1.9 calls a request and no wrong row. That machine was too busy for its times to count, and 15 of the 225 requests failed.

## Readers

Three things in the read path were wrong for many lanes.

- **`turn % lanes` moves nearly every reader when a lane is added.** A jump hash moves one in N, all to the new lane.
- **A reader obeyed the least share that any shard asked for.** One overloaded lane held back every router and busy client, and any reader that had just left it. Now a quiet reader heeds only
  its lane. A busy one heeds the best lane, and gives each of the others its share.
- **Nobody left a crowded lane.** Now, after two looks 200 ms apart, a reader leaves with the chance that its lane cannot take. It has just one other lane, and moves only once that is linked.

A reader links to routers only after 250 ms with no lane in reach. At the rates that lanes are for, one lane's load would swamp the routers.

`read_lanes_check` has 2,500 rankers on 5 lanes of 5 x 3, calls of 220 us and a deadline of 100 ms. Its peak is about 57,000 lookups/s. These are simulated, and one seed each.

| Run | On time, % | Worst 0.1 s, % | Once settled | Dials |
|---|---|---|---|---|
| 85% of the peak; 15 links each | 100 | 100 | All | 0 |
| 50%, a lane is killed for 1.5 s of 3 | 99.99 | 99.8 | All | 70,600, mostly refused by the dead |
| 50%, a lane is cut off silently | 97.6 | 79.5 | 99.5% | 15,700 |
| 60%, a lane is four times slower for 2 s of 4 | 97.0 | 77.4 | All | 7,800 |
| The same, if only lookups that are sent lead to a look | 93.4 | 78.1 | 92% | 6,600 |
| 50% through 60 routers, a lane four times slower | 98.1 | 94.0 | 96% | 0 |
| Twice the peak, in all lanes | 55.9 | 3.7 | 105% of the peak | 37,500 |

A lane has a fifth of the readers here, so 80% means that the others lost nothing. With 15 lanes and the same rankers, the lanes' work at rest was 0.81 to 1.22 of the mean.

## What we got wrong

The first rule looked at the lane only when a lookup was sent. An overloaded lane's readers send almost none, so they took two seconds to leave.

A flight kept its lane once it was sent, so each reader lost the lookup that it had in flight, however patient. The simulation's deadlines were too short to show it, and a model tester found it on a running
cluster. Such a flight now starts again. The figures above are from before that.

Five of the simulation's 150 seeds (10000004, 10000058, 10000094, 10000112 and 10000148) ended with "old versions are not retired". We guessed that whole lanes and the new rules of retention disagreed.
They did not. All five are runs with trainers, and the simulation gave controllers a running wall clock only in the trainers' own range of seeds. With the clock all 150 pass, and with that one line
taken back the same five fail again. Neither the product nor the check changed.

## Still open

- **If all lanes are overloaded, every reader dials its second one**, once: 15 dials each, to no gain. A reader cannot know another lane's load without a link, and the simulation charges nothing for handshakes.
- Homes are drawn at random, so the busiest of 15 lanes had a fifth more work than the mean. Readers leave it only once it is overloaded, and its latency rises before that.
- A silent lane costs its readers 250 ms.
- With calls of 2.2 ms, a run at 90% of the peak had only 84% on time. We did not trace whether lanes or the servers' shares were the cause.
- Of all this, only steady load, lost machines and a lost zone [have run on separate machines](whole-lanes-on-separate-machines.md). No whole lane was lost there.
