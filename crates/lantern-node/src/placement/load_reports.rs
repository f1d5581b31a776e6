//! Collects the members' load reports for the planning node.
//!
//! A starved or paused member answers late, which says nothing about its cache or its tenants. So its
//! request stays open across rounds, and its previous report stands in meanwhile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use lantern_cluster::{NodeId, Peer};
use lantern_runtime::AbortOnDrop;
use tokio::time::timeout;

use super::{Placement, host_tracker::MAX_ABSENCE, planning::ROUND_INTERVAL};
use crate::message::{LoadReport, Message};

/// A report that takes longer is late.
pub(super) const REPORT_TIMEOUT: Duration = ROUND_INTERVAL.checked_div(2).unwrap();

/// A member that has sent no report for this long counts as absent, although it has not failed.
pub(super) const MAX_REPORT_AGE: Duration = MAX_ABSENCE.checked_div(2).unwrap();

pub(super) struct MemberReport {
    pub peer: Peer,
    pub report: LoadReport,
    /// Whether `report` is that of an earlier round.
    pub is_late: bool,
}

/// The result of one request.
pub(super) enum LoadReply {
    Report(Box<LoadReport>),
    /// The member is draining or has just started.
    Absent,
    Lost,
}

#[derive(Default)]
struct Member {
    request: Option<AbortOnDrop<LoadReply>>,
    report: Option<LoadReport>,
    report_time: Duration,
}

#[derive(Default)]
pub(super) struct LoadReports(BTreeMap<NodeId, Member>);

impl LoadReports {
    /// Returns the latest report of each of `peers` that has one, within [`REPORT_TIMEOUT`].
    pub async fn collect_reports(
        &mut self,
        placement: &Arc<Placement>,
        peers: &[&Peer],
    ) -> Vec<MemberReport> {
        let mut members = Vec::from_iter(
            peers.iter().map(|peer| (*peer, self.0.remove(&peer.id).unwrap_or_default())),
        );
        let updates =
            members.iter_mut().map(|(peer, member)| member.update_report(placement, peer));
        let reports = join_all(Vec::from_iter(updates)).await;
        self.0 = members.into_iter().map(|(peer, member)| (peer.id, member)).collect();
        reports.into_iter().flatten().collect()
    }
}

impl Member {
    async fn update_report(
        &mut self,
        placement: &Arc<Placement>,
        peer: &Peer,
    ) -> Option<MemberReport> {
        let runtime = &placement.context.runtime;
        let request = self.request.get_or_insert_with(|| {
            let (placement, peer) = (placement.clone(), peer.clone());
            let request = async move { placement.request_load(&peer, MAX_REPORT_AGE).await };
            runtime.spawn(request).abort_on_drop()
        });
        let reply = timeout(REPORT_TIMEOUT, request).await.inspect(|_| self.request = None);
        let is_late = !matches!(reply, Ok(LoadReply::Report(_)));
        match reply {
            Ok(LoadReply::Report(report)) => {
                self.report = Some(*report);
                self.report_time = runtime.now();
            }
            Ok(LoadReply::Absent) => self.report = None,
            Ok(LoadReply::Lost) | Err(_) => {}
        }
        self.report.take_if(|_| runtime.now() > self.report_time + MAX_REPORT_AGE);
        Some(MemberReport { peer: peer.clone(), report: self.report.clone()?, is_late })
    }
}

impl Placement {
    pub(super) async fn request_load(&self, peer: &Peer, max_wait: Duration) -> LoadReply {
        let report = match peer == self.context.get_local() {
            true => self.create_load_report(),
            false => {
                let call = self.context.call_peer(peer, &Message::GetLoad, &[]);
                let Ok(Ok((report, _))) = timeout(max_wait, call).await else {
                    return LoadReply::Lost;
                };
                report
            }
        };
        report.map_or(LoadReply::Absent, |report| LoadReply::Report(report.into()))
    }
}
