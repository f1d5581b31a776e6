# Only a large transfer is evidence of a slow link

## Problem

A bucket partition of 1.2 s blocked a tenant for 24 s if a 2 MB commit was being uploaded. The stall restarts the congestion window at 16 KiB, and by that window such an upload may take half a minute.
The tenant's later commits wait for it.

## Options

| Option | Result |
|---|---|
| Compute the hedge delay again every 250 ms from the current window | Not built. Small commits grow the window by a few kB each, and they wait for the large one, so the window does not recover |
| Keep the window from before the stall for the delays | Not built. Small attempts that become overdue just after an outage shrink the window too, and slow links depend on that rule |
| Hedge when a stall of the write channel ends | The test still took 20 s. With the tenant's commits waiting, only the poll of the member list meets the outage, so that channel never stalls |
| Hedge at the first quick response after any small request was overdue | Five reads on a saturated link took 7.8 s instead of 4.5 on one seed of 100, and a restore under steady writes failed on all six seeds: congestion delays small requests too |
| That, after a silence of 0.6 s or more | Not enough for a poll that begins late in the outage, by reading. Only the bucket's own tests ran |
| Hedge when a quick response overtakes a small request that is still pending | The slow-link tests passed, and the test itself only in some runs. If every small request of the outage is answered late, nothing is overtaken |
| **Expect at least the rate of the latest large upload** | Chosen |

Three attempts tried to detect the end of an outage, and each needed another condition. The fault was in the estimate: small requests had shrunk the window, although they say nothing about bandwidth.
The window still limits what is sent. But the delay for the upload of a large record or a pack now uses the rate of the latest large upload if that is higher, up to 512 KiB in a target latency.

The cost is a needless hedge of the first such uploads on a link below about 1.7 MB/s, until one has completed.
