# A failed restore of another state ended the hold

**Found by** the model that fixed the other bugs of holds, by reading. After step 1 and the purge of `lab`, `--tenant other --as lab` failed, and the next backup erased the held copy.

**Cause.** Each new entry replaced the holds and entries of its name, although one with `--as` or `--at` does not guard that name's copy.

**Fix.** Only an entry that guards the copy replaces them. Otherwise the earlier entry stays until a restore of the name has succeeded, and the hold until a replacement has, or until it expires.

**Test.** `failed_restore_of_another_tenant_into_the_name_keeps_its_copy` failed before the fix.

**An open regression.** A model tester of the fix showed that the hold also outlives a successful restore of another state, and then delays an erasure by up to 24 hours.
The old bug lost the copy, so the fix stays. Expected failure: `restore_of_another_tenant_into_the_name_ends_its_hold`.

One attempt let each successful restore end the holds of the name that it wrote. That test then passed, and `hold_outlasts_the_restore_of_another_tenant_into_its_name` lost its only copy:
an operator who has restored the wrong tenant purges it and repeats step 3, and sends the same requests until then. The attempt was undone.
A killed step 1 also keeps its hold after a replacement with `--at`. Its stored hold is that of a step 1 that is still verifying, and will then advise a purge.
