# A refused TypeScript `load` closed its generator, and the repeated call stored nothing

**Found** by a model tester of the clients. A program caught `RefusedError`, created the tenant, and loaded the same async generator again. That succeeded with 0 of 1,000 rows.

**Cause.** A regression of [starting the source before the lookup](typescript-load-lost-input.md). The failed lookup closed the source, but its error said that nothing had happened.

**Fix.** That failure is a `LoadError`, like any other after the source has been read. A generator that a failed load has closed is refused with a `TypeError`.

Keeping `RefusedError`, and the first record for the next call, was rejected: a program that wraps its generator again for each call would silently lose that record, and an abandoned source would stay open.

**Test.** "a load whose lookup fails reports that it has consumed its generator" failed before the fix.

**Cost.** The tester's program, which worked with `4e462dd`, now fails until it creates a new generator.
