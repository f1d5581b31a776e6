//! The snapshots of one tenant's cursors, ordered by their last use and by their size.
//!
//! A tenant can have one for each commit of ten minutes, so no method visits all of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lantern_api::Position;

use crate::{cursor_registry::ViewKey, memory::estimate_row_overhead, view::View};

/// What a snapshot shares with no other: its list of parts, and its newest memory parts.
const SNAPSHOT_BYTES: u64 = 4096;

#[derive(Clone)]
pub(super) struct CursorSnapshot {
    /// Another view may replace it only if that has the same `record_bytes`.
    pub view: View,
    pub last_use_time: Duration,
    memtable_bytes: u64,
    /// The dead marks and [`SNAPSHOT_BYTES`].
    unshared_bytes: u64,
    checkpoint_position: Position,
}

impl CursorSnapshot {
    pub fn new(view: View, checkpoint_position: Position, now: Duration) -> Self {
        let usage = view.snapshot.get_memory_usage();
        Self {
            last_use_time: now,
            memtable_bytes: usage.memtable_bytes + estimate_row_overhead(&view.snapshot),
            unshared_bytes: usage.mark_bytes + SNAPSHOT_BYTES,
            checkpoint_position,
            view,
        }
    }

    pub fn get_bytes(&self) -> u64 {
        self.memtable_bytes + self.unshared_bytes
    }
}

/// The snapshots that were taken after the same checkpoint, which share their memtable's rows.
#[derive(Default)]
struct MemtableGroup {
    by_last_use: BTreeSet<(Duration, ViewKey)>,
    by_memtable_bytes: BTreeSet<(u64, ViewKey)>,
    by_record_bytes: BTreeSet<(u64, ViewKey)>,
}

impl MemtableGroup {
    /// A memtable drops the rows that were overwritten, which the earlier snapshots still hold. Those
    /// take at most twice the size of the records between the first snapshot and the last.
    fn estimate_bytes(&self) -> u64 {
        let get_bytes = |entry: Option<&(u64, ViewKey)>| entry.map_or(0, |(bytes, _)| *bytes);
        let record_bytes =
            get_bytes(self.by_record_bytes.last()) - get_bytes(self.by_record_bytes.first());
        get_bytes(self.by_memtable_bytes.last()).max(2 * record_bytes)
    }
}

#[derive(Default)]
pub(super) struct CursorSnapshots {
    pub by_key: BTreeMap<ViewKey, CursorSnapshot>,
    groups: BTreeMap<Position, MemtableGroup>,
    unshared_bytes: u64,
}

impl CursorSnapshots {
    /// `key` must have no snapshot.
    pub fn insert_snapshot(&mut self, key: ViewKey, snapshot: CursorSnapshot) {
        let group = self.groups.entry(snapshot.checkpoint_position).or_default();
        group.by_last_use.insert((snapshot.last_use_time, key));
        group.by_memtable_bytes.insert((snapshot.memtable_bytes, key));
        group.by_record_bytes.insert((snapshot.view.record_bytes, key));
        self.unshared_bytes += snapshot.unshared_bytes;
        assert!(self.by_key.insert(key, snapshot).is_none(), "the key {key:?} has two snapshots");
    }

    pub fn remove_snapshot(&mut self, key: ViewKey) -> Option<CursorSnapshot> {
        let snapshot = self.by_key.remove(&key)?;
        let position = snapshot.checkpoint_position;
        let group = self.groups.get_mut(&position).expect("every snapshot is in a group");
        group.by_last_use.remove(&(snapshot.last_use_time, key));
        group.by_memtable_bytes.remove(&(snapshot.memtable_bytes, key));
        group.by_record_bytes.remove(&(snapshot.view.record_bytes, key));
        if group.by_last_use.is_empty() {
            self.groups.remove(&position);
        }
        self.unshared_bytes -= snapshot.unshared_bytes;
        Some(snapshot)
    }

    /// Removes and returns the snapshots whose last use was before `min_use_time`.
    pub fn remove_unused(&mut self, min_use_time: Duration) -> Vec<CursorSnapshot> {
        let end = (min_use_time, ViewKey::default());
        let uses = self.groups.values().flat_map(|group| group.by_last_use.range(..end));
        let keys = Vec::from_iter(uses.map(|(_, key)| *key));
        keys.into_iter().filter_map(|key| self.remove_snapshot(key)).collect()
    }

    /// Returns the most recently used snapshot.
    pub fn find_newest(&self) -> Option<&CursorSnapshot> {
        let (_, key) = self.groups.values().filter_map(|group| group.by_last_use.last()).max()?;
        self.by_key.get(key)
    }

    /// Returns the snapshot with the highest product of its size and its idle time, among the idlest
    /// and the largest of each memtable. So a small one is not evicted for the sake of large ones.
    pub fn find_eviction_candidate(&self, now: Duration) -> Option<(ViewKey, &CursorSnapshot)> {
        let keys = self.groups.values().flat_map(|group| {
            let idlest_key = group.by_last_use.first().map(|(_, key)| *key);
            idlest_key.into_iter().chain(group.by_memtable_bytes.last().map(|(_, key)| *key))
        });
        keys.map(|key| (key, &self.by_key[&key])).max_by_key(|(key, snapshot)| {
            let idle_ms = now.saturating_sub(snapshot.last_use_time).as_millis();
            ((idle_ms + 1) * u128::from(snapshot.get_bytes()), std::cmp::Reverse(*key))
        })
    }

    /// Returns the memory of the snapshots, with at most `max_memtable_bytes` for each memtable.
    pub fn sum_bytes(&self, max_memtable_bytes: u64) -> u64 {
        let sizes =
            self.groups.values().map(|group| group.estimate_bytes().min(max_memtable_bytes));
        self.unshared_bytes + sizes.sum::<u64>()
    }
}
