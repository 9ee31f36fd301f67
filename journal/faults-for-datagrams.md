# Faults for datagrams

2027-01-10. The code is in `bench/faults`. Nothing here was timed.

## The problem

`sheaf-faults` diverted only TCP. A checker's run over datagrams would have noted cuts, cut nothing, and passed. The emulated hosts
already cut by address, so only their delay missed UDP. The benchmark on many machines cut what a node heard by its TCP port.

## Whose is a datagram?

A rule names a process. A new TCP socket announces itself with a SYN, which is held until its owner is known. A UDP socket announces nothing.

| Option | Verdict |
|---|---|
| Divert the ports on which a process listens for TCP, as the prototype did | It misses a reader's own socket, so a cut between one reader and one node would not hold. |
| Divert only the first datagram of an unknown port, by a dynamic set | The second escapes before the filter is rewritten. |
| Run `nft` for each new socket | Tens of milliseconds for which a bystander's lookups would be held |
| **Divert all but those between known bystanders, and find the owner when judging** | Chosen. A new socket is diverted unharmed until the rules next change, and never escapes. |

One gap remains: a bystander closes a port, and the victim draws that very port while the rule holds. The checker diverts everything, and there the gap is 100 ms.

## Loss

A segmented send crosses loopback as one buffer, so a loss takes up to 64 KB, of TCP or UDP. That is not how a network loses packets.

- `--mtu 1500 --no-offloads` has the kernel cut each send up, and then a loss takes one packet. It also charges the whole cost of having no offloads, which network cards do have.
- I thought of passing only a random few sends through a queue that cuts them up. They would be reordered against the rest, which hurts TCP alone.
- A general loss no longer passes through the delay line, which spends some 30 us a packet and took a fifth of the cores. The kernel draws it.
