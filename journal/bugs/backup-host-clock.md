# A wrong clock on the backup's host made `--at` select another generation

**Found by** a model tester of the operator's tools. That host was 10 minutes behind. `restore --at` a time before a bad deletion exited 0 with the state after it. A fast clock gave an older state.

**Cause.** Generations were dated, and they and holds expired, by that host's clock alone.

**Fix.** A run compares its clock with the `Date` of both stores. Expiry takes the earliest clock. `versions.json` keeps the range of their times, and a time within it is refused.
A generation's exact time always selects it. Failing the run was rejected, since a wrong clock would then stop all backups. The object's modification time was rejected, since a copy of the backup changes it.

The first fix dated the generation by the later clock, and asked only the backup's store. A model tester showed that a fast store then made `4e462dd` select an older generation, and that a host
which also runs that store went unnoticed. So the record keeps the host's time. A generation expires by the end of its successor's range, and a held one is selected only up to its start, as that tester also showed it must.

Another model tester found that a slow clock then misdated the state that the first run with `--keep` finds. That time again follows the later clock:
`first_generation_is_not_dated_by_the_slow_clock_of_the_run_before_it`.

**Limit.** `4e462dd`, its generations, and a backup that has lost `versions.json` rely on the host's clock alone.
That build reads one time for each generation, and with two clocks either may be the wrong one. `time_selects_no_later_state_without_the_stored_clock_ranges` is an expected failure.

**Cost.** One GET for a restore with `--at`. Two GETs and a PUT for a run whose clocks differ.

**Tests.** `backups/host_clocks.rs`. The tester's script failed before the fix.
