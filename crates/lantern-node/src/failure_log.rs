//! What one node remembers about failures, stops and takeovers, and how the records of all are joined.

mod details;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use lantern_api::{
    ClusterStatus, FailureCause, FailureStatus, NodeState, StoppedNode, TakeoverStatus, TenantName,
};
use lantern_bucket::Bucket;
use lantern_cluster::{Cluster, ClusterView, FailureExplanation, Health, MemberView, NodeId};
use lantern_runtime::Runtime;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub(crate) use self::details::FailureDetails;
use self::details::{find_pause_ms, log_deferrals};

const RETENTION_MS: u64 = 24 * 3600 * 1000;
const MAX_FAILURE_COUNT: usize = 20;
const MAX_STOP_COUNT: usize = 100;

/// Enough for one node to take over every tenant of a cluster of the design size.
const MAX_TAKEOVER_COUNT: usize = 4096;

/// Two nodes' records of one failure overlap, if their clocks differ by no more than this.
const MAX_CLOCK_SKEW_MS: u64 = 1000;

/// A waiting client starts a takeover within this time of the detection. A tenant whose takeover
/// started later had no client until then.
const MAX_RETRY_DELAY_MS: u64 = 5000;

#[derive(Clone, Serialize, Deserialize)]
struct TakeoverRecord {
    previous_owner: NodeId,
    /// Its `outage_ms` counts from the first attempt, until [`FailureRecords::join_records`].
    takeover: TakeoverStatus,
}

/// The fields of a [`FailureStatus`] that nodes exchange.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FailureRecord {
    node: String,
    node_id: String,
    cause: FailureCause,
    started_at_ms: u64,
    detected_at_ms: u64,
    /// Empty until [`FailureRecords::join_records`].
    takeovers: Vec<TakeoverStatus>,
    #[serde(default, with = "lantern_api::tagged_only")]
    zone: Option<String>,
    /// Release 0.4 records none.
    #[serde(default, with = "lantern_api::tagged_only")]
    details: Option<FailureDetails>,
}

impl FailureRecord {
    /// Returns whether `other` is another node's record of the same failure.
    fn is_same_failure(&self, other: &Self) -> bool {
        self.node_id == other.node_id
            && self.started_at_ms.max(other.started_at_ms)
                <= self.detected_at_ms.min(other.detected_at_ms) + MAX_CLOCK_SKEW_MS
    }

    /// Adds what only `other`, a record of the same failure, has observed.
    fn merge_details(&mut self, other: &Self) {
        match (&mut self.details, &other.details) {
            (Some(details), Some(other_details)) => details.merge_details(other_details),
            (None, other_details) => self.details.clone_from(other_details),
            (Some(_), None) => {}
        }
    }
}

/// The part of a node's records that is kept in the bucket.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberEvents {
    failures: VecDeque<FailureRecord>,
    stops: VecDeque<StoppedNode>,
}

impl MemberEvents {
    pub fn has_failure(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Returns the zone of each failure and then of each stop, which the positional encoding omits.
    pub fn iterate_zones(&mut self) -> impl Iterator<Item = &mut Option<String>> {
        let failure_zones = self.failures.iter_mut().map(|failure| &mut failure.zone);
        failure_zones.chain(self.stops.iter_mut().map(|stop| &mut stop.zone))
    }

    /// Returns the details of each failure, which the positional encoding omits too.
    pub fn iterate_details(&mut self) -> impl Iterator<Item = &mut Option<FailureDetails>> {
        self.failures.iter_mut().map(|failure| &mut failure.details)
    }
}

/// The failures that nodes have observed and the takeovers that they have made.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FailureRecords {
    failures: VecDeque<FailureRecord>,
    takeovers: VecDeque<TakeoverRecord>,
    #[serde(default, with = "lantern_api::tagged_only")]
    pub stops: VecDeque<StoppedNode>,
}

impl FailureRecords {
    pub fn add_records(&mut self, other: Self) {
        self.failures.extend(other.failures);
        self.takeovers.extend(other.takeovers);
        self.stops.extend(other.stops);
    }

