# A reader's verdicts last as long as their evidence

Model testers found running readers that failed for good in a healthy cluster, while a new reader was served at once. Each had reached a verdict, and nothing that it still did could reverse it.

**The rule now:** within seconds, a running reader is served whenever a new one would be. A reader that has been given a model's rows is the one exception, and keeps to that model.

## Outages

Six places set or cleared one remembered status, and only a node's answer cleared it. A client polls routers, and its lookups failed before they could ask for more.
The outage is now worked out from two facts whenever either changes: whether the cluster is gone, and whether the view has the reader's model.

| Option for ending "gone" | Outcome |
|---|---|
| Keep asking nodes while it lasts | Not built. It costs dials, and does nothing for a client that may not reach the nodes. |
| Take the word of a router of the same cluster that is not cut off | Built. Such a router heard a node within the last second. Routers still do not take each other's word. |

## Which model

A client used to keep the model that it knew when `Connect()` returned. It now keeps the first that is confirmed, or that it gives any row or description of. Binding when a lookup *starts* would not do:
the first lookup after a cluster heals still starts from the old view. So the answer itself claims the model, with one compare-and-swap, and loses if the view's thread was first.

## Searches end

More asking must not become a flood. A lookup that names no version needs one word from a node with a lease, and the client keeps one node for that.
A lookup that names a version may need any node, since a stalled leader can have told only a few. It goes round them once, and each further round waits four times longer, up to 0.2 s for each node.

**Cost.** In a cluster of over 32 nodes, a reader that has just sought a false floor is slower to find a true one that only a few nodes know. Any new view ends that rest.

[A simulation](view-simulation.md) checks the rule. These also have tests with real sockets and fake servers, in `src/router/directory_test.cc`.
