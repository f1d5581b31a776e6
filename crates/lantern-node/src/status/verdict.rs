//! Reduces the cluster status to one verdict: the most serious finding, causes before symptoms.

use lantern_api::{
    ClockOffset, ClusterStatus, NodeState, RequestStatistics, Verdict, VerdictLevel,
};
use lantern_cluster::Peer;

/// The percentages of failed requests for each level.
const MIN_DEGRADED_PERCENT: f64 = 1.0;
const MIN_DOWN_PERCENT: f64 = 50.0;

/// Keeps a few timeouts in an idle cluster from counting as an outage.
const MIN_DOWN_ERRORS_PER_SECOND: f64 = 3.0;

/// Twice the longest that a request budget delays a commit.
const MIN_SLOW_MEDIAN_MS: f64 = 2000.0;

/// Keeps a few expensive queries in an idle cluster from counting as slow service.
const MIN_SLOW_QUERIES_PER_SECOND: f64 = 3.0;

/// A replacement may have another URL, so an evicted node affects the verdict only for this long.
const EVICTION_RELEVANCE_MS: u64 = 10 * 60 * 1000;

/// What the reporting node knows, and the status lacks, or lacks while that node is not a member.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReporterState<'a> {
    /// The source and the target of a link between members on which probes fail.
    pub broken_link: Option<[&'a Peer; 2]>,
    pub is_draining: bool,
    pub has_bucket_stall: bool,
}

pub(crate) fn compute_verdict(status: &ClusterStatus, reporter: ReporterState) -> Verdict {
    if let Some(reason) = find_outage(status, reporter) {
        return Verdict { level: VerdictLevel::Down, reason };
    }
    if let Some(reason) = find_degradation(status, reporter) {
        return Verdict { level: VerdictLevel::Degraded, reason };
    }
    let reason = "Every node answers and reaches the bucket.".to_owned();
    Verdict { level: VerdictLevel::Healthy, reason }
}

fn find_outage(status: &ClusterStatus, reporter: ReporterState) -> Option<String> {
    if status.nodes.is_empty() {
        return Some("The cluster has no member, so commits cannot succeed.".to_owned());
    }
    // A reporter that reaches the bucket replaces dead members, so silent ones may still be serving.
    if reporter.has_bucket_stall && status.nodes.iter().all(|node| node.details.is_none()) {
        return Some(format!("Node {} reaches neither the bucket nor a member.", status.reporter));
    }
    let stalls =
        status.nodes.iter().filter_map(|node| Some(node.details.as_ref()?.bucket_stall_ms));
    if let Some(stall_ms) = stalls.min().flatten() {
        let seconds = stall_ms / 1000;
        return Some(format!(
            "No node has reached the bucket for {seconds} s, so commits cannot succeed."
        ));
    }
    let get_rate = |requests: &RequestStatistics| {
        Some(requests.errors_per_second).filter(|rate| *rate >= MIN_DOWN_ERRORS_PER_SECOND)
    };
    describe_share(status, MIN_DOWN_PERCENT, get_rate, "fail")
}

fn find_degradation(status: &ClusterStatus, reporter: ReporterState) -> Option<String> {
    let find_unavailable_tenant = || {
        let tenant = status.unavailable_tenants.first()?;
        Some(format!("Tenant {} is unavailable: {}", tenant.name, tenant.reason))
    };
    let find_bucket_errors = || {
        let nodes = status.nodes.iter();
        let (percent, url) =
            nodes.filter_map(|node| Some((node.bucket_error_percent?, &node.url))).max()?;
        Some(format!("The bucket refuses or fails {percent}% of the requests of node {url}."))
    };
    let find_slow_requests = || {
        let kinds = [
            ("commits", &status.traffic.commits, 0.0),
            ("queries", &status.traffic.queries, MIN_SLOW_QUERIES_PER_SECOND),
        ];
        kinds.into_iter().find_map(|(kind, requests, min_rate)| {
            let median_ms = requests.p50_ms?;
            (median_ms >= MIN_SLOW_MEDIAN_MS && requests.successes_per_second >= min_rate)
                .then(|| format!("Half of the {kind} take {:.1} s or more.", median_ms / 1000.0))
        })
    };
    let find_errors = || {
        describe_share(
            status,
            MIN_DEGRADED_PERCENT,
            |requests| Some(requests.errors_per_second),
            "fail",
        )
    };
    let find_overload = || {
        let result = "are refused for overload";
        describe_share(
            status,
            MIN_DEGRADED_PERCENT,
            |requests| Some(requests.overloaded_per_second),
            result,
        )
    };
    let find_eviction = || {
        let node = (status.evicted_nodes.iter())
            .find(|node| status.reported_at_ms < node.failed_at_ms + EVICTION_RELEVANCE_MS)?;
        Some(format!(
            "Node {} has failed and has not returned. The other nodes serve its tenants.",
            node.url
        ))
    };
    let find_broken_link = || {
        let [source, target] = reporter.broken_link?;
        Some(format!("Node {} cannot reach node {}.", source.address, target.address))
    };
    (find_faulty_member(status, reporter).or_else(find_unavailable_tenant))
        .or_else(find_broken_link)
        .or_else(find_bucket_errors)
        .or_else(find_errors)
        .or_else(find_overload)
        .or_else(find_slow_requests)
        .or_else(find_eviction)
        .or_else(|| find_clock_difference(status))
}

