//! Failure detection: the probe message, the task that sends it and the handler that answers it.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::ProbeError;
use lantern_control::{detector::BucketEvidence, stall::MIN_REPORTED_STALL};
use lantern_runtime::Pool;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{
    Channel, Cluster, Envelope, NodeId, Peer, TransferTest, TransportError,
    cluster::{MIN_LOOP_INTERVAL, State},
    list_change::ListChange,
    member_list::MemberList,
    partition::Outage,
};

/// A connection that is reset this many times in a row counts as unreachable.
const MAX_RESET_COUNT: u32 = 3;

/// The timer wake-ups in one probe timeout, and the number after which a reply shows congestion.
const WAKE_UP_COUNT: u32 = 10;
const SLOW_WAKE_UP_COUNT: u32 = 4;

/// What a node says about itself in every probe and every reply to one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerReport {
    /// Rises with each report of one process, so that a delayed one replaces no newer one.
    pub sequence_number: u64,
    /// The members that it cannot reach.
    pub suspects: Vec<NodeId>,
    /// How long it has kept commits waiting for the bucket, after a grace period.
    pub bucket_stall: Duration,
    /// A stall counts from a poll, up to one poll interval after the last success.
    pub time_since_bucket_success: Duration,
    /// The transfer that another node must complete to show that the bucket works, and that only this
    /// node is stalled.
    pub transfer_test: Option<TransferTest>,
    /// How long its bucket access has been working normally. It is zero unless recent tests show
    /// that, but release 0.4.0 reports it without them.
    pub bucket_uptime: Duration,
    pub is_draining: bool,
    /// The successors look for the end of its shared stream near this slot. It may belong to an
    /// earlier stream, so it proves nothing.
    pub first_unconfirmed_slot: u64,
    /// The log records that it writes in a second, if it has a request budget.
    pub record_rate: u32,
    /// The sender's monotonic clock when it created this report.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub monotonic_time: Option<Duration>,
    /// Like `bucket_uptime`, for reads alone.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub read_uptime: Duration,
    /// Whether its small requests are too slow for a takeover. Release 0.4.0 does not report this.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub is_slow: Option<bool>,
    /// Whether some writes of its trial have recently succeeded, even if the trial has failed.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub has_timely_writes: bool,
    /// Whether nearly all of its test writes have failed for seconds, while a peer had timely writes.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub has_write_outage: bool,
    /// The time since it last had a stall, or met a stalled key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_since_stall: Option<Duration>,
    /// Whether an earlier verdict has made it drop its tenants during the present stall.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_dropped_tenants: bool,
    /// The longest recent delay of its timers, if it is starved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timer_delay: Option<Duration>,
}

impl PeerReport {
    /// Returns whether the sender has waited longer than a bucket request normally takes.
    pub(crate) fn has_bucket_stall(&self) -> bool {
        self.bucket_stall > MIN_REPORTED_STALL
    }

    /// Returns whether the sender has recently [lacked CPU time](lantern_runtime::Runtime::is_starved).
    pub fn is_starved(&self) -> bool {
        self.timer_delay.is_some()
    }

    pub(crate) fn create_bucket_evidence(&self) -> BucketEvidence {
        BucketEvidence {
            stall: self.bucket_stall,
            awaits_download: self.transfer_test.is_some_and(|test| test.includes_download),
            time_since_success: self.time_since_bucket_success,
            time_since_stall: self.time_since_stall,
            uptime: self.bucket_uptime,
            read_uptime: self.read_uptime,
            has_timely_writes: self.has_timely_writes,
            has_write_outage: self.has_write_outage,
            has_dropped_tenants: self.has_dropped_tenants,
        }
    }
}

