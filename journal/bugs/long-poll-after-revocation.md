# A long poll outlived its token

A model tester of the clients started `get_changes` with a valid token, and revoked it. The poll returned a row that was committed 20 s
after the token's first 401. A commit whose body ended after the revocation was accepted too.

A request was authenticated only on arrival. The node now checks the token again after a slow body, and before each reply of the change
feed. That costs one lookup in the cache of verified tokens. A query or a compaction that has started still runs to its end.

Tests: `test_long_poll_returns_no_row_that_was_committed_after_the_revocation` and `test_commit_whose_body_ends_after_the_revocation_is_refused`.
