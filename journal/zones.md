# Zones

## The problem

The planner knew nothing of failure domains. In its model of 3,000 tenants on 15 nodes in three zones, over 500 tenants had their standby or
second reader in the owner's zone, so the loss of a zone left them cold.

## Decisions

**The zone is in the member list,** and not in probes, because a node must know the zone of a member that it has never reached. Version 4
cannot store it. Each member therefore adds its own zone whenever the list lacks it, which costs one write for each node after an upgrade.

**Zones rank before prices.** A price for the owner's zone would be outweighed by the price of a full cache, which rises with the size of
the index, so the largest tenants would lose the protection first. With a strict order, the model has no conflict with two or three zones,
and one zone gives exactly the plan of none. The cost is that a small zone beside a single large one gets all of that one's standbys.

**The download budget ranks before zones,** so introducing zones moves standbys at the usual pace.

**Only the first two readers avoid a zone.** Further readers exist for CPU time, and should use all nodes.

**A move avoids the standby's zone,** unless it goes to the standby itself or the owner is overloaded. Otherwise it would cost a second download.

**The capacity warning is not a verdict.** A cluster that could not lose a zone still serves every request, so `warnings` is a separate list.
It uses the planner's measure of CPU time and its limit of 80%. It ignores caches, although those also overflow after the loss of a zone.

**Random schedules are unchanged.** `--fault random` does not draw `kill-zone`, and the simulation's random seeds have no zones, because a
new draw would change every recorded seed. The simulation has the scenario `zone_loses_power`.

## Measurement

One functional run of `lantern bench peak --nodes 6 --zones 3 --fault kill-zone --tenants 30 --rate 150`, with a debug build on four cores,
failed no request and had a clean audit. The worst tenant committed again after 1.5 s. We have not compared it with a run without zones, or
run it with full caches, where zones should matter most.

## Test changes

None.
