# Four known issues that lack information

A design review called these undecidable. Each argument was checked, and each expected failure now accepts only the stated reply.

| Issue | Argument | Fixed part |
|---|---|---|
| A damaged run's request ids (`restore_repairs_damage_at_any_offset_of_a_later_run`) | It holds. Dropping the run would let the retry of one of its commits apply a second time. A backup needs those ids for the same reason. The history's archives may have them too, so a repair from there is possible, but it is a new feature | [`copy`](bugs/copy-read-a-run-without-live-data.md) |
| A manifest that always gets 503 (`tenant_whose_manifest_the_store_never_returns_reports_corruption`) | It holds. A key that the store has locked or throttles gives the same responses for any finite time, and then returns. `corruption` is final, and advises a purge | [`verify`](bugs/verify-stopped-at-an-unreadable-object.md), whose report changes nothing |
| Listings that never end (`unused_name_is_not_found_while_listings_never_end`) | It holds. A tenant of an earlier release, or a restored one, may have no version record. If its manifest is lost, it differs from an unused name only by keys that are random, so that no GET finds them. A 404 would let a client create the name again over its runs | None |
| A late run of an emptied prefix (`late_run_of_an_emptied_prefix_leaves_its_name_usable`) | It holds for the stored formats: that run is the only object of a name, as after the loss of a manifest and its version record. It is not impossible in general. Keys could name the database, but backups and restores keep the keys' suffixes, and a restored database has another id. That change of the format was not built | None |
