# A wrong clock on the backup's host made `--at` select another generation

**Found by** a model tester of the operator's tools. That host was 10 minutes behind. `restore --at` a time before a bad deletion exited 0 with the state after it. A fast clock gave an older state.

**Cause.** Generations were dated, and they and holds expired, by that host's clock alone.

**Fix.** The tools follow the [nodes' rule](../docs/history.md#wrong-clocks) with the store's `Date`: timestamps take the later clock, and expiry the earlier one. `versions.json` keeps the difference, and a time within it is refused.
A generation's exact time always selects it. Failing the run was rejected, since a wrong clock would then stop all backups. The object's modification time was rejected, since a copy of the backup changes it.

**Limit.** Generations of earlier builds keep their times.

**Cost.** One GET for a restore with `--at`. Two GETs and a PUT for a run whose clocks differ.

**Tests.** `backups/host_clocks.rs`. The tester's script failed before the fix.
