# A copy that cannot be read is kept

2027-01-07

## Problem

A node treated every failed check as proof that its copy was worthless, and deleted it. Three experiments showed the cost:

| Fault | What the node did |
|---|---|
| `EIO` for four seconds during a start | Deleted the shard's last copy, which was sound |
| One start of a build with another row digest | Every replica deleted every segment |
| One flipped bit in `copies` | Deleted all of its segments |

A check that fails says that the disk, the memory or the program is wrong. It does not say which.

## Options

None was timed: this is not on the read path.

| Option | Verdict |
|---|---|
| Tell `EIO` from a bad checksum, and exit on `EIO` | Mends only the first row, and one bad sector would keep a node down for good. |
| Move failed files to another folder | A segment is shared by sound and failed copies, and nothing would know when to delete them. |
| Leave the copy in the list, unserved | Chosen. The format stays, a restart is a retry, and the rules for retiring apply unchanged. |

Every failure to load now has that one outcome, so the separate state for a reload that had failed for a passing reason went.
The node retries its disk after 0.1 s, doubling to 5 minutes, while it also asks its peers.

Two cases needed a file of their own:

- A copy that differs from the catalog loads without fault, so a restart on a stale catalog would serve it. `copies.rejected`
  remembers it.
- With the list gone, nothing says which version a segment belongs to. The list is renamed to `copies.lost-N`, which protects
  the segments below N until the node holds all that the catalog asks of it.

The price is disk: the failed copy and its replacement are both there for a while.

## Wrong guesses

Taking "segments but no list" for a lost list also kept the segment of a first draft that a crash had cut short. A new node now
writes an empty list first.

## Misses

A reader with another placement got 504 of 1,000 rows as missing, since a node reported any ID that it lacked. A found row
proves itself, so only misses are checked against the version's plan. The plan comes from the catalog and not from `copies`,
because format 1 does not store it there. A node that has lost its catalog refuses calls with a miss until it has one again.