fn find_clock_difference(status: &ClusterStatus) -> Option<String> {
    let offset = status.clock_offsets.iter().max_by_key(|offset| offset.offset_ms.abs());
    let cause = match offset {
        Some(ClockOffset { url, offset_ms }) => {
            let seconds = offset_ms.abs() as f64 / 1000.0;
            let direction = if *offset_ms > 0 { "ahead of" } else { "behind" };
            format!("The clock of node {url} is {seconds:.0} s {direction} the bucket's")
        }
        None if status.expiry_delay_seconds > 0 => "All clocks have jumped ahead".to_owned(),
        None => return None,
    };
    Some(format!("{cause}, so expired data is erased late."))
}

fn find_faulty_member(status: &ClusterStatus, reporter: ReporterState) -> Option<String> {
    if !reporter.is_draining && status.nodes.iter().all(|node| node.url != status.reporter) {
        return Some(format!("Node {}, which reports this, is not a member.", status.reporter));
    }
    status.nodes.iter().find_map(|node| {
        let fault = match (node.state, node.details.as_ref().map(|details| details.bucket_stall_ms))
        {
            (_, Some(Some(_))) => "cannot reach the bucket",
            (NodeState::Failed, _) => "has failed",
            (NodeState::Unreachable, _) | (_, None) => "does not answer",
            _ => return None,
        };
        Some(format!("Node {} {fault}.", node.url))
    })
}

/// Describes the kind of request of which `get_rate` is at least `min_percent`.
fn describe_share(
    status: &ClusterStatus,
    min_percent: f64,
    get_rate: impl Fn(&RequestStatistics) -> Option<f64>,
    result: &str,
) -> Option<String> {
    let kinds = [("commits", &status.traffic.commits), ("queries", &status.traffic.queries)];
    kinds.into_iter().find_map(|(kind, requests)| {
        let total_rate = requests.successes_per_second
            + requests.errors_per_second
            + requests.overloaded_per_second;
        let percent = 100.0 * get_rate(requests)? / total_rate;
        (percent >= min_percent).then(|| format!("{percent:.0}% of {kind} {result}."))
    })
}

#[cfg(test)]
mod tests {
    use lantern_api::{NodeDetails, NodeStatus};

    use super::*;

    #[test]
    fn level_follows_the_share_of_failed_requests_and_their_latency() {
        let node = NodeStatus {
            url: String::new(),
            id: String::new(),
            state: NodeState::Healthy,
            zone: None,
            min_protocol_version: 2,
            max_protocol_version: 2,
            details: Some(NodeDetails::default()),
            bucket_error_percent: None,
            deferred_eviction: None,
        };
        let mut status = ClusterStatus { nodes: vec![node], ..ClusterStatus::default() };
        for (rates, level, reason) in [
            ([0.0, 0.0, 0.0], VerdictLevel::Healthy, "Every node"),
            ([999.0, 1.0, 0.0], VerdictLevel::Healthy, "Every node"),
            ([95.0, 5.0, 0.0], VerdictLevel::Degraded, "5% of queries fail"),
            ([20.0, 0.0, 80.0], VerdictLevel::Degraded, "80% of queries are refused"),
            ([0.0, 1.0, 0.0], VerdictLevel::Degraded, "100% of queries fail"),
            ([40.0, 60.0, 0.0], VerdictLevel::Down, "60% of queries fail"),
        ] {
            let queries = &mut status.traffic.queries;
            [
                queries.successes_per_second,
                queries.errors_per_second,
                queries.overloaded_per_second,
            ] = rates;
            let verdict = compute_verdict(&status, ReporterState::default());
            assert!(verdict.level == level && verdict.reason.starts_with(reason), "{verdict:?}");
        }
        for (successes_per_second, reason) in
            [(1.0, "Every node"), (9.0, "Half of the queries take 3.0 s")]
        {
            status.traffic.queries = RequestStatistics {
                successes_per_second,
                p50_ms: Some(3000.0),
                ..Default::default()
            };
            assert!(
                compute_verdict(&status, ReporterState::default()).reason.starts_with(reason),
                "{reason}"
            );
        }
    }
}
