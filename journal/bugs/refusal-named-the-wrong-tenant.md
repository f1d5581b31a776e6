# A refused `restore --as` advised the purge of the live tenant

**Found by** a model tester of the operator's tools, who ran `restore --tenant lab --as lab-yesterday` twice. The refusal said "lab: the target has this tenant … delete it with purge=true".

**Cause.** Results are reported under the name in the backup, and the message said "this tenant".

**Fix.** It names the tenant in the target, and advises another `--as` first. The message for a tenant that is created meanwhile names it too.

**Cost.** None.

**Test.** `refusal_of_a_new_name_names_that_tenant`. The tester's script showed the bug before the fix.
