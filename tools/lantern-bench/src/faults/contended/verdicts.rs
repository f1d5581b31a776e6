//! Collects the cluster's failure verdicts from `GET /v1/cluster`, and tells those on live nodes
//! from those on crashed ones by the nodes' uptimes. That works on any machine and with any release.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Deserialize;
use tokio::time::sleep_until;

use crate::http::Router;
use crate::report::NodeVerdict;

/// The status has the latest 20 failures, and costs each node a report.
const POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A later status may date a verdict earlier, by another node's record of it.
const MAX_DETECTION_SPREAD_MS: u64 = 3000;

/// The fields of `ClusterStatus` that every release has.
#[derive(Deserialize)]
struct Status {
    reported_at_ms: u64,
    nodes: Vec<Node>,
    failures: Vec<Failure>,
}

#[derive(Deserialize)]
struct Node {
    url: String,
    id: String,
    details: Option<NodeDetails>,
}

#[derive(Deserialize)]
struct NodeDetails {
    uptime_seconds: u64,
}

#[derive(Deserialize)]
struct Failure {
    node: String,
    node_id: String,
    cause: String,
    detected_at_ms: u64,
}

/// Unix times in milliseconds between which a member's process is known to have run.
struct Lifetime {
    url: String,
    start_ms: u64,
    end_ms: u64,
}

#[derive(Default)]
struct VerdictLog {
    /// The Unix time of the start of the measurement, by the first reporter's clock.
    origin_ms: Option<u64>,
    failures: Vec<Failure>,
    lifetimes_by_node_id: BTreeMap<String, Lifetime>,
}

impl VerdictLog {
    /// The request for `status` was sent at `send_time` of the measurement, and took `latency`.
    fn add_status(&mut self, status: Status, send_time: Duration, latency: Duration) {
        let latest_ms = status.reported_at_ms;
        let earliest_ms = latest_ms.saturating_sub(latency.as_millis() as u64);
        self.origin_ms.get_or_insert(earliest_ms.saturating_sub(send_time.as_millis() as u64));
        for Node { url, id, details } in status.nodes {
            let Some(details) = details else { continue };
            let start_ms = latest_ms.saturating_sub(1000 * details.uptime_seconds);
            let lifetime = Lifetime { url, start_ms, end_ms: earliest_ms };
            self.lifetimes_by_node_id.entry(id).or_insert(lifetime).end_ms = earliest_ms;
        }
        for failure in status.failures {
            let is_same = |known: &Failure| {
                known.node_id == failure.node_id
                    && known.detected_at_ms.abs_diff(failure.detected_at_ms)
                        <= MAX_DETECTION_SPREAD_MS
            };
            if !self.failures.iter().any(is_same) {
                self.failures.push(failure);
            }
        }
    }

    /// Returns the verdicts since the start of the measurement, in their order.
    fn list_verdicts(mut self) -> Vec<NodeVerdict> {
        self.failures.sort_by_key(|failure| failure.detected_at_ms);
        let describe_failure = |failure: Failure| {
            let elapsed_ms = failure.detected_at_ms.checked_sub(self.origin_ms?)?;
            let was_alive = self.lifetimes_by_node_id.values().any(|lifetime| {
                lifetime.url == failure.node
                    && (lifetime.start_ms..lifetime.end_ms).contains(&failure.detected_at_ms)
            });
            let seconds = elapsed_ms as f64 / 1e3;
            Some(NodeVerdict { node: failure.node, seconds, cause: failure.cause, was_alive })
        };
        self.failures.into_iter().filter_map(describe_failure).collect()
    }
}

/// Polls the nodes in turn from `start` to `end`. Returns `None` if none has answered.
pub(crate) async fn watch_verdicts(
    router: &Router,
    start: Instant,
    end: Instant,
) -> Option<Vec<NodeVerdict>> {
    let mut log = VerdictLog::default();
    let mut poll_time = start;
    for endpoint in router.get_endpoints().iter().cycle() {
        sleep_until(poll_time.min(end).into()).await;
        let send_time = Instant::now();
        if let Ok(status) = endpoint.fetch_json("/v1/cluster").await {
            log.add_status(status, send_time - start, send_time.elapsed());
        }
        if send_time >= end {
            break;
        }
        poll_time = send_time + POLL_INTERVAL;
    }
    log.origin_ms.is_some().then(|| log.list_verdicts())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn create_node(url: &str, id: &str, uptime_seconds: u64) -> Value {
        json!({"url": url, "id": id, "details": {"uptime_seconds": uptime_seconds}})
    }

    fn create_failure(url: &str, id: &str, detected_at_ms: u64) -> Value {
        json!({"node": url, "node_id": id, "cause": "unresponsive", "detected_at_ms": detected_at_ms})
    }

    #[test]
    fn verdict_is_on_a_live_node_if_its_process_ran_before_and_after_it() {
        let mut log = VerdictLog::default();
        let mut add_status = |seconds: u64, nodes: &[Value], failures: &[Value]| {
            let reported_at_ms = 1000 * (100 + seconds);
            let status =
                json!({"reported_at_ms": reported_at_ms, "nodes": nodes, "failures": failures});
            let status = serde_json::from_value(status).unwrap();
            log.add_status(status, Duration::from_secs(seconds), Duration::ZERO);
        };
        let nodes = [create_node("paused", "a", 50), create_node("crashed", "b", 50)];
        add_status(0, &nodes, &[create_failure("paused", "a", 90_000)]);
        let crash = create_failure("crashed", "b", 107_000);
        add_status(10, &[], &[crash.clone(), create_failure("paused", "a", 105_000)]);
        let nodes = [create_node("paused", "c", 70), create_node("crashed", "d", 5)];
        add_status(20, &nodes, &[crash, create_failure("paused", "a", 104_500)]);
        let verdicts = log.list_verdicts();
        let verdicts = verdicts.iter().map(|verdict| (verdict.seconds, verdict.was_alive));
        assert_eq!(Vec::from_iter(verdicts), [(5.0, true), (7.0, false)]);
    }
}
