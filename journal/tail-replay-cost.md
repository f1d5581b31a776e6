# A small tail that downloads every key table

**Found by** a model tester who recorded clients' requests. After 20,000 random overwrites in a tenant of 3,000,000 rows, a tail of 2 MB,
one SIGKILL blocked `patch_where` for 21 s on 100 Mbit/s. The successor downloaded 197 MB.

**Cause.** Checkpoints were started by the bytes of records only. A replay also looks every written id up in the key tables, and sorts and
indexes every row and edge, however small.

**Fix.**

- One function, `estimate_replay_cost`, now gives a record's CPU cost to the history, to the checkpoint trigger and to the refusal of commits.
  The history still adds its surcharge for a bulk patch, because a replay from a root has rows in memory that the owner had in runs.
- `apply` counts the key blocks in which it finds live rows. A node requests checkpoints when the sum for one successor exceeds 25 MB.
  Unapplied records count with the maximum, and exceeding the bound with those only starts an apply.

**Options.** Charging every written id a block needs no counter, but would checkpoint an import of new or adjacent ids every 400 rows. The
bound uses 100 Mbit/s instead of the measured upload rate, which one compaction raises for good. Lazy dead marks would remove the lookups from the
replay, but the first filter needs them all the same.

**Tests.** `takeover_after_scattered_overwrites_downloads_few_key_blocks` (26 s of virtual time before the fix) and
`small_records_with_many_writes_are_bounded_by_their_replay_cost`.

**Still open.** One commit may overwrite 10,000 scattered rows, which is 164 MB in pages of 16 KiB, or 13 s at 100 Mbit/s. A failure before its checkpoint ends
still breaks the bound, and so does one under a steady load of that kind. Refusing later commits would not help, and refusing that one would lower a documented limit.
`takeover_right_after_a_burst_of_scattered_overwrites_meets_the_bound` is expected to fail. Reading only the needed pages, instead of whole small objects, left it at 26 s.
A filter that is evaluated before the dead marks are known would avoid the lookups; that was not attempted, because a mistake in it would patch the wrong rows.
Neither an earlier checkpoint nor backpressure can pass the test, whose owner fails at the acknowledgement of that single commit.

**Cost.** A tenant with over 25 MB of keys checkpoints after about 400 scattered overwrites, and one with over 16 million rows after about 400 writes of
any ids, because its filters alone exceed the bound. Small effects start a checkpoint after 262,144 of them.
`node_share` with `nodes=15`, 60 + 40 s, was unchanged at 1.6 checkpoints a second and $0.186 a million commits (one run each). The tester's script took
1.4 s and downloaded 1.5 MB (one run, debug build, load average 115).
