# Checking the slice and the reservation of every request

**Problem.** Each loop had to remember to yield, and each allocation to be reserved. Testers found five loops and four allocations that had not, and no test could have shown the next one.

## A clock for tests

The check needs the length of each poll, and must give the same result on a loaded machine.

| Option | Why not |
|---|---|
| Wall time or thread CPU time | The same `get` had polls of 62 ms on a run and 1.4 s on a memtable, depending on where a slice ended. The deterministic clock gave 670 ms for both |
| Counting instructions or basic blocks | It needs hardware counters or other compiler flags. Not tried |
| Only the poll count | It shows that a request yields, and not how long its longest poll is |
| Only allocations | The aggregate's inner loop and the automaton of `fuzzy` allocate nothing |
| **Allocations and recorded steps** | Chosen |

The primitives on one row record steps: the tokenizer, the automaton, key extraction, conditions and parsing. So a new loop around them is measured without doing anything.
In production the same steps decide when `yield_after_steps` reads the real clock. In the test, the deterministic clock also ends the slices, so a request yields where it would in production.

I ran the cases once with the thread's CPU time instead, in a debug build. That showed a poll of 300 ms which the deterministic clock put at 33 ms, since key extraction recorded no steps.
After the fixes, the longest polls of that run took 165 ms for a commit that rewrites 30 MB, and 141 ms for two rows of 100,000 objects. One row is still parsed or analyzed without a yield.

## On the earlier code

With only the clock's hooks applied, and so without steps, 3 of the 15 tests passed and 4 failed. The other 8 were stopped after 45 s on a busy machine. Of those, 5 had already printed a violation: a poll of 1.5 s for `$elemMatch`,
520 MiB outside the ledger for a phrase, and 944 MiB for a search on shards, among others. The aggregate was still in its first case. It allocates nothing, so only its steps can show it as a violation.

## Joined futures

My first guess was that a yield in every loop suffices. But the 32 queries of a request, and the 16 operands of each, are futures of one task. All resume in each poll, and each runs one iteration before it reads the clock.

| Attempt | Result |
|---|---|
| A future yields again if another has yielded in this slice | 670 ms. A future that finishes does not yield |
| Only the first future is certain to run | 59 ms. But a later one can starve while it holds a lock that other requests need, such as that of a memtable's text columns |
| **One pseudorandom future is certain to run** | Chosen. A plain rotation can stay in step with that of `FuturesUnordered` |

Yielding within a row has a second cost: each future then holds its parsed row, at up to 100 MB. `ExclusiveSection` lets a request process one large row, or build one dictionary, at a time.
It is a lock of the task, so no other request waits for it.

## What is still open

- Parsing a request and compiling one operand take one poll each, which is linear in the request's size. The slowest of nine requests of 1 to 26 MiB took 0.8 s in all, in a debug build.
- The test allows 16 MiB outside the ledger, and its tenants have at most 10,000 rows. It does not show a cost of a few bytes or nanoseconds for each row of a large tenant.
- It calls the engine, so it does not cover the HTTP server, the encoding of replies, or the node's transport.
