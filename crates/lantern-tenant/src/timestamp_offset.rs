//! Recognizes the timestamps that a later correction of the clocks has shown to be right.
//!
//! While clocks differ, a record gets the time of the latest one. If all clocks agree again, and
//! that one has advanced like the monotonic clock meanwhile, then it was the right one. Only the
//! process that dated the record can know this, so the knowledge ends with the tenant's epoch.

use std::ops::RangeInclusive;

use lantern_api::Position;
use lantern_runtime::Runtime;
use parking_lot::Mutex;

use crate::record::{MAX_TIMESTAMP_SKEW_MS, split_time_range};

/// The positions of the last records whose timestamps were equally far ahead of the monotonic
/// clock, and that offset in milliseconds.
#[derive(Default)]
pub(crate) struct TimestampOffset(Mutex<Option<(RangeInclusive<Position>, i64)>>);

fn compute_offset_ms(runtime: &Runtime, time_ms: u64) -> i64 {
    time_ms as i64 - runtime.now().as_millis() as i64
}

impl TimestampOffset {
    /// Call when this process has dated `record` and appended it at `position`.
    pub fn add_record(&self, runtime: &Runtime, position: Position, record: &[u8]) {
        let Some(([_, time_ms], _)) = split_time_range(record) else { return };
        let new_offset_ms = compute_offset_ms(runtime, time_ms);
        match &mut *self.0.lock() {
            Some((positions, offset_ms))
                if offset_ms.abs_diff(new_offset_ms) <= MAX_TIMESTAMP_SKEW_MS =>
            {
                *positions = *positions.start()..=position;
            }
            state => *state = Some((position..=position, new_offset_ms)),
        }
    }

    /// Returns whether the record at `position` is known to date from the end of its time range.
    /// `min_time_ms` and `max_time_ms` bound the present Unix time.
    pub fn is_timestamp_exact(
        &self,
        runtime: &Runtime,
        [min_time_ms, max_time_ms]: [u64; 2],
        position: Position,
    ) -> bool {
        let present_offset_ms = compute_offset_ms(runtime, max_time_ms);
        self.0.lock().as_ref().is_some_and(|(positions, offset_ms)| {
            min_time_ms == max_time_ms
                && positions.contains(&position)
                && offset_ms.abs_diff(present_offset_ms) <= MAX_TIMESTAMP_SKEW_MS
        })
    }
}
