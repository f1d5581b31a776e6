# A node that was no member gave a wrong verdict

A model tester of the operator's tools saw `lantern status` print `degraded` and exit with 0 while every commit got 503: once after the
prefix was emptied, and once on an evicted node without the bucket, whose peers had died. A reviewer of the console saw a draining node say `degraded`.

**Cause.** The verdict used only the members' reports. A reporter outside the member list left out its own requests and its own bucket stall,
and counted its absence as a fault even if it had left on purpose.

**Fix.** The reporter's requests always count. The verdict is `down` without a member, or if no member answers and the reporter has lost the bucket.
A draining reporter's absence is no fault. This costs no request. A node that reaches nothing says `down` even if the others serve, since it cannot tell.

"`down` whenever no member answers" was rejected: a node that has lost only its peers would raise that alarm for a working cluster.

**Tests.** Each failed before: `cluster_is_down_after_its_bucket_was_emptied`, `evicted_node_reports_an_outage_once_the_other_nodes_have_died`,
`isolated_node_reports_an_outage_only_while_its_requests_fail` and `drained_node_reports_a_healthy_cluster_until_it_exits`.
