# `load` timed out on a healthy cluster

A model tester of deployments loaded from synchronous generators. In TypeScript, 10 ms for each row gave `LoadError` with a progress of 0
in every run. In asyncio, one pause of 31 s did.

The source ran on the event loop, so the commits in flight made no progress while their timeouts passed. TypeScript gave the loop one turn
for each batch, too few for a TLS handshake. By calculation, eight commits of 2 MiB also exceed their timeout below 4.5 Mbit/s.

TypeScript now yields every 10 ms. In all loaders, a commit that ends without a reply is sent once more, after the others have ended and
while the source is not read, and the concurrency is halved. Reading the source in a thread was rejected: an SQLite cursor, for example,
works only in the thread that created it.

Cost: a load on an unreachable cluster fails after two timeouts instead of one.

Tests: `test_commit_that_times_out_is_sent_once_more`, and in TypeScript "a load survives a source that blocks the event loop for longer
than the timeout" and "the event loop runs while a slow source fills one batch".
