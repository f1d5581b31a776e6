//! Applies member lists, peers' reports and the results of probes to the state, and publishes the view.

use std::{sync::Arc, time::Duration};

use lantern_control::{budget::RECOVERY_PERIOD, detector::Verdict};
use lantern_runtime::{Pool, Timestamp};
use tokio::sync::Notify;

use super::{Cluster, MIN_LOOP_INTERVAL, PeerState, RESTART_WINDOW, SILENT_MEMBER_TIMEOUT, State};
use crate::{
    ClusterView, NodeId, Peer, PeerReport, member_list::MemberList, partition::Outage,
    view::Observation,
};

/// Further restarts extend [`RESTART_WINDOW`] until this long after this node joined. With an
/// eviction and a takeover after it, it must stay within the 10 s of refused writes.
const MAX_RESTART_WAIT: Duration = Duration::from_secs(6);

impl Cluster {
    pub(crate) fn create_local_report(&self, state: &State) -> PeerReport {
        let now = self.0.runtime.now();
        let suspects = state.peers.iter().filter(|(_, peer)| peer.observation.is_unreachable);
        PeerReport {
            sequence_number: state.report_count,
            suspects: suspects.map(|(id, _)| *id).collect(),
            bucket_stall: state.bucket.meter.get_stall(),
            time_since_bucket_success: (self.0.bucket.get_health().time_since_success)
                .min(state.bucket.meter.get_time_since_success()),
            transfer_test: state.bucket.required_test,
            bucket_uptime: state.bucket.witness.measure_uptime(now),
            is_draining: state.is_draining,
            first_unconfirmed_slot: state.first_unconfirmed_slot,
            record_rate: state.record_rate,
            monotonic_time: Some(now),
            read_uptime: state.bucket.witness.reads.measure_uptime(now),
            is_slow: Some(state.bucket.is_slow()),
            has_timely_writes: state.bucket.witness.timely_writes.has_recent_successes(now),
            has_write_outage: state.bucket.has_write_outage,
            time_since_stall: state.bucket.meter.measure_time_since_stall(now),
            has_dropped_tenants: state.bucket.failed_test.is_some(),
            timer_delay: self.0.runtime.find_longest_timer_delay(),
        }
    }

    /// Makes this node fail for good, because the cluster has moved on to a newer release.
    pub(crate) fn discard_list(&self) {
        let mut state = self.0.state.lock();
        state.has_left = true;
        state.list.members.clear();
        state.peers.clear();
        self.publish_view(&mut state);
    }

    /// Adopts `list` if it is newer and supported, and starts or stops a prober for each changed member.
    pub(crate) fn install_list(&self, list: MemberList) {
        let mut state = self.0.state.lock();
        let is_supported = self.0.options.versions.contains(list.write_version);
        if !is_supported || list.version <= state.list.version || state.is_stopped {
            return;
        }
        if state.join_time.is_none()
            && let Some(member) = list.members.iter().find(|member| {
                member.peer.address == self.0.local.address && member.peer != self.0.local
            })
        {
            state.predecessor = member.stream.clone().map(|stream| (member.peer.clone(), stream));
        }
        let is_replaced = |known: &Peer| {
            let mut peers = list.members.iter().map(|member| &member.peer);
            peers.any(|peer| peer.address == known.address && peer.id != known.id)
        };
        if state.list.members.iter().any(|member| is_replaced(&member.peer)) {
            state.restart_expiry = self.0.runtime.now() + RESTART_WINDOW;
        }
        if state.list.find_member(self.0.local.id).is_none() {
            state.silent_member_deadline = self.0.runtime.now() + SILENT_MEMBER_TIMEOUT;
        }
        state.peers.retain(|id, _| list.find_member(*id).is_some());
        for member in list.members.iter().filter(|member| member.peer.id != self.0.local.id) {
            let challenge =
                state.list.find_member(member.peer.id).and_then(|known| known.challenge);
            let peer = state.peers.entry(member.peer.id).or_insert_with(|| {
                let probe_request = Arc::new(Notify::new());
                let prober = self.clone().run_prober(member.peer.clone(), probe_request.clone());
                PeerState {
                    observation: Observation::default(),
                    has_replied: false,
                    reported_list_version: 0,
                    outage: None,
                    is_silent: false,
                    has_other_reply: false,
                    probe_request,
                    _prober: self.0.runtime.spawn_critical(Pool::Io, prober).abort_on_drop(),
                }
            });
            if let Some(outage) = &mut peer.outage {
                outage.is_partition |= challenge.is_some() && member.challenge != challenge;
            }
        }
        if list.find_next_write_version() != state.list.find_next_write_version() {
            state.next_write_version_age = Duration::ZERO;
        }
        state.stream_progress.apply_list(&list);
        let is_joining = [&state.list, &list]
            .map(|list| list.find_member(self.0.local.id).is_some())
            == [false, true];
        for peer in list.evicted_peers.iter().filter(|_| is_joining) {
            self.ensure_evicted_peer_prober(&mut state, peer.clone());
        }
        for member in std::mem::replace(&mut state.list, list).members {
            if self.is_evicted_with_offset(&state.list, &member.peer) {
                self.ensure_evicted_peer_prober(&mut state, member.peer);
            }
        }
        self.publish_view(&mut state);
    }

