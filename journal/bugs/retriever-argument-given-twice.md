# `as_retriever` failed for an argument that was also in `search_kwargs`

**Found** by a model tester of the clients. `as_retriever(k=2, search_kwargs={"k": 3})` raised `TypeError`, but ran with `4e462dd`.

**Cause.** Since a retriever's other arguments go to each search, the two were merged in a way that rejects a common key.

**Fix.** `search_kwargs` wins, as it did. Two filters stay an error, since dropping either could expose documents. So does an unknown argument such as `top_k`, which may be a misspelled `filter`; the changelog has that upgrade step.

**Test.** `test_search_kwargs_override_an_argument_of_a_retriever_other_than_its_filter` failed before the fix.

**Cost.** None.
