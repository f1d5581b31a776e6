//! Lets one write of the member list add several restarted processes.
//!
//! A store may accept only one write a second to a key, so a restart of all nodes cannot afford one
//! for each. A process whose join is slow stores a request under its predecessor's id, and includes
//! the requests of others in its own attempts. A request is void once that predecessor has left.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use lantern_bucket::Priority;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Cluster, ClusterError, NodeId,
    member_list::{Member, MemberList},
};

/// An uncontended join takes a fraction of this.
const REQUEST_DELAY: Duration = Duration::from_secs(1);
const READ_INTERVAL: Duration = Duration::from_millis(250);

/// The members that have asked to be added, by the ids of their predecessors.
type JoinRequests = Mutex<BTreeMap<NodeId, Member>>;

fn get_request_key(predecessor: NodeId) -> String {
    format!("probes/join-{predecessor}")
}

impl Cluster {
    /// Applies `prepare_list` and adds `local`, unless another joining node adds it first.
    pub(crate) async fn join_list(
        &self,
        local: Member,
        prepare_list: impl Fn(&mut MemberList),
    ) -> Result<(), ClusterError> {
        let (requests, start_time) = (JoinRequests::default(), self.0.runtime.now());
        let view = self.get_view();
        let predecessor =
            view.members.iter().find(|member| member.peer.address == local.peer.address);
        let key = predecessor.map(|member| get_request_key(member.peer.id));
        let update = self.update_list(|list| {
            prepare_list(list);
            if list.find_member(local.peer.id).is_some() {
                return;
            }
            for (predecessor, member) in requests.lock().iter() {
                if list.find_member(*predecessor).is_some()
                    && member.versions.contains(list.write_version)
                {
                    list.add_joining_member(member);
                }
            }
            list.add_joining_member(&local);
        });
        let Some(key) = key else { return update.await.map(drop) };
        let result = tokio::select! {
            biased;
            result = update => result.map(drop),
            () = self.exchange_requests(&key, &local, &requests) => Ok(()),
        };
        if self.0.runtime.now() >= start_time + REQUEST_DELAY {
            let bucket = self.0.bucket.clone();
            self.0.runtime.spawn(async move { bucket.delete_many(&[key], Priority::Log).await });
        }
        result
    }

    /// Stores the request of `local`, and keeps reading those of others until the list names
    /// `local`. An error only leaves a node to its own write.
    async fn exchange_requests(&self, key: &str, local: &Member, requests: &JoinRequests) {
        sleep(REQUEST_DELAY).await;
        let request = MemberList { members: vec![local.clone()], ..MemberList::default() };
        let _ = self.0.bucket.create(key, request.encode(), Priority::Log).await;
        loop {
            let view = self.get_view();
            let reads = view.members.iter().map(async |member| {
                let id = member.peer.id;
                if let Ok(Some(object)) =
                    self.0.bucket.get(&get_request_key(id), Priority::Log).await
                    && let Ok(request) = MemberList::decode(&object.bytes)
                {
                    requests.lock().extend(request.members.into_iter().map(|member| (id, member)));
                }
            });
            if let (_, Ok((list, _))) = futures::join!(join_all(reads), self.read_list())
                && list.find_member(local.peer.id).is_some()
            {
                return;
            }
            sleep(READ_INTERVAL).await;
        }
    }
}
