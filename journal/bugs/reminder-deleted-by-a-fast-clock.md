# A node with a fast clock kept an idle tenant's history from expiring

A model tester of the core ran two nodes, one with a clock 10 minutes ahead. A value that had been deleted under a retention of 480 s was still
stored after 1,501 s in three of four databases, and no reminder was left.

The fast node handled the tenant's reminder early and deleted it. At the next release, the owner saw that reminder's time in its own future,
assumed that the object existed, and stored none.

A release now always stores a reminder. It replaces a pending one by a key one millisecond earlier, because the deletion of the old key may still be
on its way. That costs one PUT for each release of a tenant with an expiring history.
Test: `history_expires_although_a_node_with_a_fast_clock_handles_its_reminder`.
