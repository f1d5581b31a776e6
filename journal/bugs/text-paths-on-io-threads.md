# A small commit that held an I/O thread

**Found by** a model tester of limits. With 256 text paths of 505 dots, a commit of 63 kB held an I/O thread for 25 s, and two nodes of three were declared failed.

**Cause.** `visit_members` looked up each prefix of a path in each object, and the decision to run a commit on its I/O thread ignored the schema.

**Fix.** It iterates over an object's members instead. Each dotted text path counts as four of the 64 operations that may run on an I/O thread.

**Test.** `work_of_a_commit_does_not_grow_with_the_dots_of_text_paths` allows a factor of 10 between paths with and without dots. Before the fix it was 46. The check allocates nothing and calls no counter, so the test compares the thread's CPU times.

**Cost.** Small commits of a tenant with 16 or more dotted text paths wait in the CPU queue.

**Open.** Builds and highlights, which never run on I/O threads, parse a row again for each dotted path without yielding (`known_issues_memory.rs`).
