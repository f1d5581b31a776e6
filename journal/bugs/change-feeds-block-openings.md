# Change feeds kept every other tenant closed

**Found by** a model tester of the admission of openings. With 256 MiB and waiting polls on 1,700 tenants, no idle tenant's commit and no creation succeeded in 40 s. 0.4.0 served them, because it had no limit.

**Cause.** A waiting poll counts as use, a tenant in use is never released, and the slots end at `max_slot_count`.

**Fix.** A poll that only waits no longer counts as use. Its tenant is kept like one with a cursor, so it is released only for an opening that finds no slot. The poll is then routed again, and opens the tenant in its turn.
Slots that grow with the tenants in continuous use were considered, and not built: they would remove the bound on the tenants' memory.

**Test.** `change_feeds_of_idle_tenants_do_not_block_the_opening_of_others` was an expected failure. It now also bounds the releases that one further tenant causes.

**Cost.** Each waiting feed beyond the limit causes about one release and one opening a second, and delays its changes by as long. With 1,500 feeds on 818 slots, a tester saw 95% of the polls end with 503, and no change lost.
