//! Totals that all tenants of a node update.

use std::sync::atomic::AtomicU64;

#[derive(Default)]
pub(crate) struct Counters {
    pub checkpoint_count: AtomicU64,
    pub merge_count: AtomicU64,
    pub freeze_count: AtomicU64,
    pub failed_maintenance_count: AtomicU64,
    pub written_run_bytes: AtomicU64,
    pub deleted_object_count: AtomicU64,
    pub pending_merge_count: AtomicU64,
    pub pending_merge_bytes: AtomicU64,
}
