# One tenant's backlog refused its neighbours

**Found by** a model tester of limits, on real processes with `--memory-limit 1GiB`. After one commit of 30 MB to a tenant with a missing run, 20 of 20 commits of a neighbour got 429, and with
other rows so did the tenant's deletion. Four ordinary imports got 16 to 73 requests of a quiet tenant refused.

**Causes.**

- Admission tested `held / 2 < free` against a sample up to 100 ms old, and ignored the commit's own size. Commits overshot, `free` became 0, and even a tenant that held nothing failed the test.
- Every space counted as a term, so indented source code was charged many times its size.
- Memtables could fill the whole ledger, which then had no 8 KiB for any request.

**Fix.** `MemtableBudget` reserves a record's estimate before the append, and applies the same rule to the state after it. A record that could never pass gets `limit_exceeded`. Each tenant is guaranteed an equal part of a further 4% of the
memory limit, at most 1 MiB, and checkpoints at half of its present share. A refused record has the largest healthy memtables checkpointed; otherwise idle ones could keep it out for five minutes. Terms are counted by words.
Confirmed data counts with at most 7/8 of the ledger, so small requests pass even after a takeover of an oversized tail. A change of the schema or the settings may exceed the tenant's own bound by one checkpoint's size.

**Tests.** Four in `lantern-node/tests/simulated/admission.rs`, and `backlog_that_refuses_commits_admits_a_field_drop`, failed before the fix. At first the test of damaged tenants passed without it:
its request ids needed a lookup in the missing run, so no commit was accepted. It now asserts the backlog.

**Cost.** The rows and indexes of one commit may take 21% of the memory limit; a larger one used to be accepted. Memtables may reach 40% of the limit instead of a nominal 32%. There is no new request or format.

Later fixes cover [several damaged tenants](bugs/damaged-tenants-hold-memtables.md) and [the replay of many tails](bugs/survivor-exceeds-its-memory.md).
