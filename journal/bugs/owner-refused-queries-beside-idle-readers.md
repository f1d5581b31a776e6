# An owner refused queries while its readers had free cores

**Found** by a run at 80,000 commits a second. The largest tenant's owner refused 3,800 attempts a second, and no node used more than 3.1 of its four cores.

**Cause.** A reader took only 40 ms of work, a burst stayed on the owner after the readers had become ready, and the plan replaced a reader before its successor had the index.

**Fix.** A reader takes 0.25 s of work, a waiting query is hedged on a reader, and a former reader serves until the planned ones do. [The design entry](../readers-before-refusals.md) has the measurements and the wrong guess.

**Tests.** `owner_refuses_no_query_that_its_readers_have_the_cores_for`, `burst_that_waits_on_the_owner_moves_to_the_readers_when_they_return` and `replaced_reader_serves_until_its_replacement_has_the_index`.
