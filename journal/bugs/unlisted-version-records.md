# `verify` and `backup` omitted a tenant of which only the version record remained

A model tester of the fixes for lost manifests deleted, on MinIO, the manifest of a tenant without a run. Both tools exited 0 with one of two tenants,
while `verify --tenant` reported the damage.

The check of one name read its version record, but the listing of all tenants did not list `versions/`. It does now, which costs one more LIST for each page.
Test: `tools_report_a_lost_manifest_of_which_only_the_version_record_remains`.
