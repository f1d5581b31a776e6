# Import stored an edge's list as text if a vector field had its name

**Found** by a model tester of the clients. Parquet gave base64, and CSV the text of the cell.

**Cause.** Both readers applied the schema before the record was known to be an edge.

**Fix.** Parquet encodes a vector directly only for a row. An edge's CSV cell is parsed as a list.

**Test.** `test_list_of_an_edge_with_the_name_of_a_vector_field_stays_a_list` failed before the fix.

**Cost.** None.
