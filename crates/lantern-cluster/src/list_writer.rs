//! Writes the member list, in batches where possible.
//!
//! The list is one object, and a store accepts between 1 and 15 writes a second to a key. If every
//! node wrote its own change, a restart or the return of a zone would take as many rounds as it has
//! nodes. So a node sends a [`ListChange`] to the **list writer**, which is the oldest healthy member
//! that has answered a probe. The list writer applies all changes that are waiting in one write.
//!
//! The sender then reads the list again. If its change is missing, or the list writer has not replied
//! in time, it writes the list itself. Every write is a compare-and-swap, so nodes that choose different
//! list writers only lose time.
//!
//! After a restart of all nodes, no member is alive. The joining nodes then wait for random delays,
//! so that one of them writes first and becomes the list writer for the others.

use std::time::Duration;

use lantern_bucket::{CasOutcome, Etag, Priority};
use tokio::time::{sleep, timeout};

use crate::{
    Channel, Cluster, ClusterError, Health, NodeId, Peer,
    cluster::MIN_LOOP_INTERVAL,
    list_change::ListChange,
    member_list::{MEMBER_LIST_KEY, MemberList},
    probe::ClusterMessage,
};

/// Enough for 60 nodes that write without a list writer, since each round has one winner.
const MAX_UPDATE_ATTEMPT_COUNT: u32 = 300;

/// The list writer may have to finish another batch first, and a store may accept one write a second.
const LIST_WRITER_TIMEOUT: Duration = Duration::from_secs(2);

/// The expected interval between the first writes of joining nodes that find no list writer.
const FIRST_WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// A write that is still pending reads the list at this interval.
const PENDING_WRITE_READ_INTERVAL: Duration = Duration::from_millis(400);

impl Cluster {
    /// Returns the list writer, which may be this node.
    pub(crate) fn find_list_writer(&self) -> Option<Peer> {
        let (view, silent_ids) = (self.get_view(), self.list_silent_members());
        let member = view.members.iter().find(|member| {
            member.health == Health::Healthy
                && !silent_ids.contains(&member.peer.id)
                && (member.last_reply_time.is_some() || member.peer == self.0.local)
        });
        member.map(|member| member.peer.clone())
    }

    /// Applies the idempotent `edit` to the stored list until a write wins or nothing changes.
    pub(crate) async fn update_list(
        &self,
        edit: impl Fn(&mut MemberList),
    ) -> Result<MemberList, ClusterError> {
        // The version of the list for which this call has last waited for a list writer.
        let mut delegated_version = None;
        for attempt in 0..MAX_UPDATE_ATTEMPT_COUNT {
            let (previous_version, previous_nonce) = {
                let state = self.0.state.lock();
                (state.list.version, state.list.nonce)
            };
            let (stored, etag) = self.read_list().await?;
            let mut list = stored.clone();
            edit(&mut list);
            // Members install only higher versions, so the replacement of a lost list must get one.
            if stored.version <= previous_version && stored.nonce != previous_nonce {
                list.add_lost_members();
            } else if list == stored {
                return Ok(list);
            } else if delegated_version.replace(stored.version) != Some(stored.version)
                && let Some(change) = ListChange::from_difference(&self.0.local, &stored, &list)
                && self.delegate_change(change, &stored).await
            {
                continue;
            }
            if let Some(list) = self.write_list(list, etag).await? {
                return Ok(list);
            }
            // A node that is joining must not starve behind the writes of those that have joined.
            let max_factor = if stored.find_member(self.0.local.id).is_some() { 10 } else { 1 };
            let max_backoff = Duration::from_millis(50) * (attempt + 1).min(max_factor);
            sleep(max_backoff.mul_f64(self.0.runtime.random_fraction())).await;
        }
        Err(ClusterError::Contention { attempt_count: MAX_UPDATE_ATTEMPT_COUNT })
    }

    /// Sends `change` to the list writer, or waits for one to appear. Returns `false` at once if this
    /// node is the list writer or has no other member to wait for.
    #[lantern_runtime::boxed_future]
    async fn delegate_change(&self, change: ListChange, list: &MemberList) -> bool {
        let writer = match self.find_list_writer() {
            Some(writer) if writer == self.0.local => return false,
            Some(writer) => writer,
            None if list.members.len() <= 1 => return false,
            None => match self.wait_for_list_writer(list.members.len()).await {
                Some(writer) => writer,
                None => return true,
            },
        };
        let message = ClusterMessage::ChangeList { writer: writer.id, change };
        let reply = self.send_message::<()>(&writer.address, Channel::Cluster, &message, &[]);
        tokio::select! {
            biased;
            _ = timeout(LIST_WRITER_TIMEOUT, reply) => {}
            () = self.wait_unhealthy(writer.id) => {}
        }
        true
    }

