# A stale or an empty export went unnoticed

**Found by** a model tester of the clients.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| An export to a symbolic link left its target stale | The rename replaced the link | The path is resolved first | `an_export_replaces_the_target_of_a_symbolic_link` |
| An export that was truncated to 0 bytes was imported with status 0 | Only a file with the header counted as an export | An input of only empty files is an error | `an_export_that_is_truncated_to_0_bytes_is_refused` |

An export also omits a declaration that is still being indexed. That is not in the schema of its position, and rows may still violate it, so an import with it could
reject them. The export now names such a field in a warning, which has no test.

**Cost.** A script that imports a file that may be empty must check for that.
