# A TypeScript load aborted the commit that another load was about to repeat

**Found** by a model tester of the clients. After a short outage, a second load in the process made the first fail with `request_aborted`.

**Cause.** A commit was left for [later loads to resolve](late-commit-of-failed-load.md) at its first timeout, although its own load sends it once more.

**Fix.** That happens only when its load fails, as in Python.

**Test.** "a load does not abort the commit that a running load repeats" failed before the fix.

**Cost.** None.
