# Ready nodes failed every commit after a repair of the member list

A model tester of the core let a node whose clock was 10 minutes ahead join and leave, emptied `cluster/members`, and started another node.
The two older nodes stayed ready, and answered 503 or 504 until the end of the run.

A list's version follows the clock of its writer, so the replacement had a lower version than the lost list. The older nodes ignored it,
took themselves for members, and never joined again.

A read returns no older list than one that was known before it started, unless the list has been replaced. A node that sees this now rewrites
the stored list with a higher version and requests a sweep, and then joins as after an eviction. It costs one PUT in that case.
Test: `members_rejoin_a_replaced_list_that_has_a_lower_version`.
