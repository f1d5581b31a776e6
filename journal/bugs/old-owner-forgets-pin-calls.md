# An owner of an earlier release forgets pin calls (partly open)

**Found by** a model tester of the [fix for forgotten pin calls](forgotten-pin-keys.md). After 1,100 keyed calls and one call on an owner of `4e462dd`, a late copy of the first removed a later pin.

**Cause.** That build shortens the manifest's list of calls, and `f51facf` drops it. The lookup of the calls that had become request ids also depended on the list's length.

**Partial fix.** The lookup no longer does. The tester's script passes with 1,400 calls, of which the first is then a request id.

**Second fix.** Before write version 4, each keyed removal of a reusable id also becomes a request id, which every release keeps. Its copy then gets `request_expired`.
Test: `pin_call_does_not_run_again_after_an_owner_of_an_earlier_release`.

**Cost.** Such a removal takes a log record and [a position](pin-records-move-the-position.md) during an upgrade. Creations were left out, since each would give the next pin its own position and run;
their copy only keeps a position until its TTL ends. A model tester showed that the new position ends cursors at an old owner. That refusal is less harmful than a lost pin, so the fix stays.
Expected failure: `pin_removal_during_an_upgrade_takes_no_position`.

**Open.** No fix is possible for a call or a copy that `f51facf` executes. That build neither stores nor checks the key, so the bucket is the same whether or not the call has run.
Expected failure: `pin_call_that_an_earlier_release_has_executed_does_not_run_again`.
