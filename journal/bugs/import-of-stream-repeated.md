# The rerun of an import from standard input applied its commits twice

**Found by** a model tester of the clients.

**Symptom.** An import of `-` stopped at an expired token. The same command then brought back a row that had been deleted meanwhile.

**Cause.** An input was identified by its path, size and modification time, so a stream had no identity and was never resumed.

**Fix.** A stream, which is copied to a temporary file anyway, is identified by the hash of its content.

**Test.** `test_import_of_the_same_standard_input_is_resumed`, which failed before.

**Cost.** One more pass over the temporary file.
