# A read by time needs the next archive (no bug)

A model tester of backups noticed that a damaged archive fails reads of a time just before its first record, although that state has none of its records.

By reading, the selection does need it. Only that record says whether it was dated under [differing clocks](../../docs/history.md#wrong-clocks), and so may have been committed before the requested time.
The index has its latest possible time, but not its earliest, which has no bound. Ignoring the damage could therefore select, or restore, a state that lacks earlier commits.
`corruption` is the right answer. Earlier times and `at_position` are not affected. Nothing was changed.
