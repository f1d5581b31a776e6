# `check-store` passed an Azure account whose listings omit tenants

**Found by** a model tester who had not written the code, with real processes and a mock that follows a public report of that order. Pages of one tenant listed 2 of 4.

**Cause.** The check paged within one directory. A hierarchical namespace lists `acme/…` before `acme-eu/…`, which only keys in two directories show.

**Fix.** The check pages across two such directories. It tests the order and not the account's type, so it also covers other stores.
A node's probe at its start only reads, and a new prefix has no keys that could show the order, so `serve` still starts on such an account.

**Test.** `each_defect_fails_its_check` has the defect `HierarchicalOrder`.
