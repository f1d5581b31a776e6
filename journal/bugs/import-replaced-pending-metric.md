# An import replaced the metric of a pending vector field

**Found by** a model tester of the fixes to the clients.

**Symptom.** While a declaration with `dot` was being indexed, `import --vector embedding:2` changed it to `cosine`, and then failed.

**Cause.** The default of an omitted metric came from the active vector fields only.

**Fix.** It comes from the pending ones too.

**Tests.** `test_vector_flag_keeps_the_metric_of_a_pending_field` failed before.

**Cost.** None.
