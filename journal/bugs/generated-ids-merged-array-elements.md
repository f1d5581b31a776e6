# `--generate-ids` merged the equal records of a one-line JSON array

**Found** by a model tester of the clients. `json.dump` wrote 1,000 votes on one line. The import reported 1,000 rows, and stored 2.

**Cause.** An id hashed the line and the content, and all elements had line 1.

**Fix.** The rule for files of one name now also covers arrays: the n-th record with a hash gets that hash plus n. The first keeps its id, so a repeated import
adds exactly the lost rows. Hashing the element's index was rejected, since it changes stored ids, and all of them again after an insertion. Errors now name the element too.

**Test.** `test_equal_elements_of_a_json_array_are_separate_rows`; the tester's script failed before the fix.

**Cost.** With the flag, a JSON array is parsed twice, with a hash in memory for each record.
