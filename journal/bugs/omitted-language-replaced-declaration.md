# An omitted language replaced the declared one

**Found by** a model tester of the clients.

**Symptom.** After `import --text text`, or LangChain's constructor without `language`, a German field was indexed again as English, and `Haus` no longer matched `Häuser`.

**Cause.** Both sent the default `english`, and a new language is a valid change of a declaration.

**Fix.** An omitted language is that of the pending declaration, or else of the active one. The active one alone would cancel a change that is still being indexed. An omitted
metric, which gave `schema_conflict`, is the declared one too.

**Tests.** `an_omitted_language_or_metric_is_the_declared_one` and `test_omitted_language_and_metric_are_the_declared_ones`, which failed before.

**Cost.** Unless both arguments are passed, LangChain's constructor makes one more request, which needs the `read` scope.
