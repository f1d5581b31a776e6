# Rows that took several times their charge

**Found by** a model tester of limits, and in the project's own records. Under a limit of 1 GiB, a patch of Chinese text took 1.9 GiB, and 256 text fields in 20,000 rows took 1.5 GiB.
One past read in each of 45 tenants took 5.3 GiB under a limit of 4.

**Causes.** The estimate of a record missed CJK bigrams, words between separators such as `;`, and the fixed size of each analyzed text and vector code. The snapshot of a past read or a cursor
was charged the larger of its data and its `Row` structures, and nothing for keys and terms.

**Fix.** One estimate of a row covers all of these, and serves records, readers and retained snapshots. With the [reservation before the append](../memtable-reservation.md), it refuses a commit that cannot fit.

**Tests.** `lantern-tenant/tests/engine/memory_estimates.rs` divides the measured heap by the charge, and requires 0.25 to 1.15. Before, that was 1.3 for Chinese, 4.1 for `x;x;…`, 4.6 for text fields, 4.2 for vector fields,
and 1.9 and 7.9 for past snapshots. The first four are now at most 0.94. Vectors are at 0.28, below the first guess of 0.3 for the lower bound; their charge follows the
tester's 260 bytes of resident memory each. The test of cursor expiry had a limit that fitted the old charge, and now has 150 kB instead of 100 kB for its two cursors.

**Cost.** Tenants with many indexed fields checkpoint earlier, and cursors over large memtables expire earlier under memory pressure.

**Open.** Text fields that are declared while their rows are in memory are not charged their fixed size (`known_issues_memory.rs`).
