# Cutting and slowing one process from outside

Netfilter's queue (`bench/faults/packet_queue.h`) has since replaced the TUN device.

**The problem.** `isolate` and `slow` must hit everything that one process sends or is sent, on loopback, among
hundreds of others. Its listening port is not enough: a shard node opens its own connections to controllers and
peers, and a node that still sends heartbeats is not isolated. The development kernel's configuration lists
nftables, TUN and policy routing, but no netem. And the benchmark must pay nothing while no fault is in force.

**Options.** Only the last was built; the others were set aside on these grounds, not on measurements.

| Option | Why not |
|---|---|
| A relay in front of each node | Costs two copies and a hop all the time, and misses outgoing connections |
| A namespace and veth pair for each node | Changes the fast path for the whole run, and every address in the local cluster |
| A cgroup or group ID for each node, matched by nftables | A socket takes these when it is made, so the product's launcher would need a hook for tests |
| `SO_MARK` on the victim's sockets, through `pidfd_getfd` | Misses new connections until the next scan. While we hold a copy of a descriptor, the victim's `close` no longer removes it from its epoll set, so the injector could plant a bug |
| Diverting by port, and inspecting each SYN | Built |

**The design.** While a rule names a process, nftables marks the packets of its sockets (found through
`/proc/PID/fd` and `sock_diag`), and policy routing sends them to a TUN device. A thread drops them there or
writes them back later. Every SYN goes the same way, and is held until its socket's owner is known, so a new
connection is classified before it carries a byte. The kernel's filter only diverts; all decisions are made in
one function, so one-way cuts, loss and delay between any two processes came free. The TUN device passes the
offload header through, so 64 KB segments stay whole. With no rule the nftables table does not exist.

**What it costs.** Each change runs `nft` once or twice, so a fault starts some tens of milliseconds late, and a
victim's new connection waits for one more run. `--delay-ms` sends all traffic through the device, and that CPU
is counted as the client's: on a busy machine, `kestrel` at 1% scale and 1,000 requests/s through routers took
1,142 us a request with a 1 ms delay and ten rankers, against 360 to 440 us without it (one busy client, 300
requests/s). So compare latency under `--delay-ms`, not CPU.

**What failed.** Running `nft` for each new connection of a victim was fine for the benchmark's one victim. The
outside checker names a dozen processes at once, on a loaded machine, and each reconnects again and again: the
runs queued up on the delay line's threads and stalled bystanders for over 30 s. Its traffic is light, so
`sheaf-faults` now diverts all TCP while any rule exists, and runs `nft` only for the first rule and the last
lift. The benchmark keeps the selective filter, because it cannot send gigabytes a second through a TUN device.
