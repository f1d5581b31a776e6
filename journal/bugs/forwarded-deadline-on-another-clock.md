# A forwarded commit outlived its deadline after its receiver's host had rebooted

**Found by** two model testers, by reading the code. It was then reproduced in the simulation.

**Cause.** The sender converts a deadline to the monotonic clock of the process that it knows, but the message goes to whichever process has that address. After a reboot that clock starts
at zero, so the deadline was days ahead. And a sender that had no report from the receiver yet sent no deadline, so the transit did not count.

**Fix.** The message names the process whose clock it uses, in a new tagged field, and any other process answers `Retry`. From write version 5, a sender without the receiver's clock
requests a probe and retries instead of sending the write. A sender of 0.4.0 does neither, so the fix is complete once all nodes are upgraded.

**Test.** `forwarded_commit_expires_although_its_receiver_is_replaced_by_one_with_an_earlier_clock`. The wait for the first report has no test of its own.
