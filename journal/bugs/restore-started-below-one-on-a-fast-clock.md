# A second restore repeated the positions of one on a fast clock

**Found by** a model tester who had not written the code. A backup was restored on a host that was 300 s ahead, the bucket was lost again, and the second restore started below positions that clients had seen.

**Cause.** A restore started at the later of the host's and the store's clocks. That is above every earlier position only if no earlier restore was ahead of the true time.

| Option | Result |
|---|---|
| Use only the store's clock | The same bug for a wrong store |
| Record the origin in the backup | A restore only reads the backup, and may have no other access |
| **Use the earlier clock, after waiting for the difference** | Chosen. If either clock is right, the origin is after the true start of the restore, and never ahead of the true time |

A node that creates a tenant in a restored database had the same fault. It now takes the earlier clock too, and the restore's marker as a lower bound, so it need not wait.

**Tests.** `restore_starts_above_the_positions_of_one_on_a_fast_clock` was an expected failure. `new_tenant_of_a_restored_database_is_not_ahead_of_the_clock_on_a_fast_node` is new.

**Cost.** A restore waits for as long as the two clocks differ, if that is over about 2 s, and prints why. Above 15 minutes, at which S3 rejects the host anyway, it refuses.
A database that an earlier release has restored on a fast clock stays ahead until that error has elapsed.
