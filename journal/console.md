# The console

## Problem

Version 0.1's console was 450 lines of untyped JavaScript, HTML and CSS with its own charts. In a trial it showed healthy nodes while the bucket
was cut off, dropped a killed node, reported takeovers of 1.5 s to clients that had waited 3.1 s, and put a late reply under
another tenant's name. Most of these faults were in the data, so the server changed too.

## Libraries

Only the chosen ones were built; the others were ruled out on what is known of them, without measurements.

| Need | Chosen | Not chosen |
|---|---|---|
| Components | React and Mantine, whose styles are static CSS | MUI and Ant Design insert `<style>` elements, which `default-src 'self'` forbids. Mantine inserts two for its theme, which `MantineProvider` turns off. Its `Grid`, `SimpleGrid`, `AppShell` and modal scroll lock insert more, so the layout is plain CSS |
| Charts | uPlot: a small canvas library for time series, with gaps and a shared cursor | Recharts, under Mantine's own charts, and ECharts are several times as large |
| Requests | TanStack Query stores each reply under its request, which removes the race of late replies everywhere | A sequence number in each view |
| 64-bit integers | `JSON.parse` with the source text, and `JSON.rawJSON` | A parser library. It would support browsers from before 2025, but is a second JSON parser |
| The graph | SVG with sources on the left and targets on the right. A shared URL gives the same picture, and each node is a link | A force layout shows more hops, but moves, and overlaps labels |

The bundle is about 660 kB, or 195 kB compressed in git. Building it from `build.rs` would make `cargo install` need Node.js, so it is
committed, and the tests rebuild it and compare.

## The outage of a tenant

A takeover's own time leaves out the detection. Timing requests on the surviving nodes misses the clients that wait on the failed
node itself. So the outage runs from the failed node's last answered probe to the end of the takeover.

| Fault | Takeover | Reported outage | Longest wait of a client |
|---|---|---|---|
| Kill, virtual time | 1.26 s | 1.36 s | 1.33 s |
| Pause, virtual time | 1.41 s | 3.15 s | 3.00 s |
| One node loses the bucket, virtual time | 1.30 s | 3.36 s | 3.65 s |
| Pause, four processes and the Python SDK | 1.74 s | 3.51 s | 3.47 s |

Each row is one run. The same formula would give a tenant that is first requested an hour later an outage of an hour, so a
takeover whose first attempt starts over 5 s after the detection counts from that attempt.

Failures are kept in memory, because they must be readable while the bucket is not. `nodes` still lists only members, since programs
count it; failed nodes are in `evicted_nodes`.

## Rates

The old rates were placement's averages over 15 samples, which decay for a minute after the load stops. Each node now keeps a
histogram for each of the last 3 seconds, and the reporter adds them, since percentiles cannot be averaged. Error rates alone would
make a late verdict: 5 s into a bucket outage no request had failed, because all were still waiting. The verdict therefore
reads the bucket stalls first.

## When the serving node fails

Polling another node from the same page would need CORS and a wider `connect-src`, and so weaken two defences. The page marks
itself stale and links to the other nodes. The link carries no token, which would stay in the browser's history.

The first version described 20 tenants of the list at once. In a bucket outage these requests held all six of the browser's
connections, so the status poll waited and a live node looked lost. At most four tenant requests now run together.
