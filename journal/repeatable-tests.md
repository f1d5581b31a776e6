# Tests in virtual time repeat exactly

**Problem.** `brownout_of_delayed_writes_starts_no_takeover` passed a dozen times and then failed in CI, on the same commit. It has a seed and runs in virtual time, but the failure could not be replayed.
An [earlier fix](bugs/unseeded-wake-order.md) had seeded only three tests, because Tokio's test attribute has no option for a seed.

## The sources

| Suspect | Finding |
|---|---|
| Tokio's generator, which orders the branches of `select!` and the receivers of a `watch` channel | The cause. Another seed changes the fingerprint of 59 of 1,155 short tests |
| The machine's page cache, and the cache of file descriptors | Found by reading, and never observed. A block enters memory sooner if its read would have blocked. A simulated node now reads as if everything were in the page cache |
| Property tests | They drew new inputs in each run. Their default seed is now 0 |
| The iteration order of hash tables | `foldhash` takes its seed from addresses and the time. Each iteration in the engine sorts its result or does not depend on the order |
| UUIDs, clocks, blocking threads, directory order, free disk space | They already came from the simulated runtime, or were sorted or ignored |

## The options

| Option | Outcome |
|---|---|
| Reseed the generator when a `TestCluster` starts | Tokio has no call for that |
| Interpose `getrandom` in test binaries | No test would change. But Tokio also hashes a global counter, so `cargo test` would still differ with the order of its threads. Not built |
| Point Tokio's attribute at a crate that imitates its `Builder` | It would depend on the macro's expansion. Not built |
| **An attribute of our own** | Chosen. It replaced one line in each of 1,184 tests. It is a development dependency, so the product does not contain it |

The runner also hashes the virtual time of each poll, and prints that fingerprint. So every test can show whether it repeats, and not only the one that asserts it.
The fingerprint does not tell apart two orders of polls within one instant, unless they lead to different times or counts later.

## Results

Each test ran in two processes on a busy machine. All 786 tests of the node, the log and the cache had equal fingerprints, including the brown-out and the loss of 50 of 150 nodes.
So had 1,136 tests of a later commit, which include the engine, the formats and the damage tests, but none that takes over 12 s. The two heaviest tests, which were already seeded, were not compared.
The next failure in CI, a regression on a slow link, was replayed in 0.1 s with the same fingerprint.

One heavy test took 29, 35 and 32 s of CPU time with the runner, and 24, 31 and 33 s without. The hash may therefore cost a tenth.

**The default seed hides rare failures as well as it replays them.** A test that fails for one schedule in fifty now passes until a change of timing selects that schedule, so sweeps remain necessary.

| Sweep of `LANTERN_SCHEDULER_SEED` | Seeds | Failures |
|---|---|---|
| The tests of the node, the log and the cache that take under 12 s | 3 | None |
| About 1,360 such tests of most crates, with other inputs for the property tests | 2 | The regression above with both seeds, and the test below |
| After that regression's fix, the 73 short tests that depend on the seed or start several runtimes | 13 | None |
| The same commit's 48 tests of 12 to 250 s | 1 | None |

`standbys_shorten_the_first_searches_after_a_takeover` is an expected failure, and passed with 1 of 37 seeds. A change of timing can therefore make CI report it, although nothing has been fixed. It is unchanged.
The two heaviest tests were not swept, and so few seeds would miss most failures with a rate of one in fifty.

## A test of the clients that failed by chance

"Only the first commit and the one after a recreation cost a further request" failed in one of six runs of CI, with an unknown outcome. A loop on one core reproduced it once in 400 times: the call took 40 ms, and `age_ms` was 39.
A client may resend a commit to a new incarnation only if that is older than the attempt, since a proxy's copy may otherwise have reached the old one. The answer was right, and the test had raced the reply against a margin of a few milliseconds.

| Option | Outcome |
|---|---|
| Ask again for a better `age_ms` | It narrows the interval, costs a request, and cannot close it. Not built |
| Compare the old incarnation's last position with the client's | It needs no clock, but a new field in the API and three SDKs, and helps only a tenant with one writer. Not built |
| **Fix the attempt's duration on the client's clock** | Chosen, in TypeScript and Python. A second test requires the unknown outcome after a longer attempt. A model tester found the old test wrong and the new one as strict |

The first Python version stopped `time.monotonic` in the whole process, which hung asyncio. It now replaces only the clock of the routing module.
