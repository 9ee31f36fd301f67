# Flights and whole lanes on separate machines

2027-01-10. Code: `bench/machines`.

## The questions

These were written before any machine was started. [Flights](flights.md) and [whole lanes](whole-lanes.md) have run only on one machine, where no packet crosses a link,
no host stalls one party alone, and 32 cores carry a twentieth of the rate. The prototype is that of [the first table](where-the-time-goes.md).

| Question | Aim | The smallest cluster that answers it |
|---|---|---|
| What does a request cost in a whole lane, beside the prototype: packets, CPU, time? | Its 11 to 14 packets, and its rate | One lane of 5 x 3 and 18 rankers' machines: a fifteenth of the full size, 37 machines |
| Does that lane keep the gate through a delta, a lost machine, a lost zone and twice its peak? | 99%; 90% of the peak | The same |
| Do datagrams gain where packets are dear or lost? | A quarter, or they go | The same |
| Do 15 lanes of 5 x 3 form, load and take a delta under 2,400 rankers, and what does their upkeep cost? | | The same machines, with 15 nodes on each |
| Do 15 lanes carry 15 times as much? Rankers choose lanes by chance, so lanes are uneven and a machine has many peers. | 99% within 100 ms at 125,000 requests/s, and 95% at 250,000 | 500 machines of 4 cores |
| What does 180 x 3 now carry under the memory rule? | 37,800 requests/s with 99% within 100 ms | 256 machines, as in the first table |

No machine is screened out.
