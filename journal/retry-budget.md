# A retry budget that delays calls instead of failing them

**Problem.** After `overloaded`, each SDK waited for `Retry-After` and tried its next URL, until its timeout: about 20 attempts for one call. Every URL forwards to the same owner, so that
added forwards and gained nothing. In a profile of an overloaded node, 330,000 requests had caused 677,000 refusals and 319,000 forwards, and the I/O threads had 70 to 77% of the core while
the checkpoints that would have ended the overload had 4 to 6%. Those figures are of the load generator, which makes only 6 attempts.

The requirements conflict. A client must add little load when most calls are refused, but it must not fail a commit for which a node has capacity before the call's deadline.

| Option | Attempts for each call if all are refused | Verdict |
|---|---|---|
| Only a longer backoff, up to 8 s | About 6, by arithmetic | Still six times the load, and a call can sleep through its last 8 s |
| A budget that fails a call without a token, as in gRPC, Finagle and botocore | About 1.1 | Not built. An overload of 10 s would fail nearly every commit in it, although each has 30 s |
| A budget that delays, with one free attempt just before each deadline | About 2 | Not built. It doubles the load, and only finds capacity that returns one or two seconds later |
| **A budget that delays** | **1.07** | Chosen |

A retry after `overloaded` needs a token. There are at most ten; one arrives each second and two with each success. The first source keeps probing. The second makes the rate of retries double with each round trip while they
succeed, and holds it at twice the node's capacity when they do not. Waiting calls poll the bucket every 0.25 to 0.5 s, which needs no queue and no wake-up, so Python's blocking and asyncio clients share the code.

Each tenant has a budget for reads and one for writes, because the gates refuse by tenant and class. With one budget for the client, the successes of healthy tenants would pay for the retries of the overloaded one.
Other errors need no token, so a takeover costs what it did.

## Measurements

A mock server had a capacity with a burst of 1 s, and answered a success after 70 ms. One client offered 40 commits a second for 20 s, each with the default timeout of 30 s. Each cell is one run,
and has the attempts for each call and then the failed calls, out of 800. Seven such clients shared two cores of a busy machine, which slowed the old TypeScript client's retries.

| The server | Python, old | New | TypeScript, old | New | Rust, old | New |
|---|---|---|---|---|---|---|
| Refuses everything; one call in all | 21.0; 1 | 9.0; 1 | 15.0; 1 | 10.0; 1 | 22.0; 1 | 9.0; 1 |
| Refuses everything | 20.6; 800 | 1.1; 800 | 14.0; 800 | 1.1; 800 | 22.0; 800 | 1.1; 800 |
| Has a tenth of the capacity | 18.4; 601 | 1.6; 602 | 13.1; 641 | 1.5; 606 | 19.5; 603 | 1.5; 605 |
| Has half of the capacity | 8.1; 18 | 2.8; 22 | 7.9; 90 | 2.8; 29 | 8.7; 19 | 2.8; 20 |
| Refuses for 10 s, and then has three times the capacity | 3.4; 0 | 1.7; 0 | 3.4; 0 | 1.6; 0 | 3.8; 0 | 1.7; 0 |
| Refuses for 25 s, and then has ten times the capacity | 11.9; 0 | 2.0; 0 | 6.2; 4 | 2.0; 0 | 13.0; 0 | 2.0; 0 |
| Answers `unavailable` for 10 s, as in a takeover | 3.0; 0 | 3.5; 0 | 3.5; 0 | 3.3; 0 | 3.5; 0 | 3.5; 0 |

Where capacity is the limit, the new clients fail at most four more calls than the old ones, with about a third to a twelfth of the attempts. They drain a backlog a little later: after a refusal
of 10 s, the slowest call took 16.7 s instead of 13.7 in Python, and 15.5 instead of 13.7 in Rust.

**What it gives up.** The first version of the mock had a burst of one request. At a tenth of the capacity, the new Python client then served 218 of 2,000 calls and the old one 402: both tokens of a success were spent
before the server had capacity again. A rate quota has a burst of 1 s, and a node's queues hold more. A single call that is always refused still makes 9 or 10 attempts, so thousands of processes with one call each get only half of the old load.
