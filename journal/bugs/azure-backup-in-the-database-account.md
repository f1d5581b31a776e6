# A backup for another Azure account went to the database's account

**Found by** a model tester who had not written the code, with real processes and a mock of Azure. `backup` exited with 0, and `restore` would have read the same wrong place.

**Cause.** The backup's side inherits the database's endpoint. An Azure endpoint names its account, and a bearer token is valid for every account.

**Fix.** Both commands refuse another account's name together with an inherited endpoint. Deriving the other endpoint was rejected: the account can be in the host or in the path, or absent behind a proxy.

**Test.** `test_backup_in_another_azure_account_does_not_inherit_the_endpoint`.
