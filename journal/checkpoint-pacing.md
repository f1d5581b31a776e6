# Spreading the checkpoints of the tail bound

Every tenant with a batch in the oldest slot of a shared stream must checkpoint before the tail passes
its bound. After a start or a takeover all 200 tenants are equally old. "Checkpoint whoever passes 90%
of the bound" then starts 200 checkpoints in the same tick, and again in every round, because they
finish together too.

Random thresholds between 50% and 90% would spread them, but a tenant would then checkpoint at 70% on
average: 29% more PUTs for good, to fix a problem that exists once. (Arithmetic; not built.)

The node instead schedules backwards from the deadlines. It assumes that all tenants can be started at
an even rate over 70% of the bound, and starts the oldest ones early only as far as later ones would
otherwise miss 90%. The rule needs no state and no estimate of the write rate. Once the tenants are
spread out, it starts nobody early.

In the unit test's model (200 tenants that start together, 240 ticks for each bound, 10 rounds), no tick
starts more than 2 checkpoints, and the total is under 2,400 against 2,222 for exact deadlines.
