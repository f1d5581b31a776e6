# The rerun of an import applied its commits twice after a schema change

**Found by** a model tester of the clients.

**Symptom.** After an import was killed, one imported row was deleted, another's `groups` restricted, and an unrelated text field declared. The same
command then brought the row back and undid the restriction, with status 0.

**Cause.** The tenant's schema was hashed into the name of the state file, so the second run did not find it. The name had no database in it either: an
import of the same file into a second database took over the first one's state, and removed it.

**Fix.** Each import has its own file, in a directory for the tenant name, and the schema is its content. If the schemas differ, the input is encoded under
both. Equal bytes give equal batches, and the import resumes; otherwise it fails and names `--restart`. A state belongs to a tenant if that has one of
its commits. URLs cannot tell, since a rerun may use other nodes. A lock on the file tells a running import from an interrupted one.

**Tests.** `test_unrelated_schema_and_settings_changes_repeat_no_commit`, `test_import_is_not_resumed_if_a_schema_change_alters_its_batches`,
`test_import_into_another_database_leaves_the_interrupted_one_resumable` and `test_second_process_with_the_same_files_is_refused`. All failed before.

**Cost.** A resumption after a schema change parses the input two more times, on one core. The state files of earlier builds are not read.
