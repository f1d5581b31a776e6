# Retries, the block cache and the S3 simulator

## Retries and hedges

`object_store` resends a conditional PUT after a 5xx and then reports our own write as a conflict, so its
retries are off and `Bucket` has the only policy.

| Option for a stuck request | Why not, or why |
|---|---|
| One timeout, then a retry | A whole-object GET has no known size. A short timeout never finishes a large one, and a long one keeps an operation stuck after a partition has healed |
| A timeout that doubles | After a 20 s partition the attempt in flight has more than 10 s left |
| **One attempt with a long timeout, and one hedge at a time with a short one** | Chosen. A large read finishes in the first, and an operation resumes within 3 s of a healed partition in all 20 seeds of its test |

Only the last was built. A hedge starts only while an attempt is unanswered, never after a 503, so
throttling does not double the load. Low priorities wait in proportion to the recent share of 503s while
they hold their permit. In the test, 24 background and 4 log writers would send 560 PUT/s to a limit of
200, so 64% would fail; with the back-off the log writers see under 25%.

Mistakes:

- A partly applied bulk delete counted as a failure, with growing backoff. 2,500 keys then took over 30 s.
  Progress now continues at once.
- A 404 anywhere in an error's chain of causes counted as a missing key, also that of a credential
  endpoint or a proxy. A trim that looks absent defeats the verification of a seal. An independent review
  found it. A GET now needs `NoSuchKey` from the store; HEAD has no body, so it cannot tell.

## Credentials and error codes

Read against `object_store` 0.14.3. It refreshes a temporary credential in its last five minutes, inside the
request and under a write lock. One failed refresh fails the request, and a hanging one blocks all of them,
although the old credential is valid. A test with a loopback credential endpoint showed the first.

| Option | Verdict |
|---|---|
| Fall back to the old credential when the refresh fails | Every request would still call a failing endpoint, or wait behind a hanging one |
| Our own providers for the four sources | They would know the expiry, but repeat four protocols |
| **Cache the library's answer, and ask again in the background every 5 s** | Chosen. The library hides the expiry, so an answer is used for 290 s: it caches only those with 300 s left |

Only the last was built. Its errors have no `source`, which replaced two guards against mistaking the
endpoint's 404 for a missing key. The same reading corrected four classifications:

| Response | Was | Is |
|---|---|---|
| 301 without `Location` (wrong region); the library drops its status | Retried for 30 s | Rejected at once |
| 501 (no conditional writes or checksums) | Retried for 30 s | Rejected at once |
| 400 `ThrottlingException` (the KMS quota) | Rejected | Throttled |
| 200 with a `SlowDown` document, for a bulk delete | Retried without slowing down | Throttled |

None of these was observed on real S3. Paging, the limit of 1,000 keys and partial bulk deletes agreed with
the library. A HEAD still cannot tell a proxy's 404, but no node sends one.

## Cache

One sparse file for each object, in pages of 64 KiB, and evicted whole. An object is at most 64 MiB and is
deleted as a unit, so this needs no index on disk and no compaction. A general hybrid cache was not
tried: its own threads and clock would not run in the simulation. `mmap` was ruled out because a full or
damaged disk would raise SIGBUS. A read first tries `preadv2` with `RWF_NOWAIT` on the calling thread, and
goes to the blocking pool only if the page cache misses.

The same review copied one tenant's cache file over another's between two runs of a node, and got the
wrong row: a block's CRC says nothing about its object. A complete file now ends with the object's id,
which is checked at start. A swap while the node runs is still not noticed.

## Simulator

The semantics are written once, in `lantern_bucket::simulated`, and both the in-memory bucket and the HTTP
server use them. Deadlines are absolute, so receiving and storing a body is part of the simulated latency.

- ETags are XXH3, because MD5 at about 2 µs a KB would take more than a core at 600 MB/s.
- At 600 MB/s, 75% of the samples were the kernel zeroing new pages. The server kept the received chunks, so
  each socket read needed a new buffer; it now copies them into one. The gain could not be separated from
  the noise of the shared machine.
- For sharding, a gateway on each client machine forwards requests unchanged. A central proxy would carry
  every byte twice, and redirects would make the database aware of shards. Sending a listing to all shards
  would multiply its 503 rate and its cost, so only one of them counts it and injects faults.
