//! What a tenant remembers of past pins and pin calls, so that a late request has no second effect.
//!
//! The manifest lists the newest records. One with a past time leaves it by raising a horizon, and
//! any other becomes an aborted request id first.

use lantern_api::{Position, get_request_id_timestamp};
use serde::{Deserialize, Serialize};

/// A client whose clock is behind by less than this gets no new pin refused, unless the list is full.
const MIN_RECORD_LIFETIME_MS: u64 = 24 * 3600 * 1000;
/// These and one batch take up to 30 KB of the manifest.
pub(crate) const MAX_RECORD_COUNT: usize = 1024;
/// Excess records leave a list together, since they give the next pin a new position and a run.
const EXCESS_BATCH_SIZE: usize = 256;
/// The time of a record without a UUIDv7, which no horizon can cover.
pub(crate) const UNKNOWN_TIME_MS: u64 = u64::MAX;
const UUID_LENGTH: usize = 36;

/// Returns the hash and the time of an `id` that ends with a UUIDv7, as those of the SDKs do.
pub(crate) fn parse_single_use_id(id: &str) -> Option<(u64, u64)> {
    let time_ms = get_request_id_timestamp(id.get(id.len().checked_sub(UUID_LENGTH)?..)?)?;
    Some((twox_hash::XxHash3_64::oneshot(id.as_bytes()), time_ms))
}

/// Returns the request id that stands for the record with `hash`. It never expires.
pub(crate) fn format_request_id(hash: u64) -> String {
    format!("_pin_call_{hash:016x}")
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordTimes {
    /// For each record, the time in its UUIDv7, or else [`UNKNOWN_TIME_MS`].
    times_ms: Vec<u64>,
    /// Every forgotten record has an earlier time.
    pub horizon_ms: u64,
}

/// The hash of each call, with its pin's position. Frequent calls whose repetition is harmless have
/// their own list, so that they displace none of the others.
#[derive(Clone)]
pub(crate) struct PinCalls {
    pub unrepeatable: PinRecords<(u64, Position)>,
    pub repeatable: Vec<(u64, Position)>,
}

/// The oldest record is first.
#[derive(Clone)]
pub(crate) struct PinRecords<T> {
    pub records: Vec<T>,
    pub times: RecordTimes,
}

impl<T> PinRecords<T> {
    pub fn new(records: Vec<T>, mut times: RecordTimes) -> Self {
        // Earlier writers store no times.
        times.times_ms.resize(records.len(), 0);
        Self { records, times }
    }

    pub fn may_have_forgotten(&self, time_ms: u64) -> bool {
        time_ms < self.times.horizon_ms
    }

    /// Appends `record`, and forgets old ones beyond the last `min_count`.
    pub fn add_record(&mut self, record: T, time_ms: u64, now_ms: u64, min_count: usize) {
        let RecordTimes { times_ms, horizon_ms } = &mut self.times;
        self.records.push(record);
        times_ms.push(time_ms);
        let mut index = 0;
        while index + min_count < times_ms.len() {
            let is_excess = index + MAX_RECORD_COUNT < times_ms.len();
            // A horizon in the future would refuse all clients with a correct clock.
            match now_ms.checked_sub(times_ms[index]) {
                Some(age_ms) if is_excess || age_ms > MIN_RECORD_LIFETIME_MS => {
                    self.records.remove(index);
                    *horizon_ms = (*horizon_ms).max(times_ms.remove(index) + 1);
                }
                _ => index += 1,
            }
        }
    }

    /// Returns the records before the last [`MAX_RECORD_COUNT`], once they fill a batch.
    pub fn iterate_excess(&self) -> impl Iterator<Item = &T> {
        let excess_count = self.records.len().saturating_sub(MAX_RECORD_COUNT);
        let excess_count = if excess_count < EXCESS_BATCH_SIZE { 0 } else { excess_count };
        self.records.iter().take(excess_count)
    }

    /// Removes those of [`Self::iterate_excess`] from the start for which `is_stored` holds.
    pub fn remove_excess(&mut self, is_stored: impl Fn(&T) -> bool) {
        let count = self.iterate_excess().take_while(|record| is_stored(record)).count();
        self.records.drain(..count);
        self.times.times_ms.drain(..count);
    }
}
