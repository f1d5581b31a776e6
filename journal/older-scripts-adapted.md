# Two older scripts that stopped in their set-up

| Script | Why it stopped | The adapted copy | Test in CI |
|---|---|---|---|
| Missing segments are taken for the end of a stream | It expected 30 segments for 30 commits, but empty segments now repeat records | It deletes every segment with the chosen rows, 10 of 45 in one run, and passes | `no_run_of_lost_segments_ends_a_stream` |
| An import resumes after a rollback | The import could end before the rollback | It pauses the import during the rollback, and passes | `test_import_is_not_resumed_after_a_removal_of_data`, and the new `test_import_that_a_rollback_has_stopped_is_not_resumed` |

Neither copy, nor the new test, has run on a build that still has these bugs.