    /// Returns the zone in the latest record of `url` that has one. Those of release 0.4.0 have none.
    pub fn find_zone(&self, url: &str) -> Option<String> {
        let failures = self
            .failures
            .iter()
            .map(|failure| (failure.detected_at_ms, &failure.node, &failure.zone));
        let stops = self.stops.iter().map(|stop| (stop.stopped_at_ms, &stop.url, &stop.zone));
        let records =
            failures.chain(stops).filter(|(_, node, zone)| *node == url && zone.is_some());
        records.max()?.2.clone()
    }

    /// Returns the last time at which a node ran whose records are missing, other than `failed_id`.
    /// No record shows the processes that ran before all of the present ones, so the start of the oldest
    /// member counts as such a time.
    fn find_last_missing_time(&self, status: &ClusterStatus, failed_id: &str) -> Option<u64> {
        let members = &status.nodes;
        let uptimes = members.iter().filter_map(|node| Some(node.details.as_ref()?.uptime_seconds));
        let first_start_time_ms =
            uptimes.max().map(|seconds| status.reported_at_ms.saturating_sub(seconds * 1000));
        let has_reported =
            |id: &str| members.iter().any(|node| node.id == id && node.details.is_some());
        let is_missing = |id: &str| id != failed_id && !has_reported(id);
        let silent_members =
            members.iter().filter(|node| node.state != NodeState::Failed && is_missing(&node.id));
        let failures = self.failures.iter().filter(|failure| is_missing(&failure.node_id));
        (silent_members.map(|_| u64::MAX))
            .chain(failures.map(|failure| failure.started_at_ms))
            .chain(self.stops.iter().map(|stop| stop.stopped_at_ms))
            .chain(first_start_time_ms)
            .max()
    }

    /// Returns each failure once, newest first, with its takeovers and their outages.
    pub fn join_records(&mut self, status: &ClusterStatus) -> Vec<FailureStatus> {
        let mut failures = Vec::<FailureRecord>::new();
        self.failures.make_contiguous().sort_by_key(|failure| failure.detected_at_ms);
        for observed in &self.failures {
            match failures.iter_mut().find(|failure| failure.is_same_failure(observed)) {
                Some(failure) => {
                    failure.started_at_ms =
                        observed.started_at_ms.clamp(failure.started_at_ms, failure.detected_at_ms);
                    failure.merge_details(observed);
                }
                None => failures.push(observed.clone()),
            }
        }
        let get_start =
            |takeover: &TakeoverStatus| takeover.finished_at_ms.saturating_sub(takeover.outage_ms);
        self.takeovers.make_contiguous().sort_by_key(|record| get_start(&record.takeover));
        for TakeoverRecord { previous_owner, mut takeover } in self.takeovers.drain(..) {
            let (node_id, start_ms) = (previous_owner.to_string(), get_start(&takeover));
            let index = failures.iter().rposition(|failure| {
                failure.node_id == node_id && failure.started_at_ms <= takeover.finished_at_ms
            });
            let index = index.unwrap_or_else(|| {
                failures.push(FailureRecord {
                    node: takeover.from.clone(),
                    node_id,
                    cause: FailureCause::Unknown,
                    started_at_ms: start_ms,
                    detected_at_ms: start_ms,
                    takeovers: Vec::new(),
                    zone: None,
                    details: None,
                });
                failures.len() - 1
            });
            let failure = &mut failures[index];
            if start_ms <= failure.detected_at_ms + MAX_RETRY_DELAY_MS {
                takeover.outage_ms = takeover.finished_at_ms - failure.started_at_ms.min(start_ms);
            }
            failure.takeovers.push(takeover);
        }
        failures.sort_by_key(|failure| Reverse(failure.started_at_ms));
        failures.truncate(MAX_FAILURE_COUNT);
        let describe_failure = |failure| {
            let FailureRecord {
                node,
                node_id,
                cause,
                started_at_ms,
                detected_at_ms,
                mut takeovers,
                details,
                ..
            } = failure;
            takeovers.sort_by_key(|takeover| Reverse(takeover.outage_ms));
            let is_partial = cause == FailureCause::Unknown
                || self.find_last_missing_time(status, &node_id) > Some(detected_at_ms);
            FailureStatus {
                node,
                node_id,
                cause,
                reason: details.as_ref().map(|details| details.reason),
                started_at_ms,
                detected_at_ms,
                returned_at_ms: details.as_ref().and_then(|details| details.returned_at_ms),
                evidence: details.map(|details| details.evidence).unwrap_or_default(),
                takeovers,
                is_partial,
            }
        };
        failures.into_iter().map(describe_failure).collect()
    }
}