    /// Waits for a list writer for a random time. Among `node_count` nodes, the number of timeouts
    /// grows by a factor of e in each [`FIRST_WRITE_INTERVAL`], so the first ones are far apart and
    /// the last one takes only logarithmic time.
    async fn wait_for_list_writer(&self, node_count: usize) -> Option<Peer> {
        let rank = 1.0 + self.0.runtime.random_fraction() * (node_count - 1) as f64;
        let wait = async {
            loop {
                sleep(MIN_LOOP_INTERVAL).await;
                if let Some(writer) = self.find_list_writer() {
                    return writer;
                }
            }
        };
        timeout(FIRST_WRITE_INTERVAL.mul_f64(rank.ln()), wait).await.ok()
    }

    /// Writes `change` together with all others that are waiting, if this process is `writer`. Another
    /// process at its address may belong to another database.
    pub(crate) async fn write_peer_change(&self, writer: NodeId, change: ListChange) {
        if writer != self.0.local.id {
            return;
        }
        self.0.state.lock().pending_changes.push(change.clone());
        let cluster = self.clone();
        // The batch must not be cancelled when one of its senders stops waiting.
        let write = self.0.runtime.spawn(async move {
            let _ = timeout(LIST_WRITER_TIMEOUT * 2, cluster.write_pending_change(&change)).await;
            cluster.0.state.lock().pending_changes.retain(|pending| *pending != change);
        });
        write.await
    }

    async fn write_pending_change(&self, change: &ListChange) {
        let _guard = self.0.batch_lock.lock().await;
        let mut list = self.0.state.lock().list.clone();
        let known_list = list.clone();
        change.apply_to(&mut list);
        if list == known_list {
            return;
        }
        // The sender of `change` reads the result, and reports or repairs a failure.
        while let Ok((stored, etag)) = self.read_list().await {
            let mut list = stored.clone();
            change.apply_to(&mut list);
            if list == stored || !matches!(self.write_list(list, etag).await, Ok(None)) {
                return;
            }
        }
    }

    /// Replaces the version `etag` with `list` and the pending changes of other nodes. Returns the new
    /// list, or `None` if the caller has to read the stored one again, which this write may have replaced.
    #[lantern_runtime::boxed_future]
    async fn write_list(
        &self,
        mut list: MemberList,
        etag: Option<Etag>,
    ) -> Result<Option<MemberList>, ClusterError> {
        let (bucket, runtime) = (&self.0.bucket, &self.0.runtime);
        let batch = {
            let state = self.0.state.lock();
            state.pending_changes.iter().for_each(|change| change.apply_to(&mut list));
            // The wall clock keeps versions rising after the object was lost or corrupt.
            let known_version = state.list.version.max(list.version);
            list.version = (known_version + 1).max(runtime.get_unix_time().as_secs());
            state.pending_changes.clone()
        };
        list.nonce = runtime.random_u64();
        let write =
            bucket.compare_and_swap(MEMBER_LIST_KEY, etag.as_ref(), list.encode(), Priority::Log);
        // A write that has lost gets 409 or 503 for a while before it gets 412, and its retries would
        // cause the same errors for the next batch. A throttled write starts again with a larger batch.
        let wait_for_change = async {
            loop {
                sleep(PENDING_WRITE_READ_INTERVAL).await;
                let is_new = |change: &ListChange| !batch.contains(change);
                let has_new_change = self.0.state.lock().pending_changes.iter().any(is_new);
                if has_new_change
                    || self.read_list().await.is_ok_and(|(_, current_etag)| current_etag != etag)
                {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = write => match outcome? {
                CasOutcome::Won(_) => {
                    self.install_list(list.clone());
                    Ok(Some(list))
                }
                CasOutcome::Lost { .. } | CasOutcome::Unknown { .. } => Ok(None),
            },
            () = wait_for_change => Ok(None),
        }
    }
}
