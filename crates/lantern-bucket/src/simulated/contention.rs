//! PUTs that compete for one key.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

/// The conditional PUTs on one key that have not taken effect yet.
#[derive(Default)]
struct PendingPuts {
    count: usize,
    /// Whether `count` has exceeded 1 since it was last 0. Every such PUT has overlapped another.
    has_overlap: bool,
}

/// Tracks conditional PUTs from their arrival to their effect.
#[derive(Default)]
pub(super) struct OverlapTracker(BTreeMap<String, PendingPuts>);

/// How a PUT overlapped with others on its key.
#[derive(Default)]
pub(super) struct Overlap {
    /// Another PUT is still pending.
    pub(super) is_ongoing: bool,
    /// Another PUT was pending at some time during this one.
    pub(super) has_occurred: bool,
}

impl OverlapTracker {
    pub(super) fn start_put(&mut self, key: &str) {
        let puts = self.0.entry(key.to_owned()).or_default();
        puts.count += 1;
        puts.has_overlap |= puts.count > 1;
    }

    pub(super) fn finish_put(&mut self, key: &str) -> Overlap {
        let Some(puts) = self.0.get_mut(key) else { return Overlap::default() };
        puts.count -= 1;
        let overlap = Overlap { is_ongoing: puts.count > 0, has_occurred: puts.has_overlap };
        if puts.count == 0 {
            self.0.remove(key);
        }
        overlap
    }
}

/// The time until which each recently written key rejects PUTs.
#[derive(Default)]
pub(super) struct KeyRateLimiter(BTreeMap<String, Instant>);

impl KeyRateLimiter {
    pub(super) fn is_limited(&self, key: &str) -> bool {
        self.0.get(key).is_some_and(|end_time| Instant::now() < *end_time)
    }

    pub(super) fn record_write(&mut self, key: &str, interval: Duration) {
        if !interval.is_zero() {
            let now = Instant::now();
            self.0.retain(|_, end_time| now < *end_time);
            self.0.insert(key.to_owned(), now + interval);
        }
    }
}
