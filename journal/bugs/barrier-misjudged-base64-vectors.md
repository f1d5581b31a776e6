# A late commit with a base64 vector passed a deletion's barrier

**Found** by a model that read the code, and reproduced by a model developer on a real node. A commit was refused four times, and its fifth attempt arrived after
`delete(filter={"$not": {"embedding": {"$prefix": "A"}}})`. It stored a row that this filter matches. With the vector as an array, it was refused.

**Cause.** The barrier's check had no schema, and guessed from a value whether its field is a vector. It compared a base64 string as a string, whereas a query sees only that a vector exists.
Under a negation, "matches" became "cannot match".

**Fix.** The check uses the schema under which the commit is evaluated. A barrier that was committed under other declarations refuses the commit, whose renewed ticket then follows it.
Treating every string as a possible vector was rejected: any `$ne` on a top-level string would [starve loads](unrelated-deletions-starved-a-load.md) again.

**Tests.** `barrier_refuses_exactly_the_starved_commits_whose_row_a_query_matches` compares the barrier with a query for 42 filters and three rows.
`barrier_of_other_declarations_refuses_a_starved_commit_once` covers a schema change.

**Cost.** A recorded barrier keeps a reference to its schema. A change of the declarations can cost a starved commit one more upload.
