//! Assembles the cluster status from the reports of all members.

mod cache_shortage;
mod evictions;
mod verdict;
mod zone_capacity;

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use lantern_api::{
    ClockOffset, ClusterStatus, EvictedNode, FailureCause, NodeDetails, NodeState, NodeStatus,
    StoppedNode, TenantOperation, TenantStatus, UnavailableTenant,
};
use lantern_cluster::{Health, MemberView, Verdict};
use lantern_control::detector::MIN_FAULT_DURATION;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::verdict::{ReporterState, compute_verdict};
use crate::{
    Node,
    failure_log::FailureRecords,
    message::Message,
    ownership::OpenTenant,
    traffic::{RequestTimer, TrafficCounts},
};

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BUSIEST_TENANT_COUNT: usize = 20;
const MAX_UNAVAILABLE_TENANT_COUNT: usize = 1000;

/// Enough for all tenants of one failed node at the usual size.
const MAX_TAKEOVER_COUNT: usize = 256;

/// One node's part of the cluster status.
#[derive(Serialize, Deserialize)]
pub(crate) struct NodeReport {
    details: NodeDetails,
    busiest_tenants: Vec<TenantStatus>,
    unavailable_tenants: Vec<UnavailableTenant>,
    pub failures: FailureRecords,
    pub traffic: TrafficCounts,
    #[serde(default, with = "lantern_api::tagged_only")]
    pub bucket_error_percent: Option<u64>,
    #[serde(default)]
    cache_shortage_bytes: u64,
}

impl Node {
    pub fn get_database_id(&self) -> &str {
        self.0.context.cluster.get_database_id()
    }

