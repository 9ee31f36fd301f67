# Ordering late requests with tickets

A request can reach the leader a minute after its caller gave up on it. Two rules need an order all the same: writing a part again replaces
it, and a confirmed cancel stops every attempt that had reached the leader.

Each answer about a draft carries a *ticket*: the leader's ballot and a count. Tickets rise across leaders, and cost no write. A part carries
the ticket on which it was opened, and a waiting request its first. A cancel by key fetches one, and saves it with the key.

A deposed leader's tickets are too low. For a part or a waiting request that is safe: it can only be refused, and is told so. For a cancel it
is not, so a leader takes only a cancel with one of its own tickets. That also makes a late copy harmless at the next leader.

The other options were rejected on paper.

| Option | Why not |
|---|---|
| A finish names the upload that it replaces, and tries again if that has changed. | A writer that has been replaced, and is still retrying, would win. |
| Save a number for each opened part. | A write to etcd and the witnesses for each of up to 4,096 parts. |
| Order attempts by the writers' clocks. | No promise may depend on clocks. |
| Reset a connection whose call timed out. | The call may already be queued at the leader. |
| List the waiting requests in the catalog. | The list must expire, and a paused caller outlasts that. |
| Remember them in the leader's memory. | An election forgets them. Memory only decides between success and `not_found`. |
