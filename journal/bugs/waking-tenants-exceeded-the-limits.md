# Waking tenants and missing names took a node far beyond its limits

**Found by** two model testers who had not written the code. One commit or query for each idle tenant opened 15,000 to 51,000 against a limit of 2,000, took 1.9 times the memory limit, and failed 80% of a
neighbour's requests. Commits to 80,000 missing names took 1,767 MiB under a limit of 1 GiB, and blocked creations for 44 s after the client had stopped.

**Cause.** Each name started a detached task that nothing admitted, charged or cancelled. The limit only shortened the idle time.

**Fix.** [Three bounded queues](../opening-admission.md), which a takeover bypasses. Openings are recorded in the ledger, and leave their queue with their last request.

**Tests.** `tenants/openings.rs`. On the old code, 2,600 tenants were open, no lookup was refused, and a node at its memory limit opened further tenants. The test of tenants in continuous use passes
on both, and guards against a fixed limit. The script with missing names now peaks at 142 MiB.

**Cost.** A node sustains about 600 wakes or creations a second, by arithmetic. Further ones wait, or get `overloaded` with the new gate `openings`. Early releases start at 1,750 tenants.
