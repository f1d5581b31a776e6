# An unpin by position removed another caller's pin, and left its own

**Found by** a model tester who had not written the code, and again by a model reviewer: the expected failure had been made to pass by passing the pin's id.
Two users of one client pinned one position for 600 s and for 3,600 s. The second unpinned that position, which removed the first pin, so deleted data stayed readable for an hour.

**Cause.** A position does not tell which pin is meant, and the SDKs guessed the one that expires first.

**Fix.** All three SDKs refuse the position, without a request, if the client's pins there expire over a minute apart. Closer pins stay interchangeable. This refused [too much](expired-pin-blocks-unpin.md) at first.
Refusing every position with two pins would have broken those callers for no gain.

**Tests.** `test_unpin_refuses_a_position_whose_pins_expire_at_different_times`, and its equivalents for TypeScript and Rust. They replace the tests that required the guess.

**Cost.** A program that unpins such a position now gets an error, and must pass the pin's id.
