# The baseline

The first version that did the whole job end to end is `48993d4970ee4bfa9055d256bafaef1cc91739ac`, tagged `baseline`.
Its default is the dedicated layout: one stream for each tenant epoch. Later versions are measured against it:

```sh
lantern bench peak --executable BASELINE/target/release/lantern --duration 20 --warm-up 5 --skip-audit --rate RATE
```

Fifteen nodes, 3,000 tenants, `standard` profile, all on one 32-vCPU AMD EPYC virtual machine. Queries run at a tenth
of the commit rate. Each row is one 20 s run; latencies are p50 / p99 / p99.9 in ms. No reply broke a promise.

| Offered commits/s | Goodput | Commit | Query | PUT/s | $ a million | Commits a CPU-second |
|---|---|---|---|---|---|---|
| 2,500 | 2,496 | 56 / 147 / 195 | 5.4 / 163 / 469 | 2,258 | 4.54 | 777 |
| 3,500 | 3,491 | 56 / 149 / 231 | 4.5 / 190 / 541 | 3,010 | 4.34 | 945 |
| **4,000** | 4,010 | 57 / 148 / 257 | 5.0 / 147 / 500 | 3,369 | 4.22 | 891 |
| 5,000 | 4,928 | 121 / 979 / 2,949 | 4.6 / 947 / 2,839 | 6,090 | 6.20 | 874 |
| 25,000 (`peak`) | 5,108 | infinite | infinite | 7,692 | 8.03 | 241 |

**The highest rate that it sustains is about 4,000 commits/s.** Nearly every commit is its own PUT, so the bucket's
3,500 writes/s is the limit; above it, throttled retries nearly double the requests. No rate meets a p99 of 140 ms.

At the full `peak`, about 80% of commits or more did not finish within the 8 to 10 s timeout. Three more runs gave a
goodput of 2,343, 4,439 and 5,025. All four are void by the 10 ms rule, since the overload also delayed the generator.

## Version 0.1 against the baseline

`7cab01b` ran twice, and `60b1f6b` and the baseline alternately on another day, with one generator. The host's speed
varies by about 20% from hour to hour, so CPU figures compare only between alternating runs. A run is **void** if the
generator's p99 lag exceeds 10 ms.

| Version | Run | Goodput | Commit | Query | $ a million | Commits a CPU-second | Lag p99 |
|---|---|---|---|---|---|---|---|
| `7cab01b`, 120 s | 1 | 25,025 | **70 / 116 / 142** | 3.1 / 15.1 / 39 | 0.209 | 1,821 | 3.4 |
| | 2 | 24,982 | 70 / 115 / 138 | 3.7 / 16.4 / 35 | 0.210 | 1,743 | 4.7 |
| `60b1f6b`, 120 s | 1, void | 24,976 | 84 / 202 / 311 | 12.7 / 934 / 9,601 | 0.212 | 1,749 | 54 |
| | 2 | 25,001 | 72 / 118 / 141 | 5.2 / 23 / 44 | 0.212 | 1,824 | 6.9 |
| | 3, void | 24,993 | 73 / 121 / 143 | 5.4 / 31 / 72 | 0.210 | 1,777 | 10.8 |
| `baseline`, 20 s | 1 to 3, void | 2,343; 4,439; 5,025 | most fail | most fail | | 131 to 237 | 50 to 189 |

Each 120 s run checked 3.26 million commits and ended with a clean audit from empty caches. The baseline
sustains 4,000 commits/s, at 57 / 148 / 257 ms and $4.22 a million.
