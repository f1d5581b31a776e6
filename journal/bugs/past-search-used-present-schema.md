# A search at a past position used the present schema

**Found by** a model tester of the clients.

**Symptom.** After a text field was dropped, `lantern query --text … --at-position` returned 1 of the 5 rows that it had returned before. After a new declaration it failed.

**Cause.** The command took the text fields, and the default vector field, from the present schema.

**Fix.** It reads the schema of that position. For `--at-time`, a count gives the position first. The console has no search at a past position.

**Test.** `test_search_uses_the_schema_of_its_position`, which failed before.

**Cost.** One more query for a search with `--at-time`.
