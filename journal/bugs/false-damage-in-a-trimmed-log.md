# `verify` reported damage in an intact, running database

A model tester of the operator's tools ran `verify` with reads of 150 ms beside four tenants that checkpointed often. 44 of 468 runs
printed "records after position N are missing". The runbook advises to delete and restore a tenant that is named so.

A miss under a changed manifest counts as damage if the next round misses the same thing. Misses were compared by key, and every gap in a
log has the stream's prefix as its key. So two different gaps, each left by a trim after a newer checkpoint, counted as one.

They are now compared whole, with the position. A trimmed record is covered by the next round's manifest, so the same gap cannot recur in
an intact bucket. `trims_that_overtake_a_slow_check_cause_no_false_report` failed before. Such a tenant now takes further rounds, and is
`UNCHECKED` after five.

## Other causes of a false report

| Finding | Why a running cluster cannot cause it |
|---|---|
| A missing segment | It is read after the end is known, and the trim after that |
| A missing trim | It is read again after slot 0 was found empty, and is published before any deletion |
| A missing run, history object or blob | No key is reused, and a deleted object is named by no later manifest |
| A missing pack | It is no finding |
| A segment after a hole | It lies after the end, and is not read |

A temporary change of the simulation ran `verify` in a loop during the random faults of 150 seeds, and of 150 with restores, copies and
undeletes. None of its 5,133 reports had damage, and four tenants were unchecked.

One case was found by reading, and belongs to the list of tenants: after a prefix is emptied, a stale listing names manifests that are gone.
