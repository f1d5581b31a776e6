# A lost response to a large commit blocks its tenant for 30 s (open)

**Found by** a model tester that checked a record of requests. The owner lost the store's responses for 1.5 s during a commit of 2 MB. In 2 of 8 such faults, the tenant's commits waited 28 s. `4e462dd` does the same.

**Cause**, by reading. A stall restarts the congestion window at 16 KiB. The delay before a second upload is computed once from that window, and stays when it recovers. Later records wait for the blob.

**No fix was built**, for lack of time. Computing that delay again each second is left to try, and needs a check on slow links.

**Test.** `large_commit_finishes_soon_after_its_responses_were_lost` is an expected failure.
