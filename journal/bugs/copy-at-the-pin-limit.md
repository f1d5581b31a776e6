# A tenant at its pin limit could not be copied

**Found by** a model tester of the core. With 32 pinned positions, every copy was refused, even one of a pinned position.

**Cause.** A copy pins its source's present position, and that pin counted towards the limit.

**Fix.** One copy at a time may exceed the limits. A renewal adds no pin, so it is no longer checked.

**Test.** `tenant_at_its_pin_limit_can_be_copied`. **Cost.** One more pinned snapshot in the manifest during a copy.
