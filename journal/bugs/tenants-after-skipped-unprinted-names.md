# An interrupted `tenants --deleted` advised an `--after` that skipped names

**Found by** a model tester who had not written the code, on real processes. The two commands together printed 1 of 11 deleted tenants.

**Cause.** `--deleted` and `--json` collect all pages before they print, and the error of a later page discarded them.

**Fix.** They print what they have before they fail, as `usage --all-tenants` does.

**Test.** `test_failed_listing_prints_the_names_before_the_cursor_that_it_advises`.
