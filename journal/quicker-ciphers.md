# A quicker cipher, and the passes over a reply

2027-01-10. Nothing in `src` changes. Tools and losers: `experiments/ciphers`.

**The cipher stays intel-ipsec-mb 1.3. Zen 3 could save 100 us a request with its successor, but only through calls that the header does not declare.**
No other way of calling it, and no change to the checksum, gained anything that held up when it was measured again.

## The problem

A request seals and opens about 350 KB. [That costs at least 196 us on Zen 3](sealed-records.md#what-stands-in-the-way), where the library uses 128-bit instructions although the processor has 256-bit ones.
On Zen 5 it is about 100 us in a profile of `kestrel`, and two thirds of those samples are in the library's main loops.

The rule is that the cipher comes through documented calls of the system's libraries. We build and test on Debian 12.

## Libraries

One message on one core, in us, sealed in the pieces that `RecordLayer` gives. *Cold* takes 150 keys in turn, and reads 2 MiB and runs 512 KB of jumps before each message.
These are medians of one run. On another Zen 3 host the cold figures for 3 KB were as little as half of these. The Zen 5 was shared with compilers, so its column is rough.

| Library | From | Zen 3: 26 KB, warm | 26 KB, cold | 3 KB, cold | Zen 5: 26 KB, warm |
|---|---|---|---|---|---|
| **intel-ipsec-mb 1.3** | Debian 12 | 7.0 | 8.4 | 4.1 | 2.3 |
| intel-ipsec-mb 2.0.2, as its manager would choose | Debian unstable; 13 has 2.0 | 6.8 | 8.6 | 4.3 | 2.2 |
| The same, by the names of its 256-bit functions | | **4.1** | 6.1 | 4.2 | 2.9 |
| Intel's IPP Cryptography 2021.12 | Debian 13 | 4.7 | 5.6 | 2.8 | 1.9 |
| Its successor, 2.3 | Debian unstable | 4.5 | 5.2 | 2.5 | 1.9 |
| libgcrypt 1.10 | Debian 12 | 5.9 | 6.9 | 3.0 | 5.1 |
| libgcrypt 1.12 | conda-forge | 5.0 | 7.2 | 4.4 | 2.8 |
| OpenSSL 3.0 | Debian 12 | 7.5 | 9.4 | 5.0 | 5.8 |
| OpenSSL 4.0 | conda-forge | 7.2 | 8.9 | 4.3 | 2.3 |

| Not timed | Why |
|---|---|
| BoringSSL | It has had a 256-bit GCM since 2025, but Debian's is Android 14's, which is older, and conda-forge has none. |
| AWS-LC | Debian unstable's sources, of `aws-lc-sys` 0.42, have only the 512-bit one. |
| The kernel's | It has both. Ours is built without `CONFIG_TLS` and `AF_ALG`, so nothing could be measured or tested. Kernel TLS would also spare a copy on each side, and deserves a trial on a kernel that has it. |
| Nettle, wolfSSL, Botan | Not tried. |

## Each change by itself

Nodes and rankers with nothing but `src/net` between them (`experiments/cold-calls`), side by side. A request is 11 calls and 293 KB, and took 910 to 1,070 us on Zen 3, and 967 on Zen 5.
Figures are the change in us a request. Zen 3 had three sittings, of four, four and six runs, and each cell has a sitting's median. Zen 5's are from one run on a single shared core.
**Within 10 of the first row is no finding** on Zen 3, nor within 20 on Zen 5.

| Variant, with its letters | Zen 3: first | Second | Third | Zen 5 |
|---|---|---|---|---|
| No change | -2 | -3 | -7 | -11 |
| intel-ipsec-mb 2.0.2's 256-bit functions | **-93** (-87 to -106) | **-105** (-95 to -108) | | |
| IPP 2021.12 (p); 2.3 | | -37 (-26 to -51); -43 | | |
| IPP 2021.12, with its state prefetched (pf) | | **-51** (-40 to -62) | | |
| libgcrypt 1.10 (g); 1.12 | -3; -6 | | | |
| The same, prefetched, and only for records over 4 KiB (mvghf) | | | -16; **-30** (-22 to -38) | |
| Join a record of under 4 KiB, and seal it in one call (m; third: mv) | | -16 | -7 | -23 |
| Join every record (c); and pad it to 256 bytes | +14; +16 | | | +3, padded |
| And open in place, then copy (ci) | +35 | | | |
| Hand over only whole blocks, by padding to 16 bytes (n); with m | | -11; -11 | | +14, with m |
| Bound: seal a reply in one call, by writing around the payload (bm); padded to 256 | | | | -7; +15 |
| Prefetch only the part of the key that the 128-bit code reads (mvy) | | | -14 | |
| Compare tags without a call into OpenSSL (mvx) | | | -10 | |
| XXH3 called directly, without a seed (s) | -16 | -6 | | |
| And without its prefetching (u); only that (v) | | -18 | -11; -7 | -11 |
| Bound: no frame checksum (k) | -37 | -38 | | -10 |
| Bound: a copy in place of the cipher (e) | -174 | | | -73 |
| Plain text | -235 | | | -165 |

## Why no quicker library is used

- **intel-ipsec-mb 2.0** gives its 256-bit GCM only to processors that also have GFNI, which Zen 3 lacks. The GCM does not need it: called by their exported names, the functions run there, and agree with the other libraries.
  But the header does not declare them, and [calling such functions is one reason why our first records were withdrawn](transport.md#records-go-back-to-openssl-2027-01-07). The right fix is a change to the library's choice.
- **IPP** chooses its 256-bit code on Zen 3 through documented calls, and would save about 3% of a `kestrel` request there. Neither it nor the other is in Debian 12 or its backports, nor did we find them in conda-forge.
  We would have to ship a copy beyond the system's updates, or keep a third cipher that CI cannot run. **Take it up when the build moves to Debian 13.** `switches.patch` has the 20 lines.
- **libgcrypt** is on every Debian, but only the newer one gains, and less than IPP.

## The passes over a reply

| Where | Pass | Needed for |
|---|---|---|
| Node | The gather reads each row, checks its CRC and writes the reply | The rows, and damage in memory |
| | XXH3 reads it | The frame's checksum |
| | The cipher reads it, and writes the sealed block | TLS |
| | `send` copies that | |
| Ranker | `recv` copies it into the thread's warm block | |
| | The cipher reads that, and writes the frame | TLS |
| | XXH3 reads the frame | The frame's checksum |
| | Rows are copied to their places in the answer | The caller's order |

None can go. Under TLS the checksum covers what the tag cannot: the plain text, from the end of the gather to just before the last copy, and so a wrong key stream, or good bytes put in the wrong place.
A record that has only partly arrived is copied twice more, which is at most 16 KB a read.

In the Zen 5's profile, the ranker opens at about half the warm loop's speed, probably since each of its eleven frames is cold. Placing each reply's rows on arrival would reuse one warm block.
But a caller's memory is written only once the answer is whole, so that no late reply or other version can touch it, and that stays.

XXH3 takes 0.3 to 0.4 us for 26 KB in a warm loop on Zen 5. A loop of our own, which swaps lanes once a block and not once a stripe, took 0.22 to 0.36. That is 2 us a request, so the library's stays.

## Wrong guesses

- **That the best two of a dozen small variants were real.** I committed m and v on the second sitting's -16 and -18. The third, which timed them together, showed nothing, and I took them out.
  On Zen 5, the ranker's sealing was 1.1 to 1.2% of the samples with m and without, in three profiles each.
- **That the loop would predict the fleet.** Cold, on Zen 5, joining a 26 KB reply and padding it to 256 bytes took 3.6 us for 6.2, and libgcrypt 1.12 beat our library by 14 to 29% on Zen 3. Between real processes neither gained as it stood.
  Probably many processes keep a shared library's code warmer than the loop did, while a handle on the heap is colder.
- **The first cold loop ran the variants in a fixed order,** so the first of each library trained the branch predictor for the rest.
