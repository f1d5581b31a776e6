# A restart after midnight, or a crash during the sweep, skipped the daily sweep

**Found by** two model testers who had not written the code. One restarted three nodes at 00:00:02 UTC, and the other killed the sweeping node during its first listing. In both cases an unreferenced run stayed, by the code until the next day.
A nightly restart would have prevented every sweep.

**Cause.** Each process assumed that the sweep of the day on which it started, or on which another node had the role, was done.

**Fix.** `cluster/swept-day` has the day of the last finished sweep, and a sweep is due whenever that differs from the present day. A missing object makes it due too, so the first sweep follows an upgrade at once.

**Test.** `daily_sweep_follows_a_midnight_without_nodes_and_a_crash_during_its_first_page`. The testers' scripts now see the sweep 103 s after midnight and 97 s after the kill.

**Cost.** One PUT and three GETs a day, two GETs after each change of the role, and one sweep 100 s after a database is created or upgraded.
