# Move the log, not the cache

## Problem

A move relieved a node's CPU time at the cost of the bucket's reads. The target downloaded what the source already had. An overloaded source waited 5 to 10 s for that and then handed over anyway,
and each cold search takes 20 to 40 GETs. An owner that was replaced but came back with its disk stood idle while its successor read the bucket.

## Design

The plan lists the node that a tenant is leaving among its `readers`, and `former_owner` says that it is there for that reason alone. Everything that a reader does then applies: it follows the checkpoints,
keeps its cache, gets the records, and purges deleted data by the same deadline. Release 0.4.1 treats it as any reader, and its planner removes it as a surplus one. Three things are new:

| Rule | Reason |
|---|---|
| A cold owner passes every query to its readers first | Its own would read blocks from a peer or from the bucket |
| A miss asks the former owner before the bucket | Scans, commits and checkpoints run only on the owner, and so do all queries until the next plan |
| Warming copies ranges from the former owner | The copy is as trustworthy as any cache file, since each read verifies its blocks against the object and the offset |

An overloaded source therefore hands over after one announcement of at most 2 s, which replaced two timeouts and a polling interval. Any other source still lets the target warm first, since that costs nothing and leaves no time in which a crash of the source would matter.

| In virtual time, eight tenants of 2 MB | Before | After |
|---|---|---|
| Blocks from the bucket for 160 queries on a cold successor, after the owner has restarted | 149 | 0 |
| The same for one scan | 200 | 0 |
| What the target of moves or of a drain downloads | Every tenant | Less than one |

## Options

| Option | Why not |
|---|---|
| A separate role | Warming, the polls, the purge and the dispatcher would each need a further case |
| The planner names the former owner after the move | The new owner would read the bucket for up to two rounds. So the plan of a move names its source, and that of a takeover the failed host |
| The new owner sends records to the source of every move | Most targets are warm, and the source would load a replica for nothing. The link starts only when a plan has found the owner cold |
| All warming copies from the owner | Standbys are in other zones, where a gigabyte costs money, while one from the bucket is free |
| The former owner verifies what it sends | A range has no known block boundaries |

A host that returns on an empty disk reports the tenants of which it lacks over half, and loses the role. A source whose checkpoints lag sends no ranges: the bucket sends 4 MiB with one request, so warming was never the expensive part.

## What remains

A draining node serves only until it exits. Cache homes still warm from the bucket. Aggregates and scans on a cold owner read every block over the network until it is warm.
