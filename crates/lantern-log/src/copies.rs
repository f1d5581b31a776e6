//! Decides whether a segment is sent twice at once.
//!
//! The faster of two PUTs shortens a commit only if their latencies are independent and the store
//! accepts overlapping PUTs of one key. No store promises either, so each stream measures it.

use std::time::Duration;

use lantern_bucket::ErrorKind;

/// A copy must save this share of the first PUT's latency on average. Independent latencies give
/// about 0.18 on the `standard` profile and 0.13 on `slow`, and a correlation of 0.9 gives 0.07.
const MIN_GAIN: f64 = 0.08;
const INITIAL_GAIN: f64 = 0.15;

/// While copies are off, one segment in this many still gets one, to notice a change.
const TRIAL_INTERVAL: u32 = 64;

/// The weights of a sample while copies are on, and of a trial.
const SAMPLE_WEIGHT: f64 = 1.0 / 128.0;
const TRIAL_WEIGHT: f64 = 1.0 / 24.0;

/// How many PUTs of a segment start together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentCopies {
    /// Two while that measurably lowers the latency, and otherwise one.
    Auto,
    One,
    /// Two, unless the link is congested or the store is throttling.
    Two,
}

/// How one of the two PUTs that started together ended.
#[derive(Clone, Copy)]
pub(crate) struct PutResponse {
    pub(crate) latency: Duration,
    pub(crate) error: Option<ErrorKind>,
}

/// A moving average of the share of the first PUT's latency that the copy saved.
#[derive(Debug)]
pub(crate) struct CopyGain {
    mean_gain: f64,
    segments_since_copy: u32,
}

impl Default for CopyGain {
    fn default() -> Self {
        Self { mean_gain: INITIAL_GAIN, segments_since_copy: 0 }
    }
}

impl CopyGain {
    /// Returns whether the next segment gets a copy.
    pub(crate) fn decide_copy(&mut self, setting: SegmentCopies) -> bool {
        if setting != SegmentCopies::Auto {
            return setting == SegmentCopies::Two;
        }
        let sends_copy = self.mean_gain >= MIN_GAIN || self.segments_since_copy >= TRIAL_INTERVAL;
        self.segments_since_copy = if sends_copy { 0 } else { self.segments_since_copy + 1 };
        sends_copy
    }

    pub(crate) fn record_pair(&mut self, first: PutResponse, copy: PutResponse) {
        use ErrorKind::{Conflict, Timeout, Unavailable};
        let gain = match (first.error, copy.error) {
            (None | Some(Conflict), None) if copy.latency < first.latency => {
                1.0 - copy.latency.div_duration_f64(first.latency)
            }
            (Some(Timeout | Unavailable), None) => 1.0,
            // A 503 for the first PUT may be due to the copy, under a write limit for each key.
            _ => 0.0,
        };
        let weight = if self.mean_gain >= MIN_GAIN { SAMPLE_WEIGHT } else { TRIAL_WEIGHT };
        self.mean_gain = (self.mean_gain + (gain - self.mean_gain) * weight).max(0.0);
    }
}
