# Tagged fields in metadata and peer messages

## The problem

Manifests, checkpoint states, the member list, the plan and peer messages were postcard, which stores values in declaration order. Every
added field had needed a workaround: 32 bytes of padding before the trailer was decoded, side tables for the sizes of runs, two unused
message indexes, a second `Serve` message, a copy's condition as digits before its JSON body, and status fields in a reply's body.
Zones, shards and a new run format all add more fields. Meanwhile, nodes must write the old bytes exactly while the write version is 4.

## The library

A small program encoded and decoded structures with the field names and typical values of four messages, with enums simplified to
integers. Each time is the best of 15 batches, as the range over three runs on a busy machine. The compile time is that of the program's
nine structures at `opt-level = 3`, beyond postcard's 1.4 s, measured once.

| Library | Forwarded commit | Probe | Read of 32 blocks | Load of 1,000 tenants | Compile time |
|---|---|---|---|---|---|
| postcard | 43 B, 0.12-0.16 µs | 42 B, 0.14-0.16 µs | 440 B, 1.1-1.8 µs | 39 KB, 75-166 µs | |
| prost | 48 B, 0.19 µs | 57 B, 0.25-0.35 µs | 460 B, 1.5-3.1 µs | 49 KB, 140-150 µs | 1.7 s |
| minicbor | 53 B, 0.31-0.32 µs | 67 B, 0.37-0.47 µs | 527 B, 2.0-2.2 µs | 55 KB, 238-261 µs | 2.0 s |
| **rmp-serde**, with names | 234 B, 0.46-0.55 µs | 256 B, 0.53-0.55 µs | 681 B, 1.3-2.3 µs | 161 KB, 286-334 µs | 7.3 s |
| ciborium, with names | 234 B, 1.4-2.3 µs | 257 B, 1.4-2.0 µs | 673 B, 4.2-6.0 µs | 159 KB, 794-845 µs | 6.5 s |

prost wins every column, but it needs a second set of types with conversions, because it has no tuples, newtypes, `Duration` or `u128`.
minicbor needs an index on every field and adapters for foreign types. rmp-serde uses the existing derives. Its 0.4 µs are a thousandth of
a commit's 474 µs, and its 190 additional bytes accompany a body of about 7 KB. We chose it for the least code.

The costs are compile time, which we did not measure on the whole workspace, and size. A manifest with eight runs grew from 814 to 4,653
bytes. Compression would recover much of that, and we left it out because no measured time depends on it: the median takeover of that
tenant on a 4 Mbit/s link takes 8.5 to 8.6 s with either encoding.

## One type, two encodings

A frozen copy of every version-4 type would have doubled them. Instead, a new field has the adapter `tagged_only`, which takes no bytes in
postcard. It tells the encodings apart by serde's `is_human_readable`, which rmp-serde lets us set. Only the irregular layouts have code of
their own, in one `legacy` module for each crate. The trailer's padding is still there, since old data needs it.

A tagged header has a length prefix, because rmp-serde reports no position when it reads from a slice, and its stream reader copies byte
strings twice. The encoder writes into a buffer that never grows, and makes a second pass only for a value over 1 KiB.

Samples in JSON, each with its positional bytes, freeze the bytes and the names, and show that new fields have defaults. A separate script
computed those bytes from the definitions of 0.3.0. Only the plan's checksum was copied from this build's output.

## Fields that a node does not know

We considered keeping unknown fields through a rewrite, as Protocol Buffers do. A node that merges two runs cannot keep their unknown shard
numbers right, and a newer node could not tell an outdated value from a current one. So a rewrite drops them. A field whose default is not
always correct needs a new format version of its object, but no new decoder.

Log records, history objects and the outer manifest of a backup stay positional. A new field of the schema therefore still needs a new record type.

## What went wrong

- A tagged snapshot with one run exceeded the 512 bytes up to which a history's root is inline, so every root became a PUT. Five tests
  noticed the extra object. Tagged roots are now inline up to 2 KiB.
- A takeover test went from 8.7 to 11.0 s. The first guess, the larger manifest, was wrong: the change had only shifted the random
  latencies, and exposed [an older bug](bugs/hedges-delay-the-tail.md).

## Checks

Three real nodes were upgraded from 0.3.0 under load and random faults, with one rollback, and ran for three more minutes of faults after
the write version had risen. The check of 150,335 commits and 245,553 queries found no violation. `serve`, `verify`, `backup` and `restore`
of 0.3.0 each answered "needs a newer Lantern" for version-5 data, and `verify` counted no damaged object.

## Test changes

| Test | Change and reason |
|---|---|
| The three tests of `history/forwarded_purges.rs`, and `default_retention_of_a_reused_name_is_not_forwarded_to_an_owner_of_version_2` | Deleted with the code for peers of version 2, which can no longer join. The samples check that version 4 carries `is_operator` |
| `every_position_and_time_is_readable_across_roots_pages_and_a_crash` | Runs at write version 4 with its bound of 4,096 manifest bytes (1,038 measured), and also at 5 with 8,192 (4,872 measured) |
| `large_marks_are_stored_apart_and_read_on_first_use` | The state may have 1,000 bytes instead of 200, for its field names. Inline marks would exceed 64 KiB |
| `restore_refuses_a_copy_above_the_write_version_of_its_target` | The target has version 4 instead of 3. It also checks that an accepted copy is positional |
| `tenant_with_a_newer_state_is_reported_and_keeps_its_objects` | Finds the snapshot's version byte in the tagged state |
| `member_list_of_a_newer_format_fails_running_and_starting_nodes` | Uses format 4, since 3 now exists |
| `target_of_a_move_reports_a_tenant_that_does_not_fit_its_cache_as_cold` | Its positional message names version 4 explicitly |
| `drain_under_steady_writes_on_a_slow_link_moves_the_tenant` | This expected failure passed by chance with the default seed, while 29 of 60 runs with other seeds failed. It now runs the default seed and seven more |
