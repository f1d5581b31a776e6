# A hold outlives a restore under a new name

**Found by** a model tester of the fixes to backups. It is a regression of holds.

**Symptom.** A refused `restore --tenant` is repeated with `--as`, and the tenant is purged within 24 hours.
Backups keep its data until then, and exit 1. After a restore with `--at` they exit 0.

**Cause.** `restore_database` removes only the hold of its own command, whose hash includes `new_name`.

**Still open.** No fix was tried. A completed restore could release all holds of its source name and generation.

**Test.** `restore_under_a_new_name_releases_the_hold_of_its_refusal` is an expected failure.
