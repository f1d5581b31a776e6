# `verify` passed a prefix that nodes refuse

**Found by** a model tester of the operator's tools. It exited 0 on a bucket of `f51facf` without `cluster/members`.

**Cause.** Only nodes and `restore` looked for objects of tenants without a database.

**Fix.** `verify` calls the same check for a prefix that is no backup. That costs five LISTs and a few GETs.

**Test.** `verify_reports_tenants_without_a_database`.
