# A later import of other rows stopped a load on a slow link

**Found** by a model tester of the client fixes. Beside a fast `lantern import` of other ids, a `load` at 10 Mbit/s saved no commit in 70 s.

**Cause.** A regression of [renewed tickets](late-commit-with-a-shared-ticket.md). They expired after a million keys of later loads, which the import wrote during each upload.

**Fix.** The owner remembers the keys of a refused commit, and removes each when a load writes it. An expired ticket remains valid for a commit whose keys are all unwritten since its renewal.

**Test.** `refused_commit_is_admitted_after_a_million_writes_of_other_rows`.

**Cost.** Up to 400,000 keys, about 9 MB, for a tenant with refused commits. Beyond that, the table is cleared. Beside such an import, the slow load can upload each commit twice: in one run of a debug build it saved 18 commits in 70 s.
