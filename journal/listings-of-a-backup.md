# The listings and reads of a backup of many tenants

## The problem

A million tenants should take an hour for a first backup, and 15 minutes for an unchanged one or for `verify`. [Earlier work](many-tenants.md) raised the concurrency to 192 requests, and
estimated 91, 31 and 31 minutes on a saturated machine. A request count of each second showed where a backup of 20,000 tenants on the `standard` bucket waits.

The roofline is about 3,800 reads a second in each bucket, or 260 s for each read of a million tenants, and about 60 s for each sequential listing of 1,000 pages.

| Job | Reads for each tenant | Sequential listings | Roofline |
|---|---|---|---|
| `verify` | The manifest, its version record and the run | It overlaps them with the reads | 13 min |
| An unchanged backup that expires a generation, as each daily run does | 2 in the database beside 1 in the backup, and then 2 more there | 6 | 23 min |
| The same now | 2 in the database beside 1 in the backup, and then 1 more there | 5, each in 16 ranges | 13.5 min |

`verify` reached 3,230 reads a second once it had a core, and was left alone.

## What changed

Each time is one run on 20,000 tenants, on a busy machine, and includes a `--listing-lag` of 5 s.

- **Lookups.** A listing looked up each name with runs but no listed manifest, one after the other. A backup stores the runs of 5,000 tenants before their manifests, so a lagging listing or an interrupted run
  leaves thousands. The first backup then made 18 requests a second, and took 308 s. With 32 lookups at once it took 54 s.
- **Expiry.** Before a generation expired, every present manifest was read, in case that generation had the last copy of a lost one. A tenant that the newest retained generation has cannot be in that position,
  so only the other names are read now. With `--keep 0` nothing is retained, and all are still read. An unchanged backup with an expiry took 35 s before, and 28 s now.
- **Ranges.** The catalog's names divide each listing into up to 16 ranges. They only choose the bounds, so no listing is trusted more than before. An unchanged backup without an expiry took 27.6 s before, and 25.6 s now.
- **Buffers.** The manifests of a generation each kept the receive buffer of their response. They are copied out of it now.

On 200,000 tenants, a first backup then took 382 s and an unchanged one 200 s, which is 32 and 17 minutes for a million. **The unchanged backup still misses its 15 minutes.** It used 0.8 ms of CPU time for each tenant,
and its reads account for about 160 s of the 200; the rest was not profiled. Its memory was 865 MiB, or 4.4 KiB for each tenant, where 20,000 tenants had taken 260 MiB before the buffers were copied.

## Rejected

| Option | Gain | Why not |
|---|---|---|
| Skip the version record if the manifest is unchanged | 4 min | A manifest that has reverted to the backup's version would pass as current |
| Build the generation from the manifests that the run has read or written | 4 min | The last read also sees what an overlapping earlier run has written, and keeps those objects out of the deletion queue |
| Compare the ETags of a listing | 13 min | A stale listing would hide a commit |

A backup still holds every manifest in memory and stores a generation as one object. It has no cursor: a rerun repeats the reads, but not the copies.
