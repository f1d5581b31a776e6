//! Limits and thresholds, shared by all tenants of a node.

use std::{sync::Arc, time::Duration};

use tokio::sync::Semaphore;

use crate::CompactionPolicy;

/// Limits and thresholds of a tenant. Memtable sizes are in bytes of log records, of which one
/// with many small rows, values or terms counts as half of its memory.
#[derive(Clone, Debug)]
pub struct TenantOptions {
    /// The capacity of the memory ledger, which the node sets.
    pub ledger_capacity_bytes: u64,
    /// A memtable of this size is checkpointed without being asked.
    pub checkpoint_bytes: u64,
    /// Commits are refused while the memtable, including the part being checkpointed, exceeds
    /// this size. 20,000 commits/s of 4.7 kB fill it in 3.9 s, so a checkpoint may take 1.9 s.
    pub max_memtable_bytes: u64,
    /// A checkpoint that must be quick builds up to one run on each core, of at least this size.
    pub checkpoint_run_bytes: u64,
    /// The speed of one build and its upload, in memtable bytes a second. A checkpoint is divided
    /// so that it takes at most half as long as its memtable took to fill.
    pub build_bytes_per_second: u64,
    /// A merge that rewrites at most this many bytes of runs is done by a checkpoint, which saves
    /// a run PUT and a manifest write. Larger ones would delay the trimming of the log.
    pub max_inline_merge_bytes: u64,
    /// With more runs than this that tiering can merge, each checkpoint first waits for a short merge.
    /// That paces commits to what merges achieve.
    pub max_run_count: usize,
    /// The background merges of one tenant that may run or wait for a permit.
    pub max_merge_count: usize,
    /// A tenant that has had no record for one to 2.5 times this delay is cleaned down to the
    /// policy's `settled_dead_fraction`. It must be well below the node's idle timeout.
    pub settle_delay: Duration,
    /// Confirmed records are applied in the background once this many are waiting, which bounds
    /// the work that the next read has to do.
    pub apply_record_count: usize,
    /// A query that finds this many unindexed rows has them frozen into an indexed run in memory.
    /// For fewer, a freeze costs more than it saves until the next checkpoint (`journal/query-work.md`).
    pub freeze_row_count: u64,
    /// A `patch_where` of fewer rows logs them whole. That uploads about 1 MB, and spares
    /// later filters an overlay entry in each run.
    pub min_bulk_patch_row_count: usize,
    /// The pause before each attempt to activate a pending declaration. It bounds how often the rows
    /// with invalid values are read again.
    pub activation_delay: Duration,
    /// Selects the runs to merge.
    pub compaction: CompactionPolicy,
    /// How long a UUIDv7 request id is kept after its timestamp.
    pub request_retention: Duration,
    /// The retention of history that a new tenant gets.
    pub default_retention: Duration,
    /// A query that takes at least this long is logged.
    pub slow_query_threshold: Duration,
    /// How long the snapshot of a cursor is kept after its last use.
    pub cursor_retention: Duration,
    /// A full ledger evicts cursors until those of all tenants together have this much memory.
    /// Otherwise they may have eight times as much.
    pub max_cursor_memory_bytes: u64,
    /// The number of snapshots that one tenant may pin. Each enlarges the manifest.
    pub max_pin_count: usize,
    /// Unreferenced objects are gathered for this long and deleted in one request.
    pub deletion_interval: Duration,
    /// The time after opening or deleting a tenant at which its objects are listed to find
    /// orphans. It should exceed the lag of listings and the lifetime of an abandoned PUT.
    pub orphan_collection_delay: Duration,
}

impl Default for TenantOptions {
    fn default() -> Self {
        Self {
            ledger_capacity_bytes: u64::MAX,
            checkpoint_bytes: 64 << 20,
            max_memtable_bytes: 352 << 20,
            checkpoint_run_bytes: 16 << 20,
            build_bytes_per_second: 40 << 20,
            max_inline_merge_bytes: 16 << 20,
            max_run_count: 64,
            max_merge_count: 8,
            settle_delay: Duration::from_secs(30),
            apply_record_count: 512,
            freeze_row_count: 100_000,
            min_bulk_patch_row_count: 128,
            activation_delay: Duration::from_millis(200),
            compaction: CompactionPolicy::default(),
            request_retention: Duration::from_secs(24 * 3600),
            default_retention: Duration::ZERO,
            slow_query_threshold: Duration::from_secs(1),
            cursor_retention: Duration::from_secs(600),
            max_cursor_memory_bytes: 512 << 20,
            max_pin_count: 32,
            deletion_interval: Duration::from_secs(5),
            orphan_collection_delay: Duration::from_secs(120),
        }
    }
}

/// The ledger's capacity divided by these limits the held commits of a node, and those of one tenant.
pub(crate) const NODE_HOLD_DIVISOR: u64 = 8;
pub(crate) const TENANT_HOLD_DIVISOR: u64 = 24;

/// Returns a semaphore with one permit for each byte of the ledger's capacity divided by `divisor`.
pub(crate) fn create_hold_budget(options: &TenantOptions, divisor: u64) -> Arc<Semaphore> {
    Arc::new(Semaphore::new((options.ledger_capacity_bytes / divisor) as usize))
}
