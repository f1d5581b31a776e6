# LangChain replaced the metric of a pending vector field

**Found** by a model tester of the clients' fixes. A store constructed without `metric` turned a pending `dot` declaration into `cosine`.

**Cause.** `_read_declarations` read only the pending declaration of the text field.

**Fix.** It reads that of the vector field too.

**Test.** `test_omitted_metric_is_that_of_a_pending_declaration` failed before the fix.

**Cost.** No requests.
