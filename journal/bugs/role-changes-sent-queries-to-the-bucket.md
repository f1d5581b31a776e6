# Queries read the bucket while roles and runs changed

**Found** in the samples of the eight-node model. Its queries made 400 GETs when a tenant got more cache homes, and 1,200 when a large merge was installed.

**Cause.** A new home was asked before it had its share, and a reader or home evicted what it still served to make space for the next checkpoint.

**Fix.** The former home and the owner serve those blocks, and released objects are evicted last for 30 s. [The design entry](../warm-role-changes.md) has the version that failed.

**Tests.** `former_homes_serve_the_share_of_a_new_home_while_it_is_cold` and `reader_gets_the_index_blocks_that_it_has_lost_from_the_owner`.
