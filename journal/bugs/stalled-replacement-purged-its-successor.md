# A stalled or superseding `restore --replace` purged later commits

**Found** by a model tester who had not written the code. The kill sweeps had covered a process that ends, and not one that continues after its rerun.

| Symptom | Cause |
|---|---|
| After an interrupted command, a second one purged any tenant that was restored later | It took every tenant at `old_position` or above for the first command's copy |
| A process that stalled after it had read the applied replacements replaced the tenant a second time | "No entry" is the state both before and after another run, so the compare-and-swap could not see that run |
| A superseded process left its staging tenant for good, and advised a purge of the correctly replaced one | Nothing fenced its first step, and it never noticed that it was superseded |

**Fix.** One rule covers all three: each change is conditional on a version, and the process checks that the entry is its own after it has read that version. Step 4 rewrites the tombstone of each superseded staging name,
the entry names the one incarnation that a superseded command can create, and the applied replacements are read again after the entry is written.

**Test.** `stalled_replacement_changes_nothing_after_its_rerun` stalls the command after each of its requests, with and without an interrupted predecessor. It failed before the fix.

**Cost.** A replacement makes three more reads. If the step 3 of a command of 0.4.0 takes effect after a newer command has superseded it, the newer one refuses to purge that tenant.
