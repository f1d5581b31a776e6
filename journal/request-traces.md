# Request traces

**Problem.** `Lantern-Trace-Id` was random and appeared only in logs, so a slow call could not be followed from an application into the cluster, or from the
node that received it to the tenant's owner.

| Decision | Options | Choice and reason |
|---|---|---|
| Exporter | OTLP/JSON written here; the OpenTelemetry SDK over HTTP; the SDK over gRPC | The SDK over HTTP. It brings the samplers, the bounded queue and the `OTEL_*` variables that operators expect, for seven crates. gRPC would add `tonic` |
| Source of the spans | `tracing` spans through `tracing-opentelemetry`; explicit spans | Explicit spans. The bridge puts a subscriber layer and an instrumented future on every request, and there are only two kinds of span |
| Context between peers | An HTTP header; a field of the forwarded request | A field. Many requests share one HTTP stream between two peers, so a header cannot tell them apart. The trace id was already there, and the parent's id is omitted unless the trace is sampled |
| The dependency in `lantern-node` | The SDK; a trait | A trait, so that the simulation and the crates below the server stay free of ambient clocks and threads |

With the flag off, a request checks three absent options, allocates nothing more, and sends the same bytes to peers.

**Cost.** One client sent 8,000 invalid queries in sequence, which the owner refuses without a bucket request. The table has the node's CPU time for each, in three
alternating runs of a development build on a busy machine. The collector received every sampled span. A release build was not measured, nor the build before this change.

| Tracing | µs a request |
|---|---|
| Off | 106, 108, 117 |
| On, with an unsampled `traceparent` | 119, 129, 142 |
| On, sampled | 140, 145, 156 |

**A wrong guess.** The first tests expected two spans for a forwarded commit, and some traces had more. A node that does not know a tenant's incarnation first
sends an attempt that only returns it. That round trip is real latency, so its span stays, without a status.

**Not done.** There are no spans inside the owner, such as for the log's confirmation or for bucket reads, and none on readers or cache homes. `tracestate` does not reach the owner's span.
The SDKs do not send `traceparent`; one that combines the commits of several callers would need span links.
