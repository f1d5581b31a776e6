//! What a tenant remembers of past pins and pin calls, so that a late request has no second effect.

use lantern_api::Position;
use serde::{Deserialize, Serialize};

/// A client whose clock is behind by less than this gets no new pin refused as forgotten.
const MIN_RECORD_LIFETIME_MS: u64 = 15 * 60 * 1000;
/// These take up to 20 KB of the manifest.
pub(super) const MAX_RECORD_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordTimes {
    /// For each record, the time in its UUIDv7, or else that of its arrival.
    times_ms: Vec<u64>,
    /// Every forgotten record has an earlier time.
    horizon_ms: u64,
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
        while times_ms.len() > MAX_RECORD_COUNT
            || times_ms.len() > min_count && times_ms[0].abs_diff(now_ms) > MIN_RECORD_LIFETIME_MS
        {
            self.records.remove(0);
            let forgotten_ms = times_ms.remove(0);
            // A horizon in the future would refuse all clients with a correct clock.
            if forgotten_ms <= now_ms {
                *horizon_ms = (*horizon_ms).max(forgotten_ms + 1);
            }
        }
    }
}
