# A backup ignored two of its own variables

**Found by** a model tester who reviewed the code. With `LANTERN_BACKUP_AWS_ENDPOINT_URL_S3`, a backup succeeded with all its objects in the database's
store. With `LANTERN_BACKUP_AWS_DEFAULT_REGION`, it signed for the database's region.

**Cause.** The database's `--endpoint` gave way to only one of the endpoint's three names, and a default region never replaces a region.

**Fix.** Every name of either setting on the backup's side goes before the database's value.

**Cost.** None. A schedule with such a variable now writes to the store that it names, and starts a new backup there.

**Test.** `every_spelling_of_the_backups_endpoint_and_region_overrides_the_databases` fails without the fix.
