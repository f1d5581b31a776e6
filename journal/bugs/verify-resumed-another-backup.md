# `verify` resumed the check of another backup, and missed its damage

**Found by** a model tester who had not written the code, on real processes, with two backups of 0.3.0 and one `--progress-file`.

**Cause.** The file identified a prefix by the ETags of two objects that those backups lack. Two copies of one prefix would also have had equal ETags.

**Fix.** The file also has the bucket's URI, endpoint and Azure account, and the ETags of the objects that a run of an earlier release rewrites.

**Test.** `interrupted_verification_resumes_and_reports_earlier_damage` now refuses the file of another location.
