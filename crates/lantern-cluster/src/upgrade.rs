//! Joining a cluster whose members run other releases, and raising its write version.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lantern_runtime::Pool;
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, ClusterError, Peer, TransportError,
    member_list::{Member, MemberList},
    membership::POLL_INTERVAL,
};

/// The write version rises once all members have supported a higher one for this long. Until then,
/// a node of the previous release can restart, and an upgrade can be rolled back.
const WRITE_VERSION_DELAY: Duration = Duration::from_secs(600);

/// An evicted member reads the list within one poll, and needs 2.75 s more to evict the placeholder.
const EVICTION_NOTICE_TIME: Duration = Duration::from_secs(2);
const MIN_EVICTION_NOTICE_INTERVAL: Duration = Duration::from_secs(60);

impl Cluster {
    /// Adds this node to the member list. If the list's write version is older than any that this
    /// node supports, all earlier members should have been stopped, and are evicted.
    pub(crate) async fn add_local_member(&self, stream: &str) -> Result<(), ClusterError> {
        let versions = self.0.options.versions;
        let is_obsolete = |list: &MemberList| list.write_version < versions.min;
        let (list, _) = self.read_list().await?;
        let mut silent_peers = Vec::new();
        if is_obsolete(&list) && !list.members.is_empty() {
            silent_peers = self.check_members_stopped(&list).await?;
            // A node of Lantern 0.1 that cannot read the list keeps its last view, and would stay
            // ready. So its last view must show its eviction.
            let replacement = self.update_list(|list| {
                if is_obsolete(list) {
                    list.replace_members();
                }
            });
            replacement.await?;
            sleep(EVICTION_NOTICE_TIME).await;
        }
        let local = Member {
            peer: self.0.local.clone(),
            stream: Some(stream.to_owned()),
            challenge: None,
            versions,
        };
        let addition = self.join_list(local, |list| {
            if is_obsolete(list) {
                // A new database has no earlier release to roll back to. One whose list is lost
                // may have objects of the highest version.
                let is_unknown = list.write_version == 0;
                list.evict_members(|_| true);
                list.write_version = if is_unknown { versions.max } else { versions.min };
            }
        });
        addition.await?;
        for peer in silent_peers {
            self.0.runtime.spawn_critical(Pool::Io, self.clone().watch_silent_peer(peer));
        }
        Ok(())
    }

    /// Waits until `peer`, which may be a paused node of Lantern 0.1, answers.
    async fn watch_silent_peer(self, peer: Peer) {
        let reply = loop {
            sleep(POLL_INTERVAL).await;
            let reply = self.0.transport.send(&peer.address, Bytes::new());
            if let Ok(Ok(reply)) = timeout(POLL_INTERVAL, reply).await {
                break reply;
            }
        };
        // Every later release replies with the versions that it supports.
        if reply.is_empty() {
            self.0.eviction_notice_request.notify_waiters();
        }
    }

    /// A node of Lantern 0.1 that was paused has missed its eviction. When one shows up, this stores
    /// a list that it can read, for a moment. The members ignore that list.
    pub(crate) async fn run_eviction_notices(self) {
        loop {
            self.0.eviction_notice_request.notified().await;
            tracing::warn!("a node of Lantern 0.1 is running; stop it");
            let replacement = self.update_list(|list| {
                list.replace_members();
                list.write_version = 1;
            });
            if let Err(error) = replacement.await {
                tracing::warn!(%error, "cannot tell that node of its eviction");
            }
            sleep(EVICTION_NOTICE_TIME).await;
            while let Err(error) = self.update_list(|list| list.nonce = !list.nonce).await {
                tracing::warn!(%error, "cannot restore the member list");
                sleep(POLL_INTERVAL).await;
            }
            sleep(MIN_EVICTION_NOTICE_INTERVAL).await;
        }
    }

    /// Fails if a member reports that it is incompatible, so that one node of a release that is too
    /// new does not evict a running cluster. Returns the members whose probe timed out.
    async fn check_members_stopped(&self, list: &MemberList) -> Result<Vec<Peer>, ClusterError> {
        let probes = list.members.iter().map(|member| self.send_probe(&member.peer));
        let mut silent_peers = Vec::new();
        for (member, reply) in list.members.iter().zip(join_all(probes).await) {
            match reply {
                Some(Err(error @ TransportError::Unsupported { .. })) => {
                    return Err(ClusterError::IncompatibleMember(error));
                }
                Some(_) => {}
                None => silent_peers.push(member.peer.clone()),
            }
        }
        let addresses: Vec<_> = list.members.iter().map(|member| &member.peer.address).collect();
        tracing::warn!(?addresses, "evicting the members of an older release; stop any that run");
        Ok(silent_peers)
    }

    /// Counts polls instead of reading a clock, so that a pause or a clock jump shortens no delay.
    pub(crate) async fn run_write_version_updates(self) {
        loop {
            sleep(POLL_INTERVAL).await;
            let (version, supported_time) = {
                let mut state = self.0.state.lock();
                state.next_write_version_age += POLL_INTERVAL;
                (state.list.find_next_write_version(), state.next_write_version_age)
            };
            let Some(version) = version.filter(|_| supported_time >= WRITE_VERSION_DELAY) else {
                continue;
            };
            let update = self.update_list(|list| {
                if list.find_next_write_version() == Some(version) {
                    list.write_version = version;
                }
            });
            if let Err(error) = update.await {
                tracing::warn!(%error, version, "cannot raise the write version");
            }
        }
    }
}
