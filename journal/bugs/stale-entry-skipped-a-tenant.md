# A second replacement skipped a tenant and exited 0

**Found by** a model tester of the operator's tools. A command restored one of two tenants, and one with `--position` the other. When the first command was used again, it called its tenant unchanged.

**Cause.** Only the success of the same command removed its entries.

**Fix.** Entries end once their command has no hold and no entry that guards a copy.

**Cost.** A command that is repeated after its hold has expired refuses its finished tenants instead of skipping them.

**Test.** `command_that_another_has_completed_is_step_1_for_all_its_tenants` failed before the fix.