    pub(crate) fn record_report(&self, sender: NodeId, report: PeerReport) {
        let mut state = self.0.state.lock();
        let Some(peer) = state.peers.get_mut(&sender) else { return };
        if report.sequence_number <= peer.observation.report.sequence_number {
            return;
        }
        // A stall that lasts fails its node, so each report about one counts at once.
        if report.has_bucket_stall() || !report.bucket_uptime.is_zero() {
            self.0.view_request.notify_one();
        }
        let (suspects, is_draining) = (report.suspects.clone(), report.is_draining);
        peer.observation.report_time = self.0.runtime.now();
        let previous = std::mem::replace(&mut peer.observation.report, report);
        if previous.suspects != suspects {
            peer.observation.suspicion_age = Duration::ZERO;
        }
        if previous.suspects != suspects || previous.is_draining != is_draining {
            // Checking a new suspicion at once gathers a majority in one round trip.
            for id in suspects.iter().filter(|id| !previous.suspects.contains(id)) {
                state.peers.get(id).inspect(|peer| peer.probe_request.notify_one());
            }
            self.0.view_request.notify_one();
        }
    }

    /// Records the result of a probe: `outage` is `None` if it was answered.
    pub(crate) fn record_reachability(&self, id: NodeId, outage: Option<Outage>) {
        let is_reachable = outage.is_none();
        let (mut state, now) = (self.0.state.lock(), self.0.runtime.now());
        let Some(peer) = state.peers.get_mut(&id) else { return };
        peer.has_replied |= is_reachable;
        if is_reachable {
            peer.observation.last_reply_time = Some(now);
        }
        if peer.observation.is_unreachable == is_reachable {
            peer.observation.is_unreachable = !is_reachable;
            peer.observation.suspicion_age = Duration::ZERO;
            peer.observation.probe_error = outage.as_ref().map(|outage| outage.probe_error);
            peer.outage = outage;
            tracing::info!(node_id = %id, is_reachable, "the reachability of a member changed");
            self.broadcast_report(&mut state);
        }
    }

    pub(crate) fn broadcast_report(&self, state: &mut State) {
        state.peers.values().for_each(|peer| peer.probe_request.notify_one());
        self.publish_view(state);
    }

    pub(super) fn publish_view(&self, state: &mut State) {
        let now = self.0.runtime.now();
        let is_awaiting_restarts = now < state.restart_expiry
            && state.join_time.is_none_or(|join_time| now < join_time + MAX_RESTART_WAIT);
        let observe = |id: NodeId| match state.peers.get(&id) {
            Some(peer) => Observation {
                may_be_restarting: !peer.has_replied && is_awaiting_restarts,
                ..peer.observation.clone()
            },
            None => Observation {
                was_deposed: now < state.deposition_expiry,
                report_time: now,
                report: self.create_local_report(state),
                ..Observation::default()
            },
        };
        let time = Timestamp { monotonic_time: now, unix_time: self.0.bucket.get_store_time() };
        let view = Arc::new(ClusterView::compute(&state.list, observe, state.plan.clone(), time));
        let has_stall = view.members.iter().any(|member| member.report.has_bucket_stall());
        if view.members.iter().any(|member| matches!(member.verdict, Verdict::Evictable(_))) {
            self.0.eviction_request.notify_one();
        }
        self.0.view.send_if_modified(|current| {
            let previous = std::mem::replace(current, view);
            let has_new_routes = !previous.has_same_routes(current);
            if has_new_routes
                && current.iterate_new_failures(&previous).any(|member| !member.report.is_draining)
            {
                state.recovery_expiry = now + RECOVERY_PERIOD / 4;
            }
            has_new_routes
        });
        if has_stall || state.bucket.needs_own_trials(now) {
            self.0.witness_request.notify_one();
        }
    }

    pub(super) async fn run_view_requests(self) {
        loop {
            self.0.view_request.notified().await;
            self.publish_view(&mut self.0.state.lock());
            tokio::time::sleep(MIN_LOOP_INTERVAL).await;
        }
    }

    /// Ages the outages and brings bucket health into the view; other changes are published as they happen.
    pub(super) async fn run_view_updates(self) {
        loop {
            {
                let mut state = self.0.state.lock();
                for peer in state.peers.values_mut() {
                    let age = match &mut peer.outage {
                        Some(outage) => &mut outage.counted_age,
                        None => &mut peer.observation.suspicion_age,
                    };
                    *age += self.0.options.probe_interval;
                }
                self.sample_bucket_health(&mut state);
                self.publish_view(&mut state);
            }
            tokio::time::sleep(self.0.options.probe_interval).await;
        }
    }
}
