# A successor's merges delayed the tail

**Found by** a model tester who reran the scripts of earlier bugs. With one successor on 100 Mbit/s, commits that read waited 13 to 18 s.

**Cause.** The successor started the merges that were due at once, and they took 40% of its link from the tail. Also, the owner's own merges had starved its checkpoints, so the tail was 140 MB instead of 37.5.

**Fix.** A background merge does not start while the node downloads the deferred records of any tenant, for up to 20 s. Running merges go on.

**Test.** `merges_of_a_successor_follow_the_download_of_the_tail`: 8.7 s of virtual time instead of 10.9. With a tail of 3.4 MB instead of 2.2, it took 11.3 s instead of 17.1.

**Cost.** After a takeover, merges start up to 20 s later, and so does the checkpoint of a tenant with over 64 runs.

**Still open.** The second cause is that of [a saturated link](saturated-link-leaves-the-tail-unbounded.md). Commits at 43% of the link fill it together with their checkpoints and merges.
