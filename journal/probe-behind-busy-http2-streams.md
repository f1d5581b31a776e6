# The Rust client's probe waited for an HTTP/2 stream

A model tester of deployments ran 200 long polls through nginx with HTTP/2. All failed with "the node does not answer /healthz".

nginx allows 128 streams on a connection. The probe shared the calls' connection, waited behind them, timed out and cancelled them all.
Probes now have a connection pool of their own, as in TypeScript. Cost: one more connection to a node that is slow to reply, and a second
load of the certificates in `Client::new`. Calls beyond the proxy's stream limit still wait for a stream.

Test: `test_probe_needs_no_http2_stream_of_the_calls`.
