# The cost of a refusal

## Problem

On an overloaded node, the I/O threads took 70 to 77% of the core and checkpoints 4 to 6%. In one run, 330,000 requests caused 677,000 refusals and 319,000 forwards. `Retry-After` was always 1.

## Measurement

Two nodes shared one core. A proxy answered every PUT of a run with 503, so the gate `checkpoints` stayed closed. A client sent commits of 5 kB over 100 connections of HTTP/1.1, at 2,000 a second while they were accepted and 6,000 while they were refused.
The figures are the CPU time of the processes for each request, in three alternating runs on a busy machine.

| Request | Before, µs | After, µs |
|---|---|---|
| An accepted commit, with its checkpoint | 142, 160, 159 | 129, 159, 175 |
| A refusal by the owner | 76, 50, 50 | 48, 52, 49 |
| A refusal through another node: the owner's part | 39, 25, 26 | **6, 5, 5** |
| The same: the other node's part | 85, 67, 68 | **44, 55, 45** |
| The same body to a path that does not exist | | 40, 49 |

The owner's part includes its idle work, which is about 2 µs at this rate.

I expected the owner's refusal to have a hot spot, since it passed the general path and built its error twice. Removing that gained nothing measurable. A refusal costs what a 404 does: the kernel takes 40% of it, and no function of the node
over 4%. So one refusal cannot cost much less than a third of a commit, and only their number can fall.

## Options

| Option | Verdict |
|---|---|
| **A node repeats the owner's refusal, and forwards 40 probes a second** | Chosen. It halves the cost of a forwarded refusal, and takes four fifths of it from the owner. A commit can be refused for about one commit's latency after the gate has opened |
| **`Retry-After` is the tenant's refused commits divided by its usual rate** | Chosen, up to 4 s. It stays at 1 until refusals outnumber the usual commits. The load generator ignores the header, so only virtual time has tested it |
| `Retry-After` from the age of the oldest record | Not built. The largest tenant's memtable holds 25 s of commits, so its first refusal would get the longest delay |
| Refuse on the headers, before the body is read | Not built. The body must be read anyway to keep the connection, as the 404 shows |
| Hold small commits until there is space | An earlier prototype queued 38,000 tasks and failed more commits. A held commit takes more memory than its record |
| Stop reading the sockets | Not built. It delays other tenants on the same connections |
| Look up the request id before refusing | Not needed. `refused` says that this attempt wrote nothing, and the SDKs keep an earlier `unknown` |

The delay is a key of the error, because a commit of a batch has no headers, and a node of release 0.4.1 passes the body on unchanged.

## Still open

A refusal by the gate `memory` has `Retry-After: 1`, since it happens before the tenant is looked up.
