# A forwarded copy of a reused name's present tenant was refused

A model tester of the fix for forwarded copies sent one through a node of `f51facf`, with a past position of the name's present tenant. It got `unavailable`, where `4e462dd` copied it.

That fix refused every past copy of a reused name. The position or time is now compared with the ranges of the earlier tenants, since only those depend on who sent the request.
That costs nothing. Test: `past_copy_from_a_node_of_version_2_reads_the_present_tenant_of_a_reused_name`.
