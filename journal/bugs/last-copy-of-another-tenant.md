# "Its last copy" named a generation with another tenant

**Found by** a model tester who had not written the code, as a lead. An operator who followed the advice would have restored another tenant of that name.

**Cause.** The advice took the newest generation in which the name was live, also if that followed `--at` or had another incarnation than the tombstone.

**Fix.** It looks only before the selected state. It calls another incarnation possibly another tenant, and still names it, since an undelete or a replacement also changes the incarnation.

**Test.** `refusal_calls_no_other_tenant_of_the_name_the_last_copy`.
