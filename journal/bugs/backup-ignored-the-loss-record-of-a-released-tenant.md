# `backup` and `verify` ignored the loss record of a released tenant

**Found by** a model tester who had not written the code. A tenant was released between its recovery and the [late evidence](paused-peers-gave-no-evidence.md) of lost segments. Queries got `corruption`, but a full `verify` exited 0.
So did `backup`, which replaced the copy that had the lost row by one without it.

**Cause.** The check was part of reading a tenant's log, and both tools skip the log of a released tenant. So does the usage request, which had the same mistake.

**Fix.** `backup` checks the record whenever it reads a live tenant's manifest. The first pass of `verify` leaves a marked manifest to the full check, and the usage request leaves it to an owner.

**Test.** `backup_and_verify_report_the_loss_record_of_a_released_tenant`.

**Cost.** None for a manifest without the mark. A backup that runs before the evidence arrives still copies the shorter tenant, and only an earlier generation then has the row.
