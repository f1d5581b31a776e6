//! Reads and changes the member list: joining, leaving, challenges and evictions.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use lantern_bucket::{Etag, Priority};
use lantern_control::detector::MAX_SILENCE;
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, ClusterError, ClusterView, Health, NodeId,
    member_list::{MEMBER_LIST_KEY, MemberList, MemberListError},
    partition::Outage,
    read_database_id,
};

/// One GET a second costs $0.0014 an hour for each node, and is also the bucket's health check.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The membership task counts its own ticks instead of reading a clock, so that a process which
/// resumes from a pause evicts nobody before it has probed again.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// A failed member is evicted within 0.5 s. Its takeover does not wait for that, but an isolated
/// node learns of its failure this way, and the next failure needs a smaller majority.
const EVICTION_TICK_COUNT: u32 = 2;

/// A member that no reachable node reaches is challenged within 0.25 s without a majority.
const CHALLENGE_DELAY_TICK_COUNT: u32 = 1;

/// A live member clears its challenge after one poll and one write; it gets 2.5 s.
const CHALLENGE_TIMEOUT_TICK_COUNT: u32 = 10;

/// The longest time from a fault until the takeover starts: a probe's interval and its longest timeout. A
/// challenge takes as long: the interval, the short timeout, its own delay and timeout, and two writes.
pub const MAX_DETECTION_TIME: Duration = MAX_SILENCE.saturating_add(TICK_INTERVAL);

/// Every member observes the same failures, so the others wait 1 s longer than the list writer.
pub(crate) const NON_WRITER_TICK_COUNT: u32 = 4;

/// For each member and reason, the number of consecutive ticks for which the reason has held.
type TickCounts = BTreeMap<(NodeId, Reason), u32>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Failed,
    Unreachable,
    Challenged {
        nonce: u64,
    },
    /// This node holds requests for the tenants on another side of a partition.
    BlockingClients,
}

impl Cluster {
    /// Makes the view reflect every member that had joined when this call started.
    pub async fn refresh_members(&self) -> Result<(), ClusterError> {
        let call_time = self.0.runtime.now();
        let mut refresh_start = self.0.refresh_start.lock().await;
        if *refresh_start <= call_time {
            let start_time = self.0.runtime.now();
            self.read_list().await?;
            *refresh_start = start_time;
        }
        Ok(())
    }

    /// Checks that the prefix still holds this node's database. The member list shows that, and also
    /// whether this node has been evicted. If the store does not return it, the database's id is enough.
    #[lantern_runtime::boxed_future]
    pub async fn verify_database(&self) -> Result<(), ClusterError> {
        let find_same_id = async {
            sleep(POLL_INTERVAL).await;
            let id = read_database_id(&self.0.bucket).await.ok().flatten();
            id.filter(|id| *id == self.0.database_id)
        };
        tokio::select! {
            biased;
            result = self.refresh_members() => result,
            Some(_) = find_same_id => Ok(()),
        }
    }

    /// Records `stream` as this node's shared stream, and its previous one as orphaned.
    pub async fn register_stream(&self, stream: &str) -> Result<(), ClusterError> {
        let id = self.0.local.id;
        let list = self.update_list(|list| list.set_stream(id, stream));
        list.await?.find_member(id).map(drop).ok_or(ClusterError::Evicted)
    }

    /// Records as orphaned those of the shared `streams` that the list does not name.
    pub async fn adopt_streams(&self, streams: &[String]) -> Result<(), ClusterError> {
        let update = self.update_list(|list| {
            for stream in streams {
                if !list.orphaned_streams.contains(stream)
                    && list.members.iter().all(|member| member.stream.as_ref() != Some(stream))
                {
                    list.orphaned_streams.push(stream.clone());
                }
            }
        });
        update.await.map(drop)
    }

    /// Forgets an orphaned stream whose tail has been collected.
    pub async fn forget_stream(&self, stream: &str) -> Result<(), ClusterError> {
        self.update_list(|list| list.orphaned_streams.retain(|other| other != stream))
            .await
            .map(drop)
    }

    /// Forgets evicted nodes that pin no tails any more.
    pub async fn forget_nodes(&self, ids: &[NodeId]) -> Result<(), ClusterError> {
        self.update_list(|list| list.forget_nodes(ids)).await.map(drop)
    }

    /// Removes this node from the member list for good. With `needs_sweep`, the others look for
    /// tenants and dedicated streams that it has left behind.
    pub async fn leave(&self, needs_sweep: bool) -> Result<(), ClusterError> {
        self.0.state.lock().has_left = true;
        let id = self.0.local.id;
        self.update_list(|list| list.remove_member(id, needs_sweep)).await?;
        // The others should learn of this before connections are refused, or they see a failure.
        self.broadcast_report(&mut self.0.state.lock());
        sleep(TICK_INTERVAL).await;
        Ok(())
    }

