# A retention that was set during a purge kept the purged run

**Found by** a model tester of the history, who saw it once, and reproduced by a model tester of the core: the run with the purged row was
still in the bucket after 961 s.

**Cause.** The new history started after the purge's position but before its merge. The purge took a history that starts after its position as
proof that it was the late copy of a finished purge, and kept it.

**Fix.** The trailer of the checkpoint state stores the position of the last purge that has finished. Any other purge restarts the history.
Making the settings wait for the purge was rejected on paper: they would time out behind a large merge, and a crash between two attempts
of the purge would reopen the window.

**Test.** `purge_erases_a_history_that_started_during_it_and_its_late_copy_does_not` failed before the fix.

**Cost.** A few bytes of the manifest, which earlier builds ignore. After an owner of such a build, the old rule applies to a purge that it began.
