# Under a file size limit, one large run ended every node

**Found by** a model tester of the core, with an `RLIMIT_FSIZE` of 1 MB and a run of 2 MB.

**Cause.** SIGXFSZ had its default action, so the cache never saw `EFBIG`.

**Fix.** `lantern serve` installs a handler that does nothing.

**Test.** `run_above_the_file_size_limit_does_not_stop_the_node`.

**Cost.** None.
