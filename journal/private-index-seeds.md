# Index seeds are private

2027-01-07

## Problem

The perfect hash took a key's bucket from its low 32 bits, under a public and invertible mix. 2,000 IDs with the same low half
filled one bucket, no pilot could place it, and the 64th attempt aborted the process: all three replicas if the IDs were
published, and every router if 3,000 were only read. The set that finds repeated IDs in a seal was quadratic on the same IDs.

## Decision

Refusing such IDs was rejected, as they are legal. Each hash is now drawn from a seed that never leaves the process. The perfect
hash draws its bucket function too, and draws again until it fits, which costs one more multiplication in a lookup. A node's
seed is an option of its own: the agent's generator shows its numbers to peers, and the simulation has to replay.

Placement stays public, because readers compute it. Chosen IDs can therefore still load one shard more than the others.

## What it broke

A repair's cursor was a slot number, and worked on another peer only because all replicas had the same layout. With private
seeds, a repair of 16,000 bytes whose source died fetched 25,360.

| Option | Verdict |
|---|---|
| Start the table again on a new peer | A large table on a poor network might never finish, and its repeats count against memory. |
| One seed for all replicas | It would have to be stored and sent. |
| Scan in the order of the IDs | Chosen. The repair fetches 16,000 bytes again. |

The source sorts a table's IDs for the first chunk, and keeps them, at 8 bytes a row, until the scan ends.
