//! Detects a paused or partitioned node, which does not answer `/healthz`. Probing it while a reply
//! is outstanding fails the request over without limiting how long a healthy node may take.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use tokio::time::Instant;

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(crate) struct ProbeResult {
    end_time: Instant,
    pub(crate) duration: Duration,
    /// Absent if the probe got no reply.
    pub(crate) status: Option<StatusCode>,
}

/// The last probe of each URL, which concurrent requests share.
#[derive(Default)]
pub(crate) struct Probes(Mutex<HashMap<Url, Arc<tokio::sync::Mutex<Option<ProbeResult>>>>>);

impl Probes {
    /// Waits for [`PROBE_INTERVAL`], and then returns a recent probe of `health_url`.
    pub(crate) async fn wait_for_probe(
        &self,
        http_client: &reqwest::Client,
        health_url: &Url,
    ) -> ProbeResult {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let last_result = self.0.lock().entry(health_url.clone()).or_default().clone();
        let mut last_result = last_result.lock().await;
        match *last_result {
            Some(result) if result.end_time.elapsed() < PROBE_INTERVAL => result,
            _ => {
                let start_time = Instant::now();
                let probe = http_client.get(health_url.clone()).timeout(PROBE_TIMEOUT);
                let status = probe.send().await.ok().map(|reply| reply.status());
                let end_time = Instant::now();
                *last_result.insert(ProbeResult {
                    end_time,
                    duration: end_time - start_time,
                    status,
                })
            }
        }
    }
}
