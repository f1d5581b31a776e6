# A misplaced version record made an intact manifest `corruption`

A model tester of the version records copied one tenant's record to another's key. Nodes and `verify` then reported the second tenant's intact manifest as damaged.

Unlike a manifest or a trim, the record did not name its owner. It now has the tenant's name, and one with another name is replaced like any damaged record.
No release has written the earlier encoding. Test: `version_record_of_another_tenant_is_replaced`.