    /// Returns the last known list, which stands in for a missing or corrupt object. That may have
    /// named other members and streams, so the result requests a sweep.
    fn create_substitute_list(&self) -> MemberList {
        let mut list = self.0.state.lock().list.clone();
        list.add_lost_members();
        list
    }

    #[lantern_runtime::boxed_future]
    pub(crate) async fn read_list(&self) -> Result<(MemberList, Option<Etag>), ClusterError> {
        let start_times_ms = self.read_clocks_ms();
        let (list, etag) = match self.0.bucket.get(MEMBER_LIST_KEY, Priority::Log).await? {
            Some(object) => (self.load_list(&object.bytes)?, Some(object.etag)),
            None if self.0.is_new_database && self.0.state.lock().list.version == 0 => {
                (MemberList::default(), None)
            }
            None => (self.create_substitute_list(), None),
        };
        let is_member = list.find_member(self.0.local.id).is_some();
        // A process joins only one database, so a list that names this one or a known peer needs no
        // other request. The id may differ then, because a node has replaced a lost one.
        let member_ids = list.members.iter().map(|member| member.peer.id);
        let member_ids = BTreeSet::from_iter(member_ids.filter(|id| *id != NodeId::LOST_MEMBERS));
        let is_foreign =
            !is_member && self.0.state.lock().verified_members.is_disjoint(&member_ids);
        if etag.is_none() || is_foreign {
            self.verify_database_id(etag.is_some()).await?;
        }
        self.0.state.lock().verified_members = member_ids;
        self.record_list_read(start_times_ms, is_member);
        Ok((list, etag))
    }

    /// Decodes a stored list, and adopts it if this node supports its write version.
    pub(crate) fn load_list(&self, bytes: &[u8]) -> Result<MemberList, ClusterError> {
        let supported = self.0.options.versions;
        let error = match MemberList::decode(bytes) {
            Ok(list) if supported.contains(list.write_version) => {
                self.install_list(list.clone());
                return Ok(list);
            }
            Ok(MemberList { write_version, .. }) if write_version > supported.max => {
                ClusterError::UnsupportedWriteVersion { write_version, supported }
            }
            Err(MemberListError::NewerFormat(cause)) => ClusterError::NewerFormat(cause),
            // This node is joining. Later, such a list means that an old node has replaced a lost one.
            Ok(list) if self.0.state.lock().list.version == 0 => return Ok(list),
            Ok(_) | Err(MemberListError::Corrupt) => {
                tracing::warn!(key = MEMBER_LIST_KEY, "corrupt object; the next write replaces it");
                return Ok(self.create_substitute_list());
            }
        };
        self.discard_list();
        Err(error)
    }

    pub(crate) async fn run_membership(self) {
        let mut tick_counts = TickCounts::new();
        loop {
            sleep(TICK_INTERVAL).await;
            let (view, list) = {
                let state = self.0.state.lock();
                (self.get_view(), state.list.clone())
            };
            if view.members.iter().any(|member| member.health == Health::Unreachable) {
                // Evictions and challenges then arrive only through the bucket.
                self.0.poll_request.notify_one();
            }
            tick_counts = self.count_ticks(&view, &list, &tick_counts);
            let rejoin_peers = self.find_rejoin_peers(&view).await;
            let edit =
                |list: &mut _| self.edit_membership(list, &tick_counts, rejoin_peers.as_deref());
            let mut edited = list.clone();
            edit(&mut edited);
            if edited != list {
                let update = self.update_list(edit);
                if let Ok(Err(error)) = timeout(3 * POLL_INTERVAL, update).await {
                    tracing::warn!(%error, "cannot update the member list");
                }
            }
        }
    }

    /// Returns the members that have not answered for `probe_timeout`, if the others are no majority.
    /// Only a challenge can evict them, so it runs before a congested node counts them as unreachable.
    pub(crate) fn list_silent_members(&self) -> BTreeSet<NodeId> {
        let state = self.0.state.lock();
        let ids = state.list.members.iter().map(|member| member.peer.id);
        let find_peer = |id: &NodeId| state.peers.get(id);
        let missing_count = (ids.clone().filter_map(|id| find_peer(&id)))
            .filter(|peer| peer.is_silent || peer.observation.is_unreachable)
            .count();
        let lacks_majority = 2 * missing_count >= state.list.members.len();
        let is_silent = |id: &NodeId| {
            find_peer(id).is_some_and(|peer| peer.is_silent && !peer.observation.is_unreachable)
        };
        ids.filter(|id| lacks_majority && is_silent(id)).collect()
    }

