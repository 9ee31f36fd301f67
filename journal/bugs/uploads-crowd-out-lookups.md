# Uploads crowded out lookups on a full link

**Found by** a model tester of unproven suspicions. With 100 Mbit/s and 64 ms of buffer into each node, 4 to 29% of 50 ms lookups were on time
while eight writers uploaded a delta. No answer was wrong.

**Cause.** Nothing paced a writer, so TCP filled the link's queue, and lookups waited in it.

**Fix.** Every 10 ms a writer reads each connection's round trip from the kernel. When packets wait more than 10 ms, it sets the socket's pacing rate
below what got through, and climbs back afterwards (`SendPace`).

| Option | Verdict |
|---|---|
| A smaller window | One message from each of eight writers is already more than that buffer. |
| A fixed rate | No default suits both this link and a fast one. |
| A rate that follows the delay of the node's replies | A node that is only busy would slow its writers. The kernel's acknowledgements do not need the node's process to run. |
| A rate that follows the kernel's delay | Kept. A busy peer can put off an acknowledgement too, so limiting begins only on one that leaves out old bytes. |

Pacing must not cost a replica its copy, or a publish its deadline. So it is lifted for a replica that has used a quarter of its allowance for lag, for a
call that has used half of its time, and when [yielding does not end the delay](pace-crawls-beside-bursts.md).

**Cost,** before the lulls of that later fix. The same links, 400,000 rows of 256 B and a lookup of 400 IDs every 20 ms, on one machine that was busy with other work. Three runs each:

| Writers | Lookups on time, % | Share of the link that the upload used, % |
|---|---|---|
| 1 | 100; 100; 100 | 93; 92; 92 |
| 8 | 100; 98.7; 96.8 | 82; 69; 73 |
| 16 | 98.9; 98.4; 96.9 | 74; 74; 76 |

It has not run across machines.

**Test.** `SendPaceTest` judges the rates on a modelled link, and `test_an_upload_is_paced_on_each_link_that_it_fills` that real sockets get them.
`test_lookups_stay_on_time_while_an_upload_fills_the_links` holds the promise itself. The fix at first removed it, as too dependent on the machine's speed. A model reviewer called that an easing, and it is back.
