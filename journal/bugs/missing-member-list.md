# A missing member list ended the pending erasures

A model tester of the core erased values in nine ways, killed the node, deleted `cluster/members` and started a new node. All nine values
were still in the bucket after 15 minutes. With an empty list in place of a missing one, they were gone after 5.

A corrupt list requested a sweep for the members and streams that it had named. A missing list counted as a new database.

Both now request the sweep, unless the joining node also found no `cluster/id`. The first node of a restored database therefore reads
every manifest once. Test: `erasure_that_was_pending_outlasts_the_loss_of_the_member_list`.
