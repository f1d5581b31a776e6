//! Joins a cluster whose members run another release, and raises its write version.
//!
//! A node runs beside the previous release only, at the highest write version of that release. A
//! member list with a lower write version is *obsolete*. A node refuses to start while a member of
//! such a list is running. Otherwise one write of the list evicts all members and raises the write
//! version, after which no older release can start. An old process that was only paused is fenced by
//! the log protocol, like any other evicted member.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, ClusterError, Peer,
    member_list::{Member, MemberList},
    membership::POLL_INTERVAL,
    protocol::UNSUPPORTED_TAG,
};

/// The write version rises once all members have supported a higher one for this long. Until then,
/// a node of the previous release can restart, and an upgrade can be rolled back.
const WRITE_VERSION_DELAY: Duration = Duration::from_secs(600);

/// A member of an obsolete list gets this long to answer a message or to clear a challenge.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(3);

impl Cluster {
    /// Adds this node to the member list, in place of all members if that list is obsolete.
    pub(crate) async fn add_local_member(&self, stream: &str) -> Result<(), ClusterError> {
        let versions = self.0.options.versions;
        self.check_members_stopped().await?;
        let local = Member {
            peer: self.0.local.clone(),
            stream: Some(stream.to_owned()),
            challenge: None,
            versions,
            zone: self.0.options.zone.clone(),
        };
        let addition = self.update_list(|list| {
            if self.is_obsolete(list) {
                // A new database has no earlier release to roll back to. One whose list is lost
                // may have objects of the highest version.
                let is_unknown = list.write_version == 0;
                list.evict_members(|_| true);
                list.write_version = if is_unknown { versions.max } else { versions.min };
            }
            if list.find_member(local.peer.id).is_none() {
                list.add_joining_member(&local);
            }
        });
        addition.await.map(drop)
    }

    fn is_obsolete(&self, list: &MemberList) -> bool {
        list.write_version < self.0.options.versions.min
    }

    /// Fails if the stored list is obsolete and one of its members is running.
    async fn check_members_stopped(&self) -> Result<(), ClusterError> {
        let (list, _) = self.read_list().await?;
        if !self.is_obsolete(&list) || list.members.is_empty() {
            return Ok(());
        }
        let (write_version, supported) = (list.write_version, self.0.options.versions);
        let running_peer = match self.find_replying_member(&list).await {
            // This release cannot write a list that the nodes of write version 1 can read.
            None if write_version > 1 => self.challenge_obsolete_members().await?,
            peer => peer,
        };
        if let Some(Peer { address, .. }) = running_peer {
            return Err(ClusterError::IncompatibleMember { address, write_version, supported });
        }
        let addresses = Vec::from_iter(list.members.iter().map(|member| &member.peer.address));
        tracing::warn!(
            ?addresses,
            write_version,
            "evicting the stopped members of an older release"
        );
        Ok(())
    }

    /// Returns a member that answers an empty message, as the nodes of every release do.
    async fn find_replying_member(&self, list: &MemberList) -> Option<Peer> {
        let probes = list.members.iter().map(async |Member { peer, .. }| {
            let reply = self.0.transport.send(&peer.address, Bytes::new());
            match *timeout(LIVENESS_TIMEOUT, reply).await.ok()?.ok()? {
                // An upgraded node has started at this address since `list` was read.
                [UNSUPPORTED_TAG, min_version, ..] if min_version > list.write_version => None,
                _ => Some(peer.clone()),
            }
        });
        join_all(probes).await.into_iter().flatten().next()
    }

    /// Returns a member that clears a challenge in the bucket. That finds the members which this node
    /// cannot reach, as with a wrong peer secret.
    async fn challenge_obsolete_members(&self) -> Result<Option<Peer>, ClusterError> {
        let nonce = self.0.runtime.random_u64();
        let update = self.update_list(|list| {
            if self.is_obsolete(list) {
                for member in &mut list.members {
                    member.challenge.get_or_insert(nonce);
                }
            }
        });
        let challenged_members = update.await?.members;
        sleep(LIVENESS_TIMEOUT).await;
        let (list, _) = self.read_list().await?;
        let member = list.members.iter().find(|member| !challenged_members.contains(member));
        Ok(member.filter(|_| self.is_obsolete(&list)).map(|member| member.peer.clone()))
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
