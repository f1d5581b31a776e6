# Queued Rust calls went to a node that had already failed

A model tester of the clients sent 3,000 concurrent commits while the URL in use was a paused node. They took 29 s in one run, and 2,642
timed out in another.

A call chose its URL and then waited for one of 256 permits, so each group of 256 waited for its own failed probe. It now takes the
permit first, which costs nothing. Test: `call_that_waits_for_a_connection_avoids_a_url_that_failed_meanwhile`.
