//! Measures the requests that commits and queries wait for.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use lantern_bucket::{BackendError, Condition, Payload};
use serde::Serialize;

use super::{TestedStore, send_once};

/// A node with 1,700 commits a second writes segments of about this size.
const SEGMENT_BYTES: usize = 384 << 10;
const BLOCK_BYTES: u64 = 16 << 10;

/// Low enough that the link is not the bottleneck.
const CONCURRENT_SAMPLE_COUNT: usize = 4;

/// A second copy of each record doubles the log's upload, so it must save at least this share of the mean latency.
const MIN_COPY_GAIN: f64 = 0.1;

#[derive(Serialize)]
pub(super) struct Measurements {
    put: Latency,
    put_with_two_copies: Latency,
    get: Latency,
    pub second_copy: CopyEffect,
}

#[derive(Serialize)]
pub(super) struct Latency {
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub failed_fraction: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum CopyEffect {
    Faster,
    NoFaster,
}

impl CopyEffect {
    pub fn describe_effect(self) -> &'static str {
        match self {
            Self::Faster => "shortens its upload, so the default of --segment-copies is right",
            Self::NoFaster => "does not shorten its upload",
        }
    }
}

impl Measurements {
    pub fn list_latencies(&self) -> [(&'static str, &Latency); 3] {
        [
            ("PUT of a segment", &self.put),
            ("first of two copies", &self.put_with_two_copies),
            ("GET of a block", &self.get),
        ]
    }

    pub fn get_serve_flags(&self) -> Vec<String> {
        match self.second_copy {
            CopyEffect::Faster => Vec::new(),
            CopyEffect::NoFaster => vec!["--segment-copies".into(), "1".into()],
        }
    }
}

/// The duration of each concurrent attempt, or `None` if it failed.
type Sample = Vec<Option<Duration>>;

pub(super) async fn measure_store(store: &TestedStore, sample_count: u32) -> Result<Measurements> {
    let random_words = (0..SEGMENT_BYTES / 8).map(|_| store.runtime.random_u64());
    let segment = Payload::from(random_words.flat_map(u64::to_le_bytes).collect::<Vec<u8>>());
    let put_segment = async |key: String| {
        time_request(store, store.backend.put(&key, segment.clone(), Condition::Absent)).await
    };
    // The three kinds alternate, so that a slow period affects them alike.
    let take_samples = async |_| {
        let key = store.create_key("latency");
        let put = vec![put_segment(key.clone()).await];
        let copies = join_all((0..2).map(|_| put_segment(store.create_key("latency")))).await;
        let get = time_request(store, store.backend.get(&key, Some(0..BLOCK_BYTES))).await;
        [put, copies, vec![get]]
    };
    let samples = stream::iter(0..sample_count).map(take_samples);
    let samples: Vec<_> = samples.buffer_unordered(CONCURRENT_SAMPLE_COUNT).collect().await;
    let [put, put_with_two_copies, get] =
        [0, 1, 2].map(|index| summarize_samples(samples.iter().map(|kinds| &kinds[index])));
    ensure!(put.failed_fraction.max(get.failed_fraction) < 1.0, "every PUT or every GET failed");
    let second_copy = match put_with_two_copies.mean_ms < put.mean_ms * (1.0 - MIN_COPY_GAIN) {
        true => CopyEffect::Faster,
        false => CopyEffect::NoFaster,
    };
    Ok(Measurements { put, put_with_two_copies, get, second_copy })
}

async fn time_request<T>(
    store: &TestedStore,
    request: impl Future<Output = Result<T, BackendError>>,
) -> Option<Duration> {
    let start_time = store.runtime.now();
    send_once(request).await.is_ok().then(|| store.runtime.now() - start_time)
}

/// The times are those of each sample's first success, and NaN if there is none at all.
fn summarize_samples<'a>(samples: impl Iterator<Item = &'a Sample> + Clone) -> Latency {
    let first_successes = samples.clone().filter_map(|sample| sample.iter().flatten().min());
    let mut times_ms: Vec<f64> = first_successes.map(|time| time.as_secs_f64() * 1e3).collect();
    times_ms.sort_by(f64::total_cmp);
    let get_percentile =
        |percent: usize| times_ms.get(times_ms.len() * percent / 100).copied().unwrap_or(f64::NAN);
    let attempts = samples.flatten();
    let failed_count = attempts.clone().filter(|attempt| attempt.is_none()).count();
    Latency {
        mean_ms: times_ms.iter().sum::<f64>() / times_ms.len() as f64,
        p50_ms: get_percentile(50),
        p99_ms: get_percentile(99),
        failed_fraction: failed_count as f64 / attempts.count() as f64,
    }
}
