# Giving Valkey and memcached their best shot

**The problem.** A ratio against a badly driven peer is worthless. The yardstick was a tuned stand-alone client
for the same servers, which knows that every key has a row of one size, and so parses replies at a fixed stride.
Ours must also handle absent IDs, any table shapes and all 64 bits of an ID.

**Choices.**

- The peers' threads keep their own time, in the loop that owns their sockets. Going through the pacing threads
  that Sheaf's library needs would have charged them a wake-up for each request.
- Repeated keys are dropped. A key costs a server 600 ns or more. In the first request of each workload, 3,855
  of `kestrel`'s 4,000 IDs are distinct, 3,959 of `flat`'s, and (at 10% scale) 3,553 of `storm`'s.
- Keys are 9 bytes for Valkey and 10 for memcached with 40 tables, one more than the yardstick's, which keeps
  only 56 bits of an ID.
- One pinned server for each server core, because 60 servers on 27 cores leave some cores with three and some
  with two.

**Against the yardstick.** `flat` at full size, 27 Valkey servers and 5 client threads, 2,000 requests/s offered, two
alternating runs each. The machine was overloaded by other work (load average 55 to 70 on 32 cores), so only CPU
time says anything, and differences under 15% are noise. Microseconds for each request served:

| Client | Client's CPU, with its check | Servers' CPU |
|---|---|---|
| The yardstick | 826, 815 | 3,478, 3,312 |
| Ours, first form: list the keys, then sort them by server | 950, 1,110 | 3,680, 3,900 |
| Ours now: keys go straight to each server's list; answers aligned and prefetched | 920, 960 | 3,540, 3,490 |

The servers' cost, which sets the max rate, is the same. Our client was about 15% dearer.

**We were still flattering ourselves.** Both clients sent one `MGET` to each server. Valkey prefetches only a command's
first 128 keys, so as load merged requests, most keys went unprefetched. Sending commands of 64 keys in one write cut its
CPU for a request from 2,780 to 1,650 us. Its busy client also got what ours has, a window in which requests share a
write and drop their repeats. Valkey's rate rose from about 7,500 on 28 cores to about 13,000 on 24, though the machine
was also faster that day, and every ratio that we had published was too high.

Other settings did not move it. `kestrel`, 24 cores, probes of 2 s in steps of 1,000 requests/s, one series each:

| | Highest pass | On time at the next step |
|---|---|---|
| **20 pinned servers, 4 client cores, 64 keys, a window of 700 us** | 13,000; later 12,000 | 15% at 15,000; later 96.6% |
| A window of 1,500 us | 13,000 | 96.2% |
| 5 client cores | Under 13,000 | 87.5% |
| Not pinned, in the later series | 12,000 | 98.0% |
| 40 servers, not pinned, 1,200 us, in the later series | 12,000 | 68.1% |
| 32 keys, 1,200 us, in the later series | 12,000 | 95.3% |
