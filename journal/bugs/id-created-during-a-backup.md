# A backup fails if its source gets an id meanwhile (no bug)

A model tester of the operator's tools noticed that a run fails once if the first node with ids starts during it.

By reading, a run sees the same change when a prefix without an id is emptied and a new database starts there, and must then not mix the two. The failure loses nothing, and the next run compares the lineage. Nothing was changed.
