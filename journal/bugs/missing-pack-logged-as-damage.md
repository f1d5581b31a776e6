# A pack that was never uploaded was logged as damaged

A model tester saw takeovers on slow links warn of a checksum mismatch in a pack that did not exist. All rows were right.

**Cause.** An index may name a pack whose PUT has not finished. The reader treated a missing pack as empty bytes, and verified their checksum.

**Fix.** It decodes nothing from a missing pack, and reads the segments as before. A read that the bucket rejects also gave empty bytes, so
that is now logged with its own error. There is no cost.

**Test.** `takeover_warns_of_a_damaged_pack_but_not_of_a_missing_one` got the false warning before.
