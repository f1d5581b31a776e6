//! Detects a paused or partitioned node, which does not answer `/healthz`. Probing it while a reply
//! is outstanding fails the request over without limiting how long a healthy node may take.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use tokio::time::Instant;

use crate::hedging::{PADDING_HEADER_BYTES, PADDING_HEADERS, SUSPICION_PERIOD};

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(crate) struct ProbeResult {
    end_time: Instant,
    pub(crate) duration: Duration,
    /// Absent if the probe got no reply.
    pub(crate) status: Option<StatusCode>,
}

#[derive(Default)]
pub(crate) struct Probes {
    /// The last probe of each URL, which concurrent requests share.
    last_results: Mutex<HashMap<Url, Arc<tokio::sync::Mutex<Option<ProbeResult>>>>>,
    /// When a probe of each URL last got no reply.
    failure_times: Mutex<HashMap<Url, Instant>>,
}

impl Probes {
    pub(crate) fn is_suspect(&self, health_url: &Url) -> bool {
        let failure_time = self.failure_times.lock().get(health_url).copied();
        failure_time.is_some_and(|time| time.elapsed() < SUSPICION_PERIOD)
    }

    /// Waits for [`PROBE_INTERVAL`], and then returns a recent probe of `health_url`.
    pub(crate) async fn wait_for_probe(
        &self,
        http_client: &reqwest::Client,
        health_url: &Url,
    ) -> ProbeResult {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let last_result = self.last_results.lock().entry(health_url.clone()).or_default().clone();
        let mut last_result = last_result.lock().await;
        match *last_result {
            Some(result) if result.end_time.elapsed() < PROBE_INTERVAL => result,
            _ => {
                let start_time = Instant::now();
                let probe = http_client.get(health_url.clone()).timeout(PROBE_TIMEOUT);
                let status = probe.send().await.ok().map(|reply| reply.status());
                let end_time = Instant::now();
                if status.is_none() {
                    self.failure_times.lock().insert(health_url.clone(), end_time);
                }
                *last_result.insert(ProbeResult {
                    end_time,
                    duration: end_time - start_time,
                    status,
                })
            }
        }
    }
}

/// Returns the duration of a padded probe if it succeeds. A rejection can precede the end of its upload.
pub(crate) async fn send_padded_probe(
    http_client: &reqwest::Client,
    health_url: &Url,
) -> Option<Duration> {
    // HTTP/2 does not compress this letter.
    let (padding, start_time) = ("X".repeat(PADDING_HEADER_BYTES), Instant::now());
    let probe = http_client.get(health_url.clone()).timeout(PROBE_TIMEOUT);
    let probe = PADDING_HEADERS.into_iter().fold(probe, |probe, name| probe.header(name, &padding));
    probe.send().await.ok()?.status().is_success().then(|| start_time.elapsed())
}
