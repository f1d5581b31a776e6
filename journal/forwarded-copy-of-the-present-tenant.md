# A forwarded copy of a reused name's present tenant is refused

A model tester of the fix for forwarded copies sent one through a node of `f51facf`, with a past position of the name's present tenant. It got `unavailable`, where `4e462dd` copied it.

That fix refuses every past copy of a reused name, without comparing the position with the present tenant's start. No fix was attempted; an upgraded node accepts the copy.
Expected failure: `past_copy_from_a_node_of_version_2_reads_the_present_tenant_of_a_reused_name`.
