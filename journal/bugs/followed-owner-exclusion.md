# `follow_owner` bypassed the exclusion of an unresponsive node

A model tester of the clients paused a node with eight tenants. Each tenant's next commit went to it again, and cost 3 to 4 s. While only
the client was cut off from an owner, every call cost that much, because each forwarded reply named the owner again.

Exclusions covered only configured URLs, and a followed URL was used without a look at them. All SDKs now record any URL that gives no
reply, and follow none that is excluded. Cost: one more hop for 10 s after an owner's failure.

Test: `test_owner_that_gave_no_reply_is_not_followed_while_it_is_excluded`, and its counterparts in TypeScript and Rust.
