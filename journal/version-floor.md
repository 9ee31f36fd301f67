# Never older, with many threads

## The problem

A floor sent with each request is not enough. Two requests leave with floor 1; one router answers from version 2, and
then another from version 1. And if two threads run callbacks at once, the one that began first with version 1 may
record its result after the one with version 2.

## Options

| | Why not |
|---|---|
| Check the floor at hand-over, and retry what is stale | Every request in flight at a cut-over is done twice: a burst of double load, and of double latency. |
| Run all callbacks on one thread | The callback is where rows are copied, a quarter of the client's work. |
| The client names the version, and switches when routers say that they are warm | An idle client would miss a publish that has already returned, unless it asked first. |

We built none of these.

## Chosen

Every lookup holds a place marked with the oldest version that it could still hand over. An answer waits until no place
has an older mark, and the first sight of a new version raises the mark of all later requests, so the old ones drain in
one round trip. After 10 ms or half its remaining time, a held answer insists: older lookups become stale and are sent
again, and it waits only for callbacks that are already running. Held answers are released on their own threads;
released by whichever thread drained the last old lookup, a few hundred would have been copied one after another.

It costs three short holds of one mutex a request, which do not show in the profile. A random-interleaving test checks
the order, and that nothing is left waiting.

The weakness is that the first router to switch raises the floor of all its clients, and other routers then serve them
uncached until their own fill ends.
