# A restart of all nodes needed one write of the member list for each

**Found by** a model tester who checked a record of requests.

**Symptom.** On a store that allows one write a second to a key, commits waited 11 to 15 s after a restart of 15 nodes.

**Cause.** Each node added only itself.

**Fix.** A node whose join has taken a second stores a request under its predecessor's id, and every waiting node includes those requests in its own write. No listing is needed, and a request is void once the predecessor has left.

**Failed attempt.** At first a node noticed its addition only when its own throttled write failed. It answered no probe until then, and the slowest commit took 20 s. It now reads the list while it waits.

**Test.** `full_restart_meets_the_bound_with_one_write_a_second_to_each_key`, on ten seeds.

**Cost.** A waiting node makes one PUT, one DELETE, and up to four GETs a second for each member.
