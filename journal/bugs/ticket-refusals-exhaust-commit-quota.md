# Refused load tickets exhausted the commit quota

**Found by** a model tester of the fixes to the clients. It is a regression of [load tickets](late-commit-of-another-process.md).

**Symptom.** Eight concurrent `add_texts` calls a second, with ids, ran under a `commits_per_second` of 10. Between 77 and 92 of 320 calls failed.

**Cause.** Admission charges the quota before the sequencer checks the ticket. Overlapping loads refuse each other's tickets, so one commit was charged up to five times.

**Fix.** The sequencer refunds a commit that it refuses for its ticket. Refunds are limited to four times the quota, since an invalid ticket would
otherwise get unlimited evaluations.

**Test.** `four_ticket_refusals_for_each_commit_use_no_rate_quota` fails without refunds.

**Cost.** A tenant can have five times its quota of commits evaluated. It cannot have more appended.
