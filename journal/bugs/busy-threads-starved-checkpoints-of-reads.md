# Busy threads shrank the transfer window, which starved the checkpoints

**Found by** [runs at full size](../restarts-and-corpus-at-full-size.md), in which a few nodes carried the peak on empty caches. Acknowledged commits fell far below the nodes' capacity, and stayed there.

**Cause.** The congestion window took the whole latency of a bucket request as a measure of the link. On an overloaded node, most of that latency is the wait for the node's own threads, which a smaller window does not shorten.
So the window of reads fell to its floor of one request for each priority. Checkpoints waited for their reads, commits were refused at the gate `checkpoints`, and their retries kept the threads busy.

**Fix.** Each attempt measures the time from its wake-ups to its polls. The window of the log, commits and checkpoints ignores that time. Queries, warming and merges keep a window that counts it.
[The design](../local-delay.md) has the traces and the measurements.

**Test.** `busy_threads_do_not_shrink_the_window_of_commits_and_checkpoints`. Two more check that the other classes still yield, and that a slow link still limits the window.
