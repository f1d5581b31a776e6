# The Rust client's probe waited for an HTTP/2 stream

A model tester of deployments ran 200 long polls through nginx with HTTP/2. All failed with "the node does not answer /healthz".

nginx allows 128 streams on a connection. The probe shared the calls' connection, waited behind them, timed out and cancelled them all.
Probes now have a connection pool of their own, as in TypeScript. Cost: one more connection to a node that is slow to reply, and a second
load of the certificates in `Client::new`.

That was not enough: 72 of the 200 still timed out, because they started only when the first 128 had ended. Every 100 concurrent calls
now have a pool, and so a connection, of their own.

Tests: `test_probe_needs_no_http2_stream_of_the_calls` and `test_calls_beyond_the_http2_stream_limit_do_not_wait`.
