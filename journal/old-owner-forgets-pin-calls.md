# An owner of an earlier release forgets pin calls (open)

**Found by** a model tester of the [fix for forgotten pin calls](forgotten-pin-keys.md). After 1,100 keyed calls and one call on an owner of `4e462dd`, a late copy of the first removed a later pin.

**Cause.** That build shortens the manifest's list of calls, and `f51facf` drops it. The lookup of the calls that had become request ids also depended on the list's length.

**Partial fix.** The lookup no longer does. The tester's script passes with 1,400 calls, of which the first is then a request id.

**Open.** The calls that are only in the list are lost. Making each a request id at once during an upgrade would [move the position](pin-records-move-the-position.md) in ordinary use, and an old owner
that receives the copy would still run it.

**Test.** `pin_call_does_not_run_again_after_an_owner_of_an_earlier_release` is an expected failure.
