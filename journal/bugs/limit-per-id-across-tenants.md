# `limit_per` on `$id` was ignored across tenants

**Found by** a model tester who had not written the code. An id that three tenants had was returned three times under a cap of 1.

**Cause.** The cap was skipped for `$id`, which is unique only within one tenant. The reference model made the same assumption.

**Fix.** A search of several tenants applies the cap, and so does the model.

**Test.** `test_limit_per_id_caps_the_rows_of_several_tenants`.
