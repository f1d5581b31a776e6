# One damaged record failed the backups of other tenants

A model tester of backups changed one byte in a record of one tenant. `verify` named that tenant, but `backup` reported that five of five
had failed, also when each had a stream of its own.

The backup read the streams of a group of tenants in one function, which returned its first decoding error for the whole group.

It now replays each tenant with the takeover's code ([one search and one replay](../lost-objects-end-a-stream.md)), and keeps a result for
each. Only an unavailable bucket fails the group. A record that a pack still has is read from there.

`damaged_record_fails_only_the_backup_of_its_tenant` in `lantern-verify` failed before, and passes in both layouts.

Each stream costs the header reads and two listings of the search. The speed of a backup was not measured.
