//! A latency distribution in which a failed request counts as infinite.

use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

/// `DIGITS` is the precision, in significant decimal digits of microseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "EncodedLatencies", try_from = "EncodedLatencies")]
pub struct Latencies<const DIGITS: u8 = 3> {
    histogram: Histogram<u32>,
    pub failed_count: u64,
}

impl<const DIGITS: u8> Default for Latencies<DIGITS> {
    fn default() -> Self {
        Self { histogram: Histogram::new(DIGITS).expect("DIGITS is at most 5"), failed_count: 0 }
    }
}

impl<const DIGITS: u8> Latencies<DIGITS> {
    /// `None` records a failure.
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.histogram += latency.as_micros() as u64,
            None => self.failed_count += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.histogram += &other.histogram;
        self.failed_count += other.failed_count;
    }

    pub fn get_success_count(&self) -> u64 {
        self.histogram.len()
    }

    pub fn get_request_count(&self) -> u64 {
        self.histogram.len() + self.failed_count
    }

    /// Infinite if the quantile falls among the failures, and NaN without requests.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.get_request_count() as f64).ceil();
        let success_count = self.get_success_count() as f64;
        if rank > success_count {
            f64::INFINITY
        } else if success_count == 0.0 {
            f64::NAN
        } else {
            self.histogram.value_at_quantile((rank - 0.5) / success_count) as f64 / 1e3
        }
    }
}

/// The JSON form. A percentile is `null` if it is infinite or there were no requests.
#[derive(Serialize, Deserialize)]
struct EncodedLatencies {
    success_count: u64,
    failed_count: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    p999_ms: Option<f64>,
    max_ms: Option<f64>,
    /// HdrHistogram's compressed V2 encoding, in base64.
    histogram: String,
}

impl<const DIGITS: u8> From<Latencies<DIGITS>> for EncodedLatencies {
    fn from(latencies: Latencies<DIGITS>) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| Some(latencies.get_quantile_ms(quantile)));
        let mut encoded = Vec::new();
        (V2DeflateSerializer::new().serialize(&latencies.histogram, &mut encoded))
            .expect("32-bit counts fit the encoding");
        Self {
            success_count: latencies.get_success_count(),
            failed_count: latencies.failed_count,
            histogram: base64_simd::STANDARD.encode_to_string(encoded),
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
        }
    }
}

impl<const DIGITS: u8> TryFrom<EncodedLatencies> for Latencies<DIGITS> {
    type Error = anyhow::Error;

    fn try_from(encoded: EncodedLatencies) -> Result<Self> {
        let bytes = base64_simd::STANDARD.decode_to_vec(&encoded.histogram)?;
        let mut histogram = Deserializer::new().deserialize(&mut bytes.as_slice())?;
        histogram.auto(true);
        Ok(Self { histogram, failed_count: encoded.failed_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_count_as_infinite_and_survive_a_merge_through_json() {
        let (mut fast, mut slow) = (Latencies::<3>::default(), Latencies::<3>::default());
        (0..98).for_each(|_| fast.record(Some(Duration::from_millis(1))));
        slow.record(Some(Duration::from_secs(2)));
        slow.record(None);
        let round_trip = |latencies| {
            serde_json::from_value::<Latencies>(serde_json::to_value(latencies).unwrap()).unwrap()
        };
        let mut merged = round_trip(fast);
        merged.merge(&round_trip(slow));
        let quantiles = [0.5, 0.98, 0.99, 0.999]
            .map(|quantile| (merged.get_quantile_ms(quantile) / 10.0).round());
        assert_eq!(quantiles, [0.0, 0.0, 200.0, f64::INFINITY]);
    }
}
