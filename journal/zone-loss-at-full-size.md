# The failed requests of the first run of 0.4 at full size

[That run](customer-on-0.4.md) had a crash, a pause, the loss of one of three zones and a rolling restart. This page explains each group of failed requests from the nodes' metrics and logs.
The fixes were tested on virtual time and in the planner's model, and not at full size.

## The lost zone: 24% of the queries

The runs had 252 GB, of which about 197 GB are payload, and ten caches hold 232 GB. A search whose payload is not cached made 9 GETs, and one with a traversal 23, so 10.5 on average.
Queries got 4,500 to 4,800 GETs a second. The roofline is therefore 450 uncached queries a second, or 18% of the load, so all queries can be answered if less than 18% of the payload is missing.

| Seconds after the loss | Queried bytes without space | Still to download | Queries answered |
|---|---|---|---|
| 5 to 50, while the absent hosts kept their roles | 44 GB | 8 to 19 GB | 71% |
| 65 to 95, after other nodes had got those roles | 31 to 37 GB | 10 to 23 GB | 82% |

For the first 50 s, the absent hosts' payload ranked below the standbys' indexes, and was downloaded at an eighth of the speed. That is right for one absent host, whose queries take a third of the read limit.
After the loss of a zone it kept about 13 GB for a further failure, while queries failed. It also left the four largest tenants, a quarter of all queries, without a third of their payload. Each of their queries
needed 2 to 4 GETs, and a node divides its GETs equally among tenants, so most of them were refused.

| Option | Verdict |
|---|---|
| Give up the absent hosts' roles at once | It also replaces 2,000 standbys and the readers, for which there is no space |
| Raise the rank while the store throttles | The downloads end the throttling, so the rank would alternate |
| Rank it as shared payload | It would evict 22 GB of the survivors' own payload, which saves no GET, and is downloaded again after the return |
| **With two or more absent hosts, rank it after the owned payload, the cache homes' shares first** | Chosen. It takes only free space and that of standbys, at full speed |

## The lost zone: 68,424 commits

The largest tenant's successor had 4,500 commits a second, and refused none for 65 s. Then it refused 11,000 attempts a second at the `cpu` gate, shortly after its warming had risen to 136 MB/s.
The retries kept it saturated, and followed the tenant to its returned owner. Neither warming nor the node's other 111 tenants yielded, because they did so only for lagging checkpoints.

## The pause: 62 queries

The second largest tenant had one reader, on a machine with 2.3 available cores. That reader became the owner, and refused 150 queries a second until the paused node had returned.
It [kept its light tenants](steady-plan.md#a-successor-sheds-its-light-tenants-too), and downloaded 60 to 180 MB/s.

I first blamed the choice between the owner and an idle reader. That reader belonged to another tenant.

## The crash: 10 queries

They failed 35 s after the crash, on the same machine, which was neither a successor nor the victim. Its queries got 0.3 cores with 400 of them waiting, while its process used 1.5 cores and downloaded up to 160 MB/s.
The hypervisor and the network probably had the rest. A node with such a backlog now downloads no standby's index.

## The rolling restart: 951 queries

The largest tenant's queries need 3.2 cores, which two readers and a little of the owner supply. The script stopped the second reader as the first one started, so for about 10 s the tenant had no reader, and for
30 s only one. Both then competed with their own warming, and with the cache homes that were restarted next. One reader's cores cannot answer those queries, and the caches had no space for a third.
Only cheaper queries remove that limit. The Helm chart now waits 30 s between two nodes, so that the gaps do not overlap.
[A later analysis](rolling-restart-at-full-size.md) found that the readers were idle during their drains.
