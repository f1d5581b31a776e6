# The chart of successes dipped when an idle node failed

**Found by** a model tester who had not written the code, in a browser: from 300 to 30 a second, although the load went on.

**Cause.** `traffic` counts a request on the node that received it, over 3 s. A node without tenants can receive and forward all requests, and its counts die with it.
My first attempt showed no dip, because the SDK sends its requests to the owner. With plain HTTP through the idle node, `traffic` gave 212, 0, 57, 129 and 196 a second, while the owners' rates stayed between 202 and 216.

**Fix.** The console's successes are the sum of the owners' rates. Errors and latencies exist only where requests arrive, and still come from `traffic`.
The first table of `lantern status` still prints `traffic`, and its table of nodes has the owners' rates.

**Test.** `test_successes_stay_level_if_the_node_that_forwarded_them_fails` puts such figures into a real reply, since real rates depend on the machine's load.
