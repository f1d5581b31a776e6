# The recipe for a bad deploy repeated a filter before indexing had ended

**Found** by a model tester of the clients' fixes. After a good change of language, a revocation by `$match` matched no row when repeated: 500 rows were readable again, and no failure was returned.

**Cause.** The feed's `put_schema` is the activation, but repeating it only starts the indexing.

**Fix.** The recipe waits until each declared field is active, and returns a failure if the field has invalid rows.

**Test.** `test_recipe_for_a_bad_deploy_waits_for_indexing` failed before the fix.

**Cost.** The recovery waits for the indexing.
