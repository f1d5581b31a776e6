# A copy failed on a damaged run of which it needed nothing

**Found by** a model tester who had not written the code. After a restore to a state before a damaged run, the tenant keeps that run only for its request ids. A copy takes no request ids, but got `corruption`.

**Cause.** The copy took over every run of its source, and then read it to remove its dead data.

**Fix.** A copy, and a restore that needs none of its request ids, omit a run whose rows and edges are all dead.

**Test.** `copy_after_a_restore_needs_no_later_run`, with damage at 40 offsets.

A copy also reserves an id in its source. That lookup still reads the damaged run if it has a request id that is no UUIDv7.
