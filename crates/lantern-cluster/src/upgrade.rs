//! Joining a cluster whose members run other releases, and raising its write version.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use crate::{
    Cluster, ClusterError, TransportError, member_list::MemberList, membership::POLL_INTERVAL,
};

/// The write version rises once all members have supported a higher one for this long. Until then,
/// a node of the previous release can restart, and an upgrade can be rolled back.
const WRITE_VERSION_DELAY: Duration = Duration::from_secs(600);

/// A replaced member reads the list within one poll, and needs 2.75 s more to evict its placeholder.
const REPLACEMENT_NOTICE_TIME: Duration = Duration::from_secs(2);

impl Cluster {
    /// Adds this node to the member list. If the list's write version is older than any that this
    /// node supports, all earlier members should have been stopped, and are evicted.
    pub(crate) async fn add_local_member(&self) -> Result<(), ClusterError> {
        let versions = self.0.options.versions;
        let is_obsolete = |list: &MemberList| list.write_version < versions.min;
        let (list, _) = self.read_list().await?;
        if is_obsolete(&list) && !list.members.is_empty() {
            self.check_members_stopped(&list).await?;
            // A node of Lantern 0.1 that cannot read the list keeps its last view, and would stay
            // ready. So its last view says that another process has taken its address.
            let replacement = self.update_list(|list| {
                if is_obsolete(list) {
                    list.replace_members();
                }
            });
            replacement.await?;
            sleep(REPLACEMENT_NOTICE_TIME).await;
        }
        let addition = self.update_list(|list| {
            if is_obsolete(list) {
                list.evict_members(|_| true);
                list.write_version = versions.min;
            }
            list.add_member(&self.0.local, versions);
        });
        addition.await.map(drop)
    }

    /// Fails if a member reports that it is incompatible, so that one node of a release that is too
    /// new does not evict a running cluster.
    async fn check_members_stopped(&self, list: &MemberList) -> Result<(), ClusterError> {
        let probes = list.members.iter().map(|member| self.send_probe(&member.peer));
        for reply in join_all(probes).await {
            if let Some(Err(error @ TransportError::Unsupported { .. })) = reply {
                return Err(ClusterError::IncompatibleMember(error));
            }
        }
        let addresses: Vec<_> = list.members.iter().map(|member| &member.peer.address).collect();
        tracing::warn!(?addresses, "evicting the members of an older release; stop any that run");
        Ok(())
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
