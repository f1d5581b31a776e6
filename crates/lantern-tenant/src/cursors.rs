//! Keeps the snapshots that cursors continue on.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::{ApiError, ErrorCode, Position};
use lantern_scheduler::{MemoryLedger, MemoryUse, Reservation};
use lantern_snapshot::MemoryUsage;

use crate::{
    TenantOptions,
    engine::{Engine, View},
    error::Result,
    memory::open_reservation,
};

struct CursorSnapshot {
    view: View,
    last_use_time: Duration,
    usage: MemoryUsage,
    /// Snapshots taken after the same checkpoint share their memtable's rows.
    checkpoint_position: Position,
}

pub(crate) struct CursorSnapshots {
    snapshots: BTreeMap<Position, CursorSnapshot>,
    ledger: MemoryLedger,
    reservation: Reservation,
}

impl CursorSnapshots {
    pub fn new(ledger: &MemoryLedger) -> Self {
        Self {
            snapshots: BTreeMap::new(),
            ledger: ledger.clone(),
            reservation: open_reservation(ledger, MemoryUse::Cursor),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.snapshots.is_empty()
    }

    /// Returns each view with the time of its last use.
    pub fn iterate_views(&self) -> impl Iterator<Item = (&View, Duration)> {
        self.snapshots.values().map(|snapshot| (&snapshot.view, snapshot.last_use_time))
    }

    /// Removes the snapshots that are past their retention, and the least recently used ones while
    /// a limit is exceeded. Returns them, to be dropped outside the state lock.
    pub fn remove_expired(&mut self, now: Duration, options: &TenantOptions) -> Vec<View> {
        let mut removed_views = Vec::new();
        loop {
            self.update_charge();
            let oldest = self.snapshots.iter().min_by_key(|(_, snapshot)| snapshot.last_use_time);
            let Some((&position, snapshot)) = oldest else { return removed_views };
            // A tenant with a small share does not pay for the others, and keeps its last cursor.
            let exceeds_memory = self.ledger.get_bytes(MemoryUse::Cursor)
                > options.max_cursor_memory_bytes
                && self.reservation.get_bytes() > options.max_cursor_memory_bytes / 64
                && self.snapshots.len() > 1;
            if now.saturating_sub(snapshot.last_use_time) <= options.cursor_retention
                && self.snapshots.len() <= options.max_cursor_snapshot_count
                && !exceeds_memory
            {
                return removed_views;
            }
            removed_views.extend(self.snapshots.remove(&position).map(|snapshot| snapshot.view));
        }
    }

    fn update_charge(&mut self) {
        let snapshots: Vec<&CursorSnapshot> = self.snapshots.values().collect();
        let groups =
            snapshots.chunk_by(|left, right| left.checkpoint_position == right.checkpoint_position);
        let memtable_bytes = groups
            .filter_map(|group| group.iter().map(|snapshot| snapshot.usage.memtable_bytes).max());
        let mark_bytes = snapshots.iter().map(|snapshot| snapshot.usage.mark_bytes);
        self.reservation.set_bytes(memtable_bytes.chain(mark_bytes).sum());
    }
}

impl Engine {
    /// Keeps `view` for the retention period from now on.
    pub fn retain_cursor_view(self: &Arc<Self>, view: View) {
        let now = self.get_runtime().now();
        let usage = view.snapshot.get_memory_usage();
        let checkpoint_position = self.log.get_checkpoint_position();
        let mut state = self.state.lock();
        let entry = state.cursors.snapshots.entry(view.get_position());
        entry
            .or_insert(CursorSnapshot { view, last_use_time: now, usage, checkpoint_position })
            .last_use_time = now;
        let removed_views = state.cursors.remove_expired(now, &self.context.options);
        self.start_expiry(&mut state);
        drop(state);
        drop(removed_views);
    }

    /// Returns the view for a cursor at `position`.
    pub async fn get_cursor_view(&self, position: Position) -> Result<View> {
        if let Some(snapshot) = self.state.lock().cursors.snapshots.get_mut(&position) {
            snapshot.last_use_time = self.get_runtime().now();
            return Ok(snapshot.view.clone());
        }
        if let Ok(view) = self.get_pinned_view(position) {
            return Ok(view);
        }
        // After a takeover, a tenant that nobody has written is still at the cursor's position.
        let view = self.apply_confirmed().await?;
        if view.get_position() != position {
            let message = format!("the snapshot of the cursor at position {position} has expired");
            return Err(ApiError::new(ErrorCode::SnapshotExpired, message).into());
        }
        Ok(view)
    }
}
