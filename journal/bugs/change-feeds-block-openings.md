# Change feeds can keep every other tenant closed

**Found by** a model tester of the admission of openings. With 256 MiB and waiting polls on 1,700 tenants, no idle tenant's commit and no creation succeeded in 40 s. 0.4.0 served them, because it had no limit.

**Cause.** A waiting poll counts as use, a tenant in use is never released, and the slots end at `max_slot_count`.

**Still open.** Slots that grow with the tenants in continuous use were considered, and not built: they would remove the bound on the tenants' memory. The fix is to answer a waiting poll early,
and release its tenant, while openings wait at that limit. The expected failure is `change_feeds_of_idle_tenants_do_not_block_the_opening_of_others`.
