# One lost generation stopped all backups

**Found by** a model tester of the operator's tools. Each run failed before it copied anything. The shorter `--keep` that it advised erased the intact generations, and kept the lost one.

**Cause.** A run needed every generation's list of objects, although only its deletions depend on that.

**Fix.** It copies the tenants and stores its generation, deletes no object, and then exits 1. Ignoring the generation was rejected, since putting its object back must repair it.

**Cost.** Erasure in the backup waits until that generation has expired.

**Test.** `unreadable_generation_stops_no_copy_and_keeps_its_objects_until_it_expires`.