/// Returns whether `member`, of an earlier view, has left by itself. One that asks for a sweep of
/// its objects is among the evicted nodes.
pub(crate) fn has_stopped(member: &MemberView, view: &ClusterView) -> bool {
    let was_draining = member.health == Health::Healthy && member.report.is_draining;
    view.find_member(member.peer.id).is_none()
        && member.health != Health::Failed
        && (was_draining || !view.evicted_nodes.contains(&member.peer.id))
}

/// One node's records, newest first.
pub(crate) struct FailureLog {
    runtime: Runtime,
    bucket: Bucket,
    records: Mutex<FailureRecords>,
    /// For each tenant whose latest acquisitions have all failed, the start of the first.
    first_attempt_times: Mutex<BTreeMap<TenantName, Duration>>,
}

impl FailureLog {
    pub fn new(runtime: Runtime, bucket: Bucket) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            bucket,
            records: Mutex::default(),
            first_attempt_times: Mutex::default(),
        })
    }

    /// Records every other member that fails, returns or stops. A view at each `probe_interval` keeps the
    /// reply times recent, for a member that is evicted before this node suspects it.
    pub async fn watch_members(self: Arc<Self>, cluster: Cluster, probe_interval: Duration) {
        let mut views = cluster.subscribe_view();
        let mut previous = views.borrow_and_update().clone();
        let local_id = cluster.get_local().id;
        loop {
            let _ = timeout(probe_interval, views.changed()).await;
            let view = views.borrow_and_update().clone();
            // A node that has itself failed has an outdated view of the others.
            if let Some(local) =
                view.find_member(local_id).filter(|local| local.health != Health::Failed)
            {
                if previous.get_health(local_id) == Health::Failed {
                    let local_pause_ms = find_pause_ms(local);
                    tracing::info!(local_pause_ms, "this node has returned after its failure");
                }
                let members = previous.members.iter();
                members
                    .filter(|member| has_stopped(member, &view))
                    .for_each(|member| self.record_stop(member));
                (view.iterate_new_failures(&previous))
                    .filter(|member| !has_stopped(member, &view))
                    .for_each(|member| self.record_failure(member, view.explain_failure(member)));
                self.record_returns(&view, local_id);
                log_deferrals(&view, &previous);
            }
            previous = view;
        }
    }

    /// Marks the failures at whose URL a healthy member answers again.
    fn record_returns(&self, view: &ClusterView, local_id: NodeId) {
        for failure in &mut self.records.lock().failures {
            let has_returned = |member: &&MemberView| {
                *member.peer.address == failure.node
                    && member.health == Health::Healthy
                    && (member.last_reply_time.is_some() || member.peer.id == local_id)
            };
            if let Some(details) = &mut failure.details
                && details.returned_at_ms.is_none()
                && let Some(member) = view.members.iter().find(has_returned)
            {
                let is_same_process = member.peer.id.to_string() == failure.node_id;
                let local_pause_ms = find_pause_ms(member).filter(|_| is_same_process);
                details.returned_at_ms = Some(self.get_unix_time_ms());
                details.evidence.local_pause_ms = local_pause_ms;
                let node = &failure.node;
                tracing::info!(
                    node,
                    is_same_process,
                    local_pause_ms,
                    "a failed member has returned"
                );
            }
        }
    }

    fn record_stop(&self, member: &MemberView) {
        let (url, stopped_at_ms) = (member.peer.address.to_string(), self.get_unix_time_ms());
        let stops = &mut self.records.lock().stops;
        stops.truncate(MAX_STOP_COUNT - 1);
        let zone = member.zone.as_deref().map(str::to_owned);
        stops.push_front(StoppedNode { url, stopped_at_ms, zone });
    }

    fn record_failure(&self, member: &MemberView, explanation: FailureExplanation) {
        let FailureExplanation { reason, evidence } = explanation;
        let now = self.runtime.now();
        let (cause, duration) = if let Some(stall_ms) = evidence.stall_ms {
            let duration =
                Duration::from_millis(stall_ms).max(member.report.time_since_bucket_success);
            (FailureCause::BucketUnreachable, duration)
        } else {
            (FailureCause::Unresponsive, now.saturating_sub(member.last_reply_time.unwrap_or(now)))
        };
        let detected_at_ms = self.get_unix_time_ms();
        let failures = &mut self.records.lock().failures;
        failures.truncate(MAX_FAILURE_COUNT - 1);
        failures.push_front(FailureRecord {
            node: member.peer.address.to_string(),
            node_id: member.peer.id.to_string(),
            cause,
            started_at_ms: detected_at_ms.saturating_sub(duration.as_millis() as u64),
            detected_at_ms,
            takeovers: Vec::new(),
            zone: member.zone.as_deref().map(str::to_owned),
            details: Some(FailureDetails { reason, evidence, returned_at_ms: None }),
        });
    }

    /// Notes the result of an acquisition, so that an outage includes the attempts that failed.
    pub fn record_attempt(&self, tenant: &TenantName, start_time: Duration, has_failed: bool) {
        let mut times = self.first_attempt_times.lock();
        if !has_failed {
            times.remove(tenant);
        } else if times.len() < MAX_TAKEOVER_COUNT {
            times.entry(tenant.clone()).or_insert(start_time);
        }
    }

    pub fn record_takeover(&self, previous_owner: NodeId, mut takeover: TakeoverStatus) {
        if let Some(time) = self.first_attempt_times.lock().get(&takeover.tenant) {
            takeover.outage_ms = self.runtime.now().saturating_sub(*time).as_millis() as u64;
        }
        let takeovers = &mut self.records.lock().takeovers;
        takeovers.truncate(MAX_TAKEOVER_COUNT - 1);
        takeovers.push_front(TakeoverRecord { previous_owner, takeover });
    }

    pub fn get_records(&self) -> FailureRecords {
        self.lock_unexpired_records().clone()
    }

    fn lock_unexpired_records(&self) -> MutexGuard<'_, FailureRecords> {
        let min_time_ms = self.get_unix_time_ms().saturating_sub(RETENTION_MS);
        let mut records = self.records.lock();
        records.failures.retain(|failure| failure.detected_at_ms >= min_time_ms);
        records.takeovers.retain(|record| record.takeover.finished_at_ms >= min_time_ms);
        records.stops.retain(|stop| stop.stopped_at_ms >= min_time_ms);
        records
    }

    pub fn get_member_events(&self) -> MemberEvents {
        let records = self.lock_unexpired_records();
        MemberEvents { failures: records.failures.clone(), stops: records.stops.clone() }
    }

    /// Adds the failures that this node lacks, and keeps the latest stop of each URL.
    pub fn add_member_events(&self, events: MemberEvents) {
        let FailureRecords { failures, stops, .. } = &mut *self.records.lock();
        for failure in events.failures {
            match failures.iter_mut().find(|known| known.is_same_failure(&failure)) {
                Some(known) => known.merge_details(&failure),
                None => failures.push_back(failure),
            }
        }
        failures.make_contiguous().sort_by_key(|failure| Reverse(failure.detected_at_ms));
        failures.truncate(MAX_FAILURE_COUNT);
        stops.extend(events.stops);
        stops.make_contiguous().sort_by_key(|stop| Reverse(stop.stopped_at_ms));
        let mut urls = BTreeSet::new();
        stops.retain(|stop| urls.insert(stop.url.clone()));
        stops.truncate(MAX_STOP_COUNT);
    }

    /// Returns the time for the status, which compares the records of several nodes. It is the
    /// bucket's time if the wall clock differs from that.
    pub fn get_unix_time_ms(&self) -> u64 {
        let store_time = self.bucket.get_clock().map(|clock| clock.get_store_time());
        store_time.unwrap_or_else(|| self.runtime.get_unix_time()).as_millis() as u64
    }
}
