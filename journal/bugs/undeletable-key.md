# One undeletable key stopped a node's other deletions

**Found by** a model reviewer. The store refused to delete one tenant's run. After 1,100 more deletions, another tenant's purge erased nothing in 16 minutes.

**Cause.** After an error the queue kept all keys, also the deleted ones, and each attempt ended at the first batch. Also, every tenant's orphan collection waited for the whole queue.

**Fix.** `Bucket::delete_pending_keys` goes on after a batch that fails in part, and keeps only the keys that may still exist, with the failed ones last.
New keys precede those. A collection waits only for the keys of its own tenant.

**Test.** `undeletable_keys_block_no_other_erasure` failed before the fix. It has 1 and 2,500 refused keys.

**Cost.** A refusal of single keys is retried for 30 s, so each batch with such a key delays the node's next deletions by that time.