/// The messages of [`Channel::Cluster`].
#[derive(Serialize, Deserialize)]
pub(crate) enum ClusterMessage {
    /// The reply is a [`ProbeMessage`] too. The body of each is the sender's wall time in
    /// milliseconds, as a little-endian `u64`, and then its address. Release 0.3.0 sends only the
    /// time, and only in a reply.
    Probe(ProbeMessage),
    /// Probe the sender, which is not a member. The reply says whether it answered.
    ProbeSender(Peer),
    /// Write `change` to the member list. The reply is empty, and follows the write. Only a `writer`
    /// that supports version 5 gets this message, whatever the write version is.
    ChangeList { writer: NodeId, change: ListChange },
    /// The reply is the receiver's [`Cluster::get_reported_slot`] for this stream. Release 0.4.0 does not
    /// know this message.
    GetReportedSlot(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeMessage {
    sender: NodeId,
    report: PeerReport,
    list_version: u64,
    /// The stored form of the member list, if the receiver's is known to be older. A node without the
    /// bucket needs it.
    list: Option<Bytes>,
    /// The first unconfirmed slot of the sender's shared stream, with the id of that stream. Each
    /// peer also gets those of the streams without a writer once, since it may be their successor.
    #[serde(default, with = "lantern_api::tagged_only")]
    stream_progress: Vec<(String, u64)>,
}

/// Returns the wall time and the address in the `body` of a probe or of its reply.
fn decode_wall_time(body: &[u8]) -> Option<(Duration, &str)> {
    let (time_ms, address) = body.split_first_chunk()?;
    Some((Duration::from_millis(u64::from_le_bytes(*time_ms)), str::from_utf8(address).ok()?))
}

impl Cluster {
    pub(crate) async fn handle_message(
        &self,
        envelope: Envelope,
        message: ClusterMessage,
        body: &[u8],
    ) -> Bytes {
        match message {
            ClusterMessage::Probe(probe) => {
                // A received probe is no evidence that the sender is reachable: the link may be one-way.
                self.record_report(probe.sender, probe.report);
                if let Some(clock) = self.0.bucket.get_clock()
                    && let Some((wall_time, address)) = decode_wall_time(body)
                {
                    clock.record_request_time(address, wall_time);
                    // The request may have been delayed, so only a reply can prove a small offset.
                    if !clock.agrees_with_wall_clock(wall_time) {
                        let peer = Peer { id: probe.sender, address: address.into() };
                        self.ensure_evicted_peer_prober(&mut self.0.state.lock(), peer);
                    }
                }
                self.0.state.lock().stream_progress.add_reports(probe.stream_progress);
                if let Some(list) = probe.list {
                    let _ = self.load_list(&list);
                }
                let reply = self.create_probe_message(probe.sender, probe.list_version);
                if probe.list_version > reply.list_version {
                    // The reply to a probe has the list, which saves each member a bucket read.
                    match self.get_view().find_member(probe.sender) {
                        Some(sender) if sender.is_reachable => self.request_probe(probe.sender),
                        _ => self.0.poll_request.notify_one(),
                    }
                } else if probe.list_version == reply.list_version
                    && self.get_view().find_member(self.0.local.id).is_some()
                {
                    self.0.state.lock().silent_members.remove(&probe.sender);
                }
                envelope.encode_message(&reply, &self.encode_wall_time())
            }
            ClusterMessage::ProbeSender(peer) => {
                let reply = self.send_probe(&peer, u64::MAX).await;
                let is_reachable = matches!(reply, Some(Ok(reply)) if reply.sender == peer.id);
                envelope.encode_message(&is_reachable, &[])
            }
            ClusterMessage::GetReportedSlot(stream) => {
                envelope.encode_message(&self.get_reported_slot(&stream), &[])
            }
            ClusterMessage::ChangeList { writer, change } => {
                self.write_peer_change(writer, change).await;
                envelope.encode_message(&(), &[])
            }
        }
    }

    /// Returns whether `peer` and this node can each connect to the other.
    pub(crate) async fn check_both_directions(&self, peer: &Peer) -> bool {
        let message = ClusterMessage::ProbeSender(self.0.local.clone());
        let reply = self.send_message(&peer.address, Channel::Cluster, &message, &[]);
        matches!(timeout(self.get_probe_timeout(peer.id, false), reply).await, Ok(Ok((true, _))))
    }

    fn encode_wall_time(&self) -> Vec<u8> {
        let wall_time_ms = self.0.runtime.get_unix_time().as_millis() as u64;
        [&wall_time_ms.to_le_bytes(), self.0.local.address.as_bytes()].concat()
    }

    fn create_probe_message(&self, receiver: NodeId, receiver_list_version: u64) -> ProbeMessage {
        let mut state = self.0.state.lock();
        state.report_count += 1;
        let local_stream =
            state.list.find_member(self.0.local.id).and_then(|local| local.stream.as_ref());
        let reported_version =
            state.peers.get(&receiver).map_or(0, |peer| peer.reported_list_version);
        ProbeMessage {
            stream_progress: state.stream_progress.list_reports(local_stream, reported_version),
            sender: self.0.local.id,
            report: self.create_local_report(&state),
            list_version: state.list.version,
            list: (receiver_list_version < state.list.version).then(|| state.list.encode()),
        }
    }

    /// Probes `peer` at every interval, and sooner when `probe_request` is notified.
    pub(crate) async fn run_prober(self, peer: Peer, probe_request: Arc<Notify>) {
        let mut reset_count = 0;
        loop {
            // If this probe fails, the link broke before its reply was due.
            let due_time = self.0.runtime.now() + self.0.options.probe_timeout / WAKE_UP_COUNT;
            let list_version = self.0.state.lock().list.version;
            let follows_failure = self.has_recent_failure();
            match self.send_probe(&peer, u64::MAX).await {
                Some(Ok(reply)) if reply.sender == peer.id => {
                    reset_count = 0;
                    if let Some(state) = self.0.state.lock().peers.get_mut(&peer.id) {
                        state.reported_list_version = list_version;
                    }
                    self.record_report(peer.id, reply.report);
                    self.0.state.lock().stream_progress.add_reports(reply.stream_progress);
                    self.record_reachability(peer.id, None);
                    if let Some(list) = reply.list {
                        // The next poll reports a list that this release cannot use.
                        let _ = self.load_list(&list);
                    }
                }
                Some(Err(TransportError::Unknown(_))) if reset_count + 1 < MAX_RESET_COUNT => {
                    reset_count += 1;
                    probe_request.notify_one();
                }
                // A timeout, a refused connection, or another process at the same address.
                reply => {
                    let (error, age) = match reply {
                        Some(_) => (ProbeError::ConnectionRefused, Duration::ZERO),
                        None => {
                            (ProbeError::Timeout, self.get_probe_timeout(peer.id, follows_failure))
                        }
                    };
                    self.record_reachability(peer.id, Some(Outage::new(error, due_time, age)));
                }
            }
            sleep(MIN_LOOP_INTERVAL).await;
            let _ = timeout(self.0.options.probe_interval, probe_request.notified()).await;
        }
    }

    /// Returns whether `peer` is no member, and its clock differs from this node's.
    pub(crate) fn is_evicted_with_offset(&self, list: &MemberList, peer: &Peer) -> bool {
        list.find_member(peer.id).is_none()
            && self.0.bucket.get_clock().is_some_and(|clock| clock.has_peer_offset(&peer.address))
    }

    /// Starts [`Self::run_evicted_peer_prober`], unless `peer` is a member or has one.
    pub(crate) fn ensure_evicted_peer_prober(&self, state: &mut State, peer: Peer) {
        let has_address = !peer.address.is_empty();
        if has_address
            && state.list.find_member(peer.id).is_none()
            && state.probed_evicted_peers.insert(peer.id)
        {
            let cluster = self.clone();
            self.0.runtime.spawn_critical(Pool::Io, async move {
                cluster.run_evicted_peer_prober(&peer).await;
                cluster.0.state.lock().probed_evicted_peers.remove(&peer.id);
            });
        }
    }

    /// Probes `peer` once, and then while [`Self::is_evicted_with_offset`] holds, because its clock may be the only
    /// right one. It may be unable to read the member list, so the probes carry that, and it then
    /// probes the members that have joined since.
    async fn run_evicted_peer_prober(&self, peer: &Peer) {
        let needs_probe = || {
            let state = self.0.state.lock();
            !state.is_stopped && self.is_evicted_with_offset(&state.list, peer)
        };
        let mut peer_list_version = u64::MAX;
        loop {
            let has_sent_list = peer_list_version != u64::MAX;
            peer_list_version = match self.send_probe(peer, peer_list_version).await {
                Some(Ok(reply)) if reply.sender == peer.id => reply.list_version,
                // Another process has the address.
                Some(Ok(_)) => return,
                _ => u64::MAX,
            };
            sleep(self.0.options.probe_interval).await;
            // A peer that has the list keeps probing this node, which shows any later difference.
            if !needs_probe() && (has_sent_list || peer_list_version == u64::MAX) {
                return;
            }
        }
    }

    /// Returns `None` on a timeout. The timeout is a count of this process's own timer wake-ups, so
    /// a process that was paused or starved of CPU does not blame its peers for the delay. A reply
    /// to any other message restarts it.
    pub(crate) async fn send_probe(
        &self,
        peer: &Peer,
        peer_list_version: u64,
    ) -> Option<Result<ProbeMessage, TransportError>> {
        let message = ClusterMessage::Probe(self.create_probe_message(peer.id, peer_list_version));
        let body = self.encode_wall_time();
        let mut reply = pin!(self.send_message(&peer.address, Channel::Cluster, &message, &body));
        let step = self.0.options.probe_timeout / WAKE_UP_COUNT;
        let (start_time, mut silent_count) = (self.0.runtime.now(), 0);
        let follows_failure = self.has_recent_failure();
        while step * silent_count < self.get_probe_timeout(peer.id, follows_failure) {
            if let Ok(reply) = timeout(step, &mut reply).await {
                self.set_silent(peer.id, false);
                if reply.is_ok() && silent_count >= SLOW_WAKE_UP_COUNT {
                    self.record_slow_reply(peer.id);
                }
                if let (Ok((_, body)), Some(clock)) = (&reply, self.0.bucket.get_clock())
                    && let Some((wall_time, _)) = decode_wall_time(body)
                {
                    let round_trip_time = self.0.runtime.now().saturating_sub(start_time);
                    clock.record_reply_time(&peer.address, wall_time, round_trip_time);
                }
                return Some(reply.map(|(reply, _)| reply));
            }
            silent_count = if self.take_reply_flag(peer.id) { 1 } else { silent_count + 1 };
            self.set_silent(peer.id, silent_count >= WAKE_UP_COUNT);
        }
        None
    }
}
