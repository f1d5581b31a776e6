//! How far the writers of the shared streams have confirmed them, as far as this node has heard.
//!
//! The bucket has no evidence of a stream's newest segments, so their loss would look like the end
//! of the stream. Each probe therefore carries its sender's first unconfirmed slot, and a successor
//! takes that as a lower bound of the end. A report names its stream, and a confirmed slot stays
//! confirmed, so a delayed or relayed report is only a weaker bound and never a false one.
//! A process that seals a stream also asks the other members, since it may have missed the reports.
//! A member that cannot answer in time sends its report later, in its probes.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use tokio::time::timeout;

use crate::{Channel, Cluster, MemberView, member_list::MemberList, probe::ClusterMessage};

/// A node keeps the reports of this many streams that the member list no longer names. It may have been
/// paused while they were collected, and their successors may still lack its evidence.
const MAX_UNLISTED_STREAM_COUNT: usize = 256;

/// The reports by the stream's id.
#[derive(Default)]
pub(crate) struct StreamProgress(BTreeMap<String, StreamReport>);

#[derive(Default)]
struct StreamReport {
    first_unconfirmed_slot: u64,
    /// The version of the first member list in which this node saw the stream without a writer.
    end_list_version: Option<u64>,
}

impl StreamProgress {
    pub fn add_reports(&mut self, reports: impl IntoIterator<Item = (String, u64)>) {
        for (stream, slot) in reports {
            let known_slot = &mut self.0.entry(stream).or_default().first_unconfirmed_slot;
            *known_slot = slot.max(*known_slot);
        }
    }

    /// Returns the reports of `local_stream`, and of the streams that have ended after `list_version`.
    pub fn list_reports(
        &self,
        local_stream: Option<&String>,
        list_version: u64,
    ) -> Vec<(String, u64)> {
        let reports = self.0.iter().filter(|(stream, report)| {
            Some(*stream) == local_stream || report.end_list_version > Some(list_version)
        });
        reports.map(|(stream, report)| (stream.clone(), report.first_unconfirmed_slot)).collect()
    }

    /// Records which streams have no writer in `list`, and removes the oldest collected ones.
    pub fn apply_list(&mut self, list: &MemberList) {
        let running_streams =
            BTreeSet::from_iter(list.members.iter().flat_map(|member| &member.stream));
        let mut unlisted_streams = Vec::new();
        for (stream, report) in &mut self.0 {
            if running_streams.contains(stream) {
                report.end_list_version = None;
                continue;
            }
            let version = *report.end_list_version.get_or_insert(list.version);
            if !list.orphaned_streams.contains(stream) {
                unlisted_streams.push((version, stream.clone()));
            }
        }
        unlisted_streams.sort();
        for (_, stream) in unlisted_streams.iter().rev().skip(MAX_UNLISTED_STREAM_COUNT) {
            self.0.remove(stream);
        }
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
        let state = self.0.state.lock();
        state.stream_progress.0.get(stream).map_or(0, |report| report.first_unconfirmed_slot)
    }

    /// Returns the highest [`Self::get_reported_slot`] of the other healthy members. It waits for each
    /// for one probe timeout at most.
    pub async fn request_reported_slot(&self, stream: String) -> u64 {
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