    fn count_ticks(
        &self,
        view: &ClusterView,
        list: &MemberList,
        counts: &TickCounts,
    ) -> TickCounts {
        let silent_ids = self.list_silent_members();
        let state = self.0.state.lock();
        let has_bucket = (state.bucket.pending_poll_start)
            .is_none_or(|start| self.0.runtime.now().saturating_sub(start) < POLL_INTERVAL);
        let mut reasons = Vec::new();
        for member in list.members.iter().filter(|_| has_bucket) {
            let id = member.peer.id;
            let is_reached_by_none = view.is_reached_by_none(id);
            let reason = match (view.get_health(id), member.challenge) {
                (Health::Failed, _) => Reason::Failed,
                (Health::Unreachable, Some(nonce)) => Reason::Challenged { nonce },
                (Health::Unreachable, None) if is_reached_by_none => Reason::Unreachable,
                (_, Some(nonce)) if silent_ids.contains(&id) => Reason::Challenged { nonce },
                (_, None) if silent_ids.contains(&id) => Reason::Unreachable,
                _ => continue,
            };
            reasons.push((id, reason));
            let outage = state.peers.get(&id).and_then(|peer| peer.outage.as_ref());
            if is_reached_by_none && outage.is_some_and(Outage::is_blocking_clients) {
                reasons.push((self.0.local.id, Reason::BlockingClients));
            }
        }
        let count_tick = |key| (key, counts.get(&key).map_or(1, |count| count + 1));
        reasons.into_iter().map(count_tick).collect()
    }

    /// If this node has been evicted and could serve tenants again, returns the members that it is
    /// connected to in both directions.
    async fn find_rejoin_peers(&self, view: &ClusterView) -> Option<Vec<NodeId>> {
        if view.find_member(self.0.local.id).is_some()
            || self.0.state.lock().has_left
            || self.0.state.lock().bucket.failed_test.is_some()
            || self.iterate_overdue_transfers().next().is_some()
        {
            return None;
        }
        let members = view.members.iter().filter(|member| member.is_reachable);
        let checks = members.map(async |member| {
            self.check_both_directions(&member.peer).await.then_some(member.peer.id)
        });
        Some(join_all(checks).await.into_iter().flatten().collect())
    }

    /// Makes every change that this node's observations call for.
    fn edit_membership(
        &self,
        list: &mut MemberList,
        tick_counts: &TickCounts,
        rejoin_peers: Option<&[NodeId]>,
    ) {
        let (local, view) = (&self.0.local, self.get_view());
        let has_other_writer = self.find_list_writer().is_some_and(|writer| writer != *local);
        let silent_ids = self.list_silent_members();
        let has_held = |id: NodeId, reason: Reason, tick_count: u32| {
            let tick_count = tick_count + if has_other_writer { NON_WRITER_TICK_COUNT } else { 0 };
            id != local.id
                && (view.get_health(id) != Health::Healthy
                    || (reason != Reason::Failed && silent_ids.contains(&id)))
                && tick_counts.get(&(id, reason)).is_some_and(|count| *count >= tick_count)
        };
        list.evict_members(|member| {
            let id = member.peer.id;
            has_held(id, Reason::Failed, EVICTION_TICK_COUNT)
                || member.challenge.is_some_and(|nonce| {
                    has_held(id, Reason::Challenged { nonce }, CHALLENGE_TIMEOUT_TICK_COUNT)
                        && view.find_member(id).is_none_or(|member| !member.may_be_restarting)
                })
        });
        if tick_counts.contains_key(&(local.id, Reason::BlockingClients)) {
            self.evict_other_sides(list, &view);
        }

        let state = self.0.state.lock();
        let is_reached = |id: NodeId| {
            state
                .peers
                .get(&id)
                .is_some_and(|peer| peer.has_replied && !peer.observation.is_unreachable)
                && !silent_ids.contains(&id)
        };
        let nonce = list.version;
        for member in &mut list.members {
            let id = member.peer.id;
            if id == local.id || is_reached(id) {
                member.challenge = None;
            } else if has_held(id, Reason::Unreachable, CHALLENGE_DELAY_TICK_COUNT) {
                member.challenge.get_or_insert(nonce);
            }
        }

        // An evicted node returns only with a majority, or it would be evicted again at once.
        let Some(peers) = rejoin_peers else { return };
        let peer_count = peers.iter().filter(|id| list.find_member(**id).is_some()).count();
        let is_replaced = list.members.iter().any(|member| member.peer.address == local.address);
        if !state.has_left && !is_replaced && 2 * (peer_count + 1) > list.members.len() + 1 {
            list.add_member(local, self.0.options.versions);
            list.set_zone(local.id, &self.0.options.zone);
        }
    }
}
