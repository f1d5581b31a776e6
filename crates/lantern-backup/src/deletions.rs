//! Defers the deletion of a backup's unused objects, so that no running restore loses one.
//!
//! A run adds each object that neither a manifest nor a generation needs to the deletion queue, which
//! is a part of the backup's record. The first run that starts [`DELETION_DELAY`] later deletes the
//! object, and the run after that no longer lists it and removes its entry.
//!
//! A queued key does not come into use again. The run has written the tenant's manifest before it
//! queues the key, which fails each concurrent run that has copied the object, and later copies get
//! other keys (see [`crate::keys`]). The exception is a manifest that was lost, whose counter starts
//! again, so each run also removes the keys in use from the queue before it deletes anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// How long a backup keeps an unused object. A restore that takes less is unaffected by any run.
pub const DELETION_DELAY: Duration = Duration::from_hours(24);

/// The unused objects of a backup, each with the Unix time in milliseconds from which it may be deleted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeletionQueue(BTreeMap<String, u64>);

impl DeletionQueue {
    pub fn contains_key(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }

    /// Adds `keys`, which have been unused since `time_ms` or earlier. A queued key keeps its time.
    pub fn insert_keys(&mut self, keys: impl IntoIterator<Item = String>, time_ms: u64) {
        for key in keys {
            self.0.entry(key).or_insert(time_ms + DELETION_DELAY.as_millis() as u64);
        }
    }

    pub fn remove_used_keys(&mut self, used_keys: &BTreeSet<String>) {
        self.0.retain(|key, _| !used_keys.contains(key));
    }

    /// Removes the keys that are due at `time_ms` and that `listed_keys` lacks. Any other key may be
    /// too new for a listing.
    pub fn remove_deleted_keys(&mut self, listed_keys: &BTreeSet<String>, time_ms: u64) {
        self.0.retain(|key, due_time_ms| time_ms < *due_time_ms || listed_keys.contains(key));
    }

    pub fn list_due_keys(&self, time_ms: u64) -> Vec<String> {
        let due_entries = self.0.iter().filter(|(_, due_time_ms)| **due_time_ms <= time_ms);
        due_entries.map(|(key, _)| key.clone()).collect()
    }
}
