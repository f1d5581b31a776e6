# A refused restore advised the purge although the copy was damaged

**Found by** a model tester of the operator's tools. The backup had lost a run. Step 1 advised the purge, step 3 failed, and neither side had the tenant.

**Cause.** The refusal read no object of the copy.

**Fix.** After it has stored its hold, it verifies each object with the code that copies them. If one fails, it says not to delete the tenant.

**Cost.** A replacement downloads the copy twice.

**Test.** `refusal_advises_no_purge_if_the_copy_is_damaged`. The tester's script showed the bug before the fix.
