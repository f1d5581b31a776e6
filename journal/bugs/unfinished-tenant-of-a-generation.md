# `verify` passed a generation that lacked a tenant

**Found by** a model tester of the backup fixes. A generation was stored while a tenant's first copy was unfinished. Once a later run had copied it,
`verify` exited 0, but `restore --at` failed for that tenant.

**Cause.** `verify` treated a generation's entry without a manifest like an absent entry.

**Fix.** It prints `UNFINISHED` with the times of those generations, and counts the tenant as unchecked.

**Cost.** `verify` exits 1 until those generations have expired.

**Test.** `verify_reports_an_unfinished_tenant_of_a_generation` failed before the fix.