    /// Starts to measure a client's request for the cluster status, if it is a commit or a query.
    pub fn start_request_timer(&self, operation: &TenantOperation) -> Option<RequestTimer<'_>> {
        self.0.traffic.start_timer(operation)
    }

    /// Asks every healthy member for its state, and waits at most 1 s for the answers.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let view = self.0.context.cluster.get_view();
        let reports = join_all(view.members.iter().map(|member| self.fetch_report(member))).await;
        let mut status = ClusterStatus {
            reporter: self.0.context.get_local().address.to_string(),
            reported_at_ms: self.0.context.failures.get_unix_time_ms(),
            write_version: view.write_version,
            orphaned_stream_count: view.orphaned_streams.len() as u64,
            ..ClusterStatus::default()
        };
        let (mut failures, mut traffic) = (FailureRecords::default(), TrafficCounts::default());
        let shortages = reports.iter().flatten().map(|report| report.cache_shortage_bytes);
        status.warnings.extend(cache_shortage::find_shortage_warning(shortages));
        for (member, report) in view.members.iter().zip(reports) {
            let bucket_error_percent =
                report.as_ref().and_then(|report| report.bucket_error_percent);
            let details = report.map(|report| {
                status.busiest_tenants.extend(report.busiest_tenants);
                status.unavailable_tenants.extend(report.unavailable_tenants);
                failures.add_records(report.failures);
                traffic.add_counts(&report.traffic);
                report.details
            });
            let state = match member.health {
                Health::Healthy if member.report.is_draining => NodeState::Draining,
                Health::Healthy => NodeState::Healthy,
                Health::Unreachable => NodeState::Unreachable,
                Health::Failed => NodeState::Failed,
            };
            let (url, id) = (member.peer.address.to_string(), member.peer.id.to_string());
            status.nodes.push(NodeStatus {
                url,
                id,
                state,
                zone: member.zone.as_deref().map(str::to_owned),
                min_protocol_version: member.versions.min,
                max_protocol_version: member.versions.max,
                details,
                bucket_error_percent,
                deferred_eviction: match member.verdict {
                    Verdict::Deferred(reason) => Some(reason),
                    _ => None,
                },
            });
        }
        if view.find_member(self.0.context.get_local().id).is_none() {
            traffic.add_counts(&self.0.traffic.sum_window());
        }
        status.nodes.sort_by(|left, right| left.url.cmp(&right.url));
        keep_busiest_tenants(&mut status.busiest_tenants);
        status.unavailable_tenants.truncate(MAX_UNAVAILABLE_TENANT_COUNT);
        evictions::add_eviction_state(&mut status, &view);
        status.traffic = traffic.compute_status();
        status.quota_refusals = traffic.list_quota_refusals();
        status.failures = failures.join_records(&status);
        add_former_members(&mut status, &failures);
        status.recent_takeovers =
            status.failures.iter().flat_map(|failure| failure.takeovers.clone()).collect();
        status.recent_takeovers.sort_by_key(|takeover| Reverse(takeover.finished_at_ms));
        status.recent_takeovers.truncate(MAX_TAKEOVER_COUNT);
        if let Some(clock) = self.0.context.cache.get_bucket().get_clock() {
            let offsets = clock.list_offsets_ms(&status.reporter).into_iter();
            status
                .clock_offsets
                .extend(offsets.map(|(url, offset_ms)| ClockOffset { url, offset_ms }));
            status.expiry_delay_seconds =
                clock.get_store_time().saturating_sub(clock.get_expiry_cutoff()).as_secs();
        }
        let reporter = ReporterState {
            broken_link: view.find_broken_link(),
            is_draining: self.0.context.is_draining(),
            has_bucket_stall: self.0.context.cluster.get_bucket_stall() >= MIN_FAULT_DURATION,
        };
        status.warnings.extend(zone_capacity::find_capacity_warning(&status.nodes));
        status.verdict = compute_verdict(&status, reporter);
        status
    }

    async fn fetch_report(&self, member: &MemberView) -> Option<NodeReport> {
        if member.peer == *self.0.context.get_local() {
            return Some(self.create_report());
        }
        let call = self.0.context.call_peer(&member.peer, &Message::GetStatus, &[]);
        Some(timeout(REPORT_TIMEOUT, call).await.ok()?.ok()?.0)
    }

    pub(crate) fn create_report(&self) -> NodeReport {
        let describe_tenant = |open: Arc<OpenTenant>| {
            let activity = open.activity.lock().clone();
            TenantStatus {
                name: open.name.clone(),
                owner: self.0.context.get_local().address.to_string(),
                epoch: open.tenant.get_log().get_epoch(),
                load: activity.get_load(self.0.context.runtime.now()),
                commits_per_second: activity.acknowledged_commit_rate,
                queries_per_second: activity.answered_query_rate,
                memtable_bytes: open.tenant.get_statistics().memtable_bytes,
            }
        };
        let mut tenants: Vec<_> =
            self.0.ownership.list_open().into_iter().map(describe_tenant).collect();
        let sum_rates = |get_rate: fn(&TenantStatus) -> f64| {
            tenants.iter().fold(0.0, |sum, tenant| sum + get_rate(tenant))
        };
        let metrics = self.get_metrics();
        let requests = metrics.bucket.requests;
        let cpu_usage = self.0.placement.measure_cpu_usage();
        let details = NodeDetails {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_seconds: (self.0.context.runtime.now() - self.0.context.start_time).as_secs(),
            tenant_count: metrics.open_tenant_count,
            load: sum_rates(|tenant| tenant.load),
            commits_per_second: sum_rates(|tenant| tenant.commits_per_second),
            queries_per_second: sum_rates(|tenant| tenant.queries_per_second),
            used_cores: cpu_usage.used_cores,
            available_cores: cpu_usage.available_cores,
            commit_count: metrics.commits_total,
            query_count: metrics.queries_total,
            tail_bytes: metrics.tail_bytes,
            tail_segment_count: metrics.tail_segment_count,
            memory_bytes: metrics.memory_bytes,
            memory_limit_bytes: metrics.memory_limit_bytes,
            bucket_write_count: requests.put + requests.list,
            bucket_read_count: requests.get + requests.head,
            bucket_stall_ms: (metrics.bucket_stall >= MIN_FAULT_DURATION)
                .then_some(metrics.bucket_stall.as_millis() as u64),
        };
        keep_busiest_tenants(&mut tenants);
        let mut unavailable_tenants = self.0.ownership.list_unavailable_tenants();
        unavailable_tenants.truncate(MAX_UNAVAILABLE_TENANT_COUNT);
        NodeReport {
            details,
            busiest_tenants: tenants,
            unavailable_tenants,
            failures: self.0.context.failures.get_records(),
            traffic: self.0.traffic.sum_window(),
            bucket_error_percent: self.0.context.cluster.find_bucket_error_percent(),
            cache_shortage_bytes: metrics.cache_shortage_bytes,
        }
    }
}

/// Lists each URL without a member as evicted or as stopped, whichever happened last.
fn add_former_members(status: &mut ClusterStatus, records: &FailureRecords) {
    let failures = status.failures.iter().filter(|failure| failure.cause != FailureCause::Unknown);
    let mut events: Vec<_> = (failures.map(|failure| (failure.started_at_ms, &failure.node, true)))
        .chain(records.stops.iter().map(|stop| (stop.stopped_at_ms, &stop.url, false)))
        .collect();
    events.sort();
    let mut listed_urls: BTreeSet<_> = status.nodes.iter().map(|node| &node.url).collect();
    for (time_ms, url, has_failed) in
        events.into_iter().rev().filter(|(_, url, _)| listed_urls.insert(url))
    {
        let (url, zone) = (url.clone(), records.find_zone(url));
        match has_failed {
            true => status.evicted_nodes.push(EvictedNode { url, failed_at_ms: time_ms, zone }),
            false => status.stopped_nodes.push(StoppedNode { url, stopped_at_ms: time_ms, zone }),
        }
    }
}

fn keep_busiest_tenants(tenants: &mut Vec<TenantStatus>) {
    tenants.sort_by(|left, right| right.load.total_cmp(&left.load));
    tenants.truncate(MAX_BUSIEST_TENANT_COUNT);
}
