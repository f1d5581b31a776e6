# A cold search differed from a warm one

**Found by** a model tester who had not written the code. Under a selective filter, one in 200 hybrid searches returned another row after a restart.

**Cause.** A prefetch, which ran only if a read had to wait, ranked more lists. The remaining lists were then appended by index, so the order of the scan depended on the cache.

**Fix.** All lists are [ranked at the start](../list-bounds.md), and the prefetch of later rounds is gone.

**Test.** Each case of `recall_sweep` compares 100 rows of cold and warm searches. That comparison was not seen to fail on the old code, whose differences were too rare. The script of the tester failed before the fix and passes after it.
