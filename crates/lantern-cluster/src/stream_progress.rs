//! How far the writers of the shared streams have confirmed them, as far as this node has heard.
//!
//! The bucket has no evidence of a stream's newest segments, so their loss would look like the end
//! of the stream. Each probe therefore carries its sender's first unconfirmed slot, and a successor
//! takes that as a lower bound of the end. A report names its stream, and a confirmed slot stays
//! confirmed, so a delayed or relayed report is only a weaker bound and never a false one.
//! A process that seals a stream also asks the other members, since it may have missed the reports.

use std::collections::BTreeMap;

use futures::future::join_all;
use lantern_api::RELEASE_0_4_WRITE_VERSION;
use tokio::time::timeout;

use crate::{Channel, Cluster, MemberView, member_list::MemberList, probe::ClusterMessage};

/// The first unconfirmed slot of each stream, by the stream's id.
#[derive(Default)]
pub(crate) struct StreamProgress(BTreeMap<String, u64>);

impl StreamProgress {
    pub fn add_reports(&mut self, reports: impl IntoIterator<Item = (String, u64)>) {
        for (stream, slot) in reports {
            let known_slot = self.0.entry(stream).or_default();
            *known_slot = slot.max(*known_slot);
        }
    }

    pub fn list_reports<'a>(
        &self,
        streams: impl IntoIterator<Item = &'a String>,
    ) -> Vec<(String, u64)> {
        let find_report = |stream: &String| Some((stream.clone(), *self.0.get(stream)?));
        streams.into_iter().filter_map(find_report).collect()
    }

    /// Removes the streams that have been collected.
    pub fn retain_listed_streams(&mut self, list: &MemberList) {
        let streams = list.members.iter().flat_map(|member| &member.stream);
        self.0 = self.list_reports(streams.chain(&list.orphaned_streams)).into_iter().collect();
    }
}

impl Cluster {
    /// Makes the next probes report that this node has confirmed the slots of its shared `stream`
    /// before `first_unconfirmed_slot`.
    pub fn report_stream_progress(&self, stream: String, first_unconfirmed_slot: u64) {
        let mut state = self.0.state.lock();
        state.first_unconfirmed_slot = first_unconfirmed_slot;
        state.stream_progress.add_reports([(stream, first_unconfirmed_slot)]);
    }

    /// Returns a slot of `stream` before which its writer has confirmed every slot.
    pub fn get_reported_slot(&self, stream: &str) -> u64 {
        self.0.state.lock().stream_progress.0.get(stream).copied().unwrap_or(0)
    }

    /// Returns the highest [`Self::get_reported_slot`] of the other healthy members. It waits for each
    /// for one probe timeout at most.
    pub async fn request_reported_slot(&self, stream: String) -> u64 {
        if self.get_write_version() < RELEASE_0_4_WRITE_VERSION {
            return 0;
        }
        let (view, message) = (self.get_view(), ClusterMessage::GetReportedSlot(stream));
        let request_slot = async |MemberView { peer, .. }: &MemberView| {
            let reply = self.send_message::<u64>(&peer.address, Channel::Cluster, &message, &[]);
            tokio::select! {
                biased;
                () = self.wait_unhealthy(peer.id) => None,
                reply = timeout(self.0.options.probe_timeout, reply) => Some(reply.ok()?.ok()?.0),
            }
        };
        let mut requests = Vec::new();
        for member in view.members.iter().filter(|member| member.peer != self.0.local) {
            requests.push(request_slot(member));
        }
        join_all(requests).await.into_iter().flatten().max().unwrap_or(0)
    }
}
