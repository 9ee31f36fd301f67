# What TLS costs a cold connection

2027-01-08. Code: `Bytes::Between`. Tools and losers: `experiments/cold-calls`.

## The problem

TLS passed 55 to 72% of plain text's rate, against a target of 80%. **The target was not reached.** Each of the three best changes
saves 2 to 5% of a TLS request in a small benchmark, where TLS still costs over a third more than plain text.

A quiet ranker uses a connection every 10 ms. Samples fall on the first touch of each object and page. For one call with a 24 KB reply, a node with
nothing but `src/net` in it does this:

| | Plain | TLS |
|---|---|---|
| Pages of code and constants (under Valgrind, so with OpenSSL's cipher) | 51 | 139 |
| Allocations | 1 | 11 |
| Bytes copied outside the kernel | 0 | 77,000 |

## Each change by itself

Each variant has 11 nodes and 36 rankers as processes, or 16 rankers with 256 B rows. Three variants run side by side on 21 Zen 5 cores.
Figures are the median change in us a request of 11 calls, over 12 slices of **one run**. TLS began at 1,106 and 2,121; plain text took 743 and 1,395.

| Variant, with its letters | 64 B | 256 B | Kept |
|---|---|---|---|
| No change (Z; I) | +1; -11 | +12; -5 | So under 15 is no finding |
| Prefetching the connection's state in OpenSSL (oxea) | **-53** | not run | No: it reads one build's private layout, which any update may move |
| Buffers on huge pages (H) | **-41** | **-76** | Not yet: it costs 2 MiB a thread, and was not timed in a real client |
| The same in plain text, by the medians | -8 | -42 | |
| The header in spare bytes before the payload, so no copy joins them (b) | **-24** | -21 | Yes |
| Also the last record sent from OpenSSL's buffer (bd) | -20 | -16 | No: it adds nothing to b |
| OpenSSL's allocations from a thread's own lists (m) | -20 | -23 | No: the allocator is the host's |
| OpenSSL reads the socket itself (r) | +13 | +71 | No |
| OpenSSL keeps its buffers (k) | +8 | not run | No |
| libgcrypt 1.10's cipher (G) | +128 | +482 | No |

These are the switches' figures. Finished forms of the prefetch and the huge page are in `944fdcd`, and were not timed.

Sending a 1 MB reply 128 KiB at a time, as it is sealed, cost 142 to 148 us more than about 900, in a noisy run.

An earlier sitting on Zen 3 took turns between variants, was overloaded, and showed 49 us between identical ones. There, Reno cost 300 us more than BBR at 256 B
in plain text, and linking OpenSSL statically saved 25 and 170. Other ciphers were not timed there, though the cipher matters most on that processor.

## Other libraries

Both ends of a call with a 24 KB reply, over memory, in us. Zen 3, where the wide cipher stands aside; the median of three runs.

| | Warm | Cold |
|---|---|---|
| OpenSSL 3.0, in two builds that should not differ | 22.1; 19.8 | 27.2; 25.1 |
| OpenSSL 3.6.5 | 18.4 | 23.2 |
| BoringSSL, Android 13's | 16.5 | 19.9 |
| GnuTLS 3.7.9 | 17.3 | 20.7 |
| s2n 1.7.7 | 18.9 | 26.4 |
| wolfSSL 5.5.4, which Debian builds without AES-NI | 399 | 405 |

The best saves about 6 us a call there. But only OpenSSL takes the wide cipher, which [saves 12](transport.md) where there is AVX-512. So OpenSSL stays.
We found no package of AWS-LC or picotls in Debian 12 or conda-forge.

## Wrong guesses

- We expected copies to matter most. Sending from OpenSSL's buffer was committed on a count of bytes, and removed once it was timed.
- Profiles suggested that prefetching only moved the samples. Timed side by side, it was the largest gain.
- We looked for waste in the plain path and found little. It has one allocation and no copy, and 70% of its samples are the kernel's.

Next: a 256-bit VAES cipher for processors without AVX-512, and fewer calls to a request.
