# A planned move blocked commits for 13 s (open)

**Found by** simulation seed 8101715, one of 3,000 new ones. It also fails on `1367287`.

**Symptom.** A tenant took no commit for 11.2 s after a fault of another node. Its move had begun before that fault.

**Trace.** The tenant had about 25 runs. Between the move's checkpoint at 45.1 s and its release at 58.6 s, the owner read them 702 times, while requests got "still opening or moving it".
The seed has shrunk thresholds and a hostile bucket. Which task made those reads, and whether production sizes can do the same, was not traced.

No fix was tried. A seed repeats only on its commit, so there is no test yet.
