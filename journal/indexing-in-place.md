# Indexing in place

Declaring a field that rows used failed with `schema_conflict`, and the manual's advice, to drop the field first, erased its values.

## Where progress is kept

| Option | Verdict |
|---|---|
| Rewrite the rows through the log | Uploads the tenant twice, changes row versions and floods the change feed |
| An extra index object beside each run | Saves rewriting the payload, but adds a second kind of object to manifests, copies, backups, warming and collection |
| Merges, with the run's drop generation as the marker | Chosen. It stores nothing new for a run, and a takeover loses only the running merges |

Only the third was built.

## The activation is a log record, and runs are not in the log

A replay from an older checkpoint reaches the activation with runs that lack the index, and would answer with too few rows. Three things replay that way.
A past read starts from a root, so the indexed checkpoint becomes a root that is never thinned. A reader may not have loaded that checkpoint yet, and
a backup may pair an older manifest with a later tail. For those two the schema keeps each field's first generation after the activation, such a snapshot
refuses queries, and an owner rewrites its runs. Activating by a manifest write, as a restore does, would need none of this, but ends the epoch and its cursors.

## Invalid values

| Option | Verdict |
|---|---|
| Refuse the `PUT` | Has to read every vector before it answers |
| Leave them out of the index | A later patch logs the whole row, which the consumer of the change feed cannot commit, and an export cannot be imported |
| Refuse invalid commits from the declaration on | A mistaken declaration, such as `year` as text, stops the application's writes |
| Stay pending, and constrain nothing until the activation | Chosen. The last check runs with the append gate closed, on the few records since the previous one |

## Scheduling

The first version bounded rewrites for each tenant, at half of its merges, and forgot that applications send every tenant's schema when they start. At full size that
queued 4,800 rewrites ahead of the tiering merges: they took 17 of 60 cores, tenants rose to 51 runs, and queries were refused for 2 minutes. Now a node has one permit for each four cores.
A rewrite reserves its runs only once it has that, and takes a merge permit only if one is free. With 60 tenants on virtual time, the most pending merges fell from 57 to 1.

## Memory

Inverting rows takes 48 bytes for each term occurrence, which is 7 GB for a million chunks of 150 words. Each batch of 8 MiB is therefore encoded into term blocks at
once, and a merge keeps 256 MiB of those. Beyond that it narrows its range of terms and analyzes the rows again, which needs no temporary files.
