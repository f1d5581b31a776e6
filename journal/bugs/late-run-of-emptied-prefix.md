# A late run of an emptied prefix makes a name look damaged (open)

**Found by** a model tester of the core. A run's PUT was delayed while the prefix was emptied and a new database started there. Creating a tenant of that name got `corruption`, and `verify` exited 1.

**Cause.** Any object under `runs/<name>/` counts as evidence of a lost manifest, and a run does not name its database.

**Not fixed.** One attempt put a hash of the database's id into each run's key. A run with another hash was no evidence, unless it was older than `cluster/id`, since a copied bucket gets a new id and
keeps its runs. It first broke eight tests of copies, which relied on the shape of keys. With that corrected, the expected failure and all simulated tests passed.

It was undone in review. It changes every key, and lets a hash and modification times of whole seconds decide that a run proves nothing. If they are wrong, as after a copy of the bucket by another tool, the real
loss of a manifest goes undetected, while this bug gives an error and loses nothing. A late blob would also have kept the same effect, because every reader computes its key.

**Test.** `late_run_of_an_emptied_prefix_leaves_its_name_usable` is an expected failure. It first passes without the late run.
