# An expired token hid an applied change

A model tester of the clients withheld a reply until the token had expired. `lantern rollback` had rolled back, and printed only
`unauthenticated`. A Rust program needed a new `Client` for its new token, which reported the saved commit as refused.

The command printed an error's code and message, but not its outcome. The Rust client fixed the token at its construction, and only the
old client knew the unanswered attempt.

Every command now says when an outcome is unknown, and `rollback`, `undelete` and `copy` add the request id and its tenant.
`Client::set_token` replaces the token, as in the other SDKs. Neither costs a request.

Tests: `test_refusal_after_a_lost_reply_is_reported_as_unknown` and `outcome_stays_unknown_with_a_new_token`.

The tester's script was adapted to call `set_token` in place of creating a new client, which still knows only its own attempts.
