//! Chooses the cursor to evict, among those of all tenants of a node, when the ledger needs memory
//! or the cursors exceed their limit.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use lantern_api::Position;
use lantern_runtime::Runtime;
use lantern_scheduler::MemoryLedger;
use parking_lot::Mutex;

/// A position, and a number that tells apart views of it with other parts. That of a cursor is 0.
pub(crate) type ViewKey = (Position, u64);

/// The cursors of one tenant.
pub(crate) trait EvictableCursors: Send + Sync {
    fn get_runtime(&self) -> &Runtime;

    /// Returns whether the cursors of all tenants exceed `max_cursor_memory_bytes` in total.
    fn is_node_limit_exceeded(&self) -> bool;

    /// Returns the view to evict first with the time of its last use, and the memory of all views.
    fn find_eviction_candidate(&self) -> Option<(ViewKey, Duration, u64)>;

    fn evict_view(&self, key: ViewKey);
}

/// The cursors of all tenants of a node.
#[derive(Default)]
pub(crate) struct CursorRegistry(Mutex<Vec<Weak<dyn EvictableCursors>>>);

impl CursorRegistry {
    /// Lets `ledger` evict snapshots while they exceed `max_cursor_memory_bytes` in total.
    pub fn start(ledger: &MemoryLedger) -> Arc<Self> {
        let registry = Arc::<Self>::default();
        let shared_registry = registry.clone();
        ledger.set_evictor(move || shared_registry.evict_snapshot().is_some());
        registry
    }

    pub fn add_tenant(&self, cursors: Weak<impl EvictableCursors + 'static>) {
        let mut tenants = self.0.lock();
        // Removing closed tenants only before the vector would grow takes amortized constant time.
        if tenants.len() == tenants.capacity() {
            tenants.retain(|other| other.strong_count() > 0);
            let open_count = tenants.len();
            tenants.reserve(open_count);
        }
        tenants.push(cursors);
    }

    /// Weighs idle time by size, so that small cursors and running scans are the last to go.
    pub fn evict_snapshot(&self) -> Option<()> {
        let any_tenant = self.0.lock().iter().find_map(Weak::upgrade)?;
        let now = any_tenant.get_runtime().now();
        if !any_tenant.is_node_limit_exceeded() {
            return None;
        }
        let tenants = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        let candidates = tenants.iter().filter_map(|cursors| {
            let (key, last_use_time, byte_count) = cursors.find_eviction_candidate()?;
            let idle_ms = now.saturating_sub(last_use_time).as_millis();
            Some(((idle_ms + 1) * u128::from(byte_count), cursors, key))
        });
        let (_, cursors, key) = candidates.max_by_key(|(weight, ..)| *weight)?;
        cursors.evict_view(key);
        Some(())
    }
}
