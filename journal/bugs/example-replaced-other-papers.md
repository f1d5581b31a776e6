# The example replaced other papers

**Found** by a model tester of the clients. Its README's second command replaced four pages of the manual by journal entries of the same name. The papers `2024-03-04` and `2024-03-04T00` deleted each other's chunks. A string in `authors` became one author for each letter.

**Cause.** A paper's id is its file name. Chunks were selected by a field, and filters compare timestamps as instants.

**Fix.** The README ingests journal entries with names of their own. Chunks are selected by their edges. `authors` and `cites` must be lists.

**Test.** `test_commands_of_the_readme`, `test_papers_whose_ids_spell_one_timestamp_keep_their_chunks` and `test_authors_must_be_a_list` failed before the fix.

**Cost.** A replacement reads edges in place of an index.
