# Arenas give blocks back

**Problem.** A free slot serves only its own table. [An old pin](bugs/old-pin-keeps-its-memory.md) left a node at 2.24 times one version's memory, and [a refused diff](bugs/refused-diff-keeps-nodes-full.md) at 98% of its limit.

| Option | Verdict |
|---|---|
| Move the table to a new arena at a lower share of free slots | It needs room for a second copy, which is what such a node lacks. |
| Free the blocks that are empty | It cures the refused diff. But after a pin, a few rows that no delta has touched keep the largest block. |
| Also fill the oldest blocks first | On paper, rebuilds then take turns between two sets of slots that both touch every block. |
| Close the sparse blocks, and move their rows within the arena | **Chosen,** with the second. The pin's node comes back to 1.14 times. |

Only the chosen ones were built. Once a quarter of an arena's slots are free, each block that is at least half free is closed, as far as there is room for its rows. Every version gets a new index that names the new slots, and versions share them as before.
Readers keep the old index, and the block goes with the last of them. Its extents' numbers are used again, so tags do not get shorter with age.

**Cost.** A second index for each version meanwhile, and one pass over them on the store's thread. Deltas that replace most rows now ask the kernel for memory each time. A stream of 5% deltas stays far below the quarter.
