# The loss of the newest manifest dropped the held copy

**Found by** a model tester of the operator's tools. After that loss, no restore could read the intact held copy, and the next run deleted it.

**Cause.** A run read the holds only if it replaced a manifest, and a restore decoded the newest manifest before it looked at `--position`.

**Fix.** A run reads the holds before every deletion. `--position` needs only the held manifest, and the error without it names that position.

**Test.** `held_copy_does_not_need_the_newest_manifest` failed before the fix.
