# An export to a file descriptor replaced the redirected file

**Found by** a model tester of the fixes to the clients.

**Symptom.** `lantern export /dev/fd/1 >> all.jsonl` removed the earlier content of the file.

**Cause.** The fix for [symbolic links](stale-or-empty-export.md) resolved the descriptor's link too, and renamed over its target.

**Fix.** Links are resolved one at a time. A path in `/proc` or `/dev/fd` is a stream, which is opened for appending.

**Tests.** `test_export_appends_to_a_file_descriptor` failed before.

**Cost.** None.
