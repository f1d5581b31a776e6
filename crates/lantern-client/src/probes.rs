//! Detects a paused or partitioned node, which does not answer `/healthz`. Probing it while a reply
//! is outstanding fails the request over without limiting how long a healthy node may take.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use tokio::time::{Instant, error::Elapsed, timeout};

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A node answers a query within its `timeout_ms`, and any other call but maintenance within this.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(20);
const REPLY_MARGIN: Duration = Duration::from_secs(3);
const MIN_UPLOAD_BYTES_PER_MS: u64 = 16;

/// All clients of the process share this.
pub(crate) static IN_FLIGHT_UPLOADS: InFlightUploads =
    InFlightUploads { byte_count: AtomicU64::new(0) };

/// The size of the request bodies of the running attempts, which share one uplink.
pub(crate) struct InFlightUploads {
    byte_count: AtomicU64,
}

/// Subtracts `body_bytes` from `uploads` when the attempt ends or is cancelled.
struct UploadGuard<'a> {
    uploads: &'a InFlightUploads,
    body_bytes: u64,
}

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        self.uploads.byte_count.fetch_sub(self.body_bytes, Relaxed);
    }
}

impl InFlightUploads {
    /// Fails once the attempt is lost, even if probes on other connections are answered.
    pub(crate) async fn wait_for_reply<T>(
        &self,
        node_timeout: Duration,
        body_bytes: u64,
        reply: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        self.byte_count.fetch_add(body_bytes, Relaxed);
        let _guard = UploadGuard { uploads: self, body_bytes };
        tokio::pin!(reply);
        if let Ok(reply) = timeout(node_timeout.saturating_add(REPLY_MARGIN), &mut reply).await {
            return Ok(reply);
        }
        let upload_ms = self.byte_count.load(Relaxed) / MIN_UPLOAD_BYTES_PER_MS;
        timeout(Duration::from_millis(upload_ms), reply).await
    }
}

#[derive(Clone, Copy)]
struct ProbeResult {
    end_time: Instant,
    /// Absent if the probe got no reply.
    status: Option<StatusCode>,
}

/// The last probe of each URL, which concurrent requests share.
#[derive(Default)]
pub(crate) struct Probes(Mutex<HashMap<Url, Arc<tokio::sync::Mutex<Option<ProbeResult>>>>>);

impl Probes {
    /// Probes `health_url` after each [`PROBE_INTERVAL`], and returns when a probe gets no reply.
    /// Sets `has_reached_node` if a probe has reached a node.
    pub(crate) async fn wait_for_failure(
        &self,
        http_client: &reqwest::Client,
        health_url: Url,
        has_reached_node: &mut bool,
    ) {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let last_result = self.0.lock().entry(health_url.clone()).or_default().clone();
            let mut last_result = last_result.lock().await;
            let result = match *last_result {
                Some(result) if result.end_time.elapsed() < PROBE_INTERVAL => result,
                _ => {
                    let probe = http_client.get(health_url.clone()).timeout(PROBE_TIMEOUT);
                    let status = probe.send().await.ok().map(|reply| reply.status());
                    *last_result.insert(ProbeResult { end_time: Instant::now(), status })
                }
            };
            let Some(status) = result.status else { return };
            // A proxy without a reachable node answers a probe with a 5xx `status`.
            *has_reached_node |= !status.is_server_error();
        }
    }
}
