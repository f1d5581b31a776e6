# An export replaced a dangling symbolic link

**Found by** a model tester of the fixes to the clients.

**Symptom.** The link became a regular file, and its target was not created.

**Cause.** `Path::exists` follows links, so the link counted as a missing file.

**Fix.** Links are resolved whether or not their target exists. A cycle is an error.

**Tests.** `test_export_creates_the_target_of_a_dangling_link` and `test_export_refuses_a_cycle_of_links` failed before.

**Cost.** None.
