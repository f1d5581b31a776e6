# What moving bytes costs, and why packs stay at 24 slots

## The profile

The shares of a node's CPU time, kernel time included, in a two-node part of the eight-node model and in `customer` at full size:

| | Model | Full size |
|---|---|---|
| Writes to the disk cache | 3.5% | 1.6% |
| The S3 client: signing, CRC-64, `reqwest` | 2.8% | 1.7% |
| Its connections, mostly `writev` | 2.6% | 1.7% |
| The log's queue and sections | 1.8% | 1.2% |
| Packs | 1.4% | 0.9% |
| Comparing the cache with the roles, and listing its keys | 0.3% | 1.5% |

The goal was to halve the sum, **and it was missed**. No byte is copied needlessly: a record is copied once into its section, which three segments share, once or twice into packs, and then by the kernel.
CRC-64 of all uploads takes 0.2 to 0.6%. The rest of the S3 client is about 300 µs for each request in `object_store` and `reqwest`; a client of our own could save 1 to 1.5% of the node's time, which did not justify our own signing.

## The disk cache

Three quarters of a write was the kernel zeroing new pages, seven times as long as the copy. Linux gives a large write folios of 2 MiB, and a virtual machine returns free blocks of that size to its host.
CPU time of writing 40 files of 16 MiB on ext4, six alternating runs:

| Size of a call | µs a MB |
|---|---|
| 16 MiB | 556, 1,889, 1,573, 571, 1,802, 1,392 |
| 1 MiB | 506 to 594 |
| **256 KiB** | 495 to 572 |
| 32 KiB | 611 to 695 |
| 16 MiB with `O_DIRECT` | 91 to 104 |

`O_DIRECT` was not used, since queries and the next merge would read those bytes from the device. On a machine that keeps its free memory, the pieces gain nothing.

## Warming

Every finished download started another comparison of the whole cache. Downloads that only follow new runs now wait for the next periodic one. A complete extent takes one lookup instead of one for each 4 MiB, and
the list of cached keys clones a key once for each shard instead of once for each block. The gain of these changes was not measured.

## Fewer packs

A pack every 24 slots takes 2.3 PUTs a second, or 1.1 ms of the commit p99, and each repeats the index of the whole tail. The commit "Store a pack every 48 slots" has the variant that was built, and the next one removes it.
GETs of 14 successors for a tail of 4,800 segments, whose limit is 1,500:

| Slots | Indexes and pack headers | Ranges | Segments | All |
|---|---|---|---|---|
| **24** | 58 | 237 | 183 | 1,358 |
| 48 | 112 | 167 | 383 | 1,542, and 1,467 with a shorter search for the index |
| 96 | 226 | 189 | 722 | 2,015 |
| 48, in a stream without repeats | | | | 1,767 |

I expected one read for three unpacked sections. It is one for two, because a segment omits a section that is already stored.

48 slots passed that test only with a second interval for streams without repeats. A congested link has few, large segments, so it would have needed a third rule: one takeover in
`congested_link_fails_no_commit_with_any_seed` took 12.3 s. That was too much for 0.6 ms.

| Fewer bytes in packs | Saves, in multiples of the data (arithmetic) | Verdict |
|---|---|---|
| Copy each record once, after about 3.5 s, and never merge | 0.5 | Not built. Eight successors would make about 650 reads instead of 350 |
| Merge only what is older than 40 s | 0.1 | Not built. Three tenths of the bytes are still uncovered then |
| **Omit a tenant that has half of each section, from 64 KiB on** | 0.1 at the peak, and 1 on a node with one such tenant | Chosen. Its successor reads at most about three times its bytes |

The third copy of a section costs 0.8 times the data and gains 9 ms, so it stays. The log with its packs therefore uploads about 4 times the data, and a total of 5 excludes the latency goal.
