//! Fault schedules on real processes, and the measurement of the takeover after each fault.

mod contended;
mod inject;
mod observe;
mod probe;

use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::arguments::FaultArguments;
use crate::report::FaultReport;
use crate::session::Session;
pub use contended::AgentArguments;
pub(crate) use contended::{check_shard_stalls, run_agent, watch_verdicts};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL of one node.
    Kill,
    /// SIGKILL of three nodes at once.
    KillThree,
    /// SIGKILL of one node, and of its successor as soon as that serves a tenant.
    KillSuccessor,
    /// SIGKILL of every node, and an immediate restart with empty caches.
    KillAll,
    /// SIGSTOP, and later SIGCONT.
    Pause,
    /// Deletes a running node's cache directory.
    WipeCache,
    /// Cuts a node off from its peers, the bucket and the clients.
    Partition,
    /// Cuts a node off from its peers only.
    PeerPartition,
    /// Peers cannot connect to a node, which can still connect to them.
    InboundPartition,
    /// Cuts a node off from the bucket only.
    BucketPartition,
    /// The whole bucket answers four requests in five with 503.
    BrownOut,
    /// Sends every commit three times at once, through different nodes.
    RetryStorm,
    /// SIGTERM and a restart of each node in turn.
    RollingRestart,
    /// Doubles the nodes, and later drains the added ones.
    Scale,
    /// One of the above, with a random victim and a duration up to --fault-duration.
    Random,
    /// SIGKILL of every node in the victim's zone. Needs --zones.
    KillZone,
    /// Sends three times the queries.
    QuerySurge,
    /// Starves and pauses nodes, pauses shards of the bucket, and kills the largest tenant's owner.
    Contended,
    /// Injects nothing: measures the takeover whenever a node stops acknowledging commits.
    Observe,
}

impl FaultKind {
    fn get_min_node_count(self) -> usize {
        match self {
            Self::KillThree => 4,
            Self::KillSuccessor
            | Self::Pause
            | Self::Partition
            | Self::PeerPartition
            | Self::InboundPartition => 3,
            Self::Kill | Self::Contended | Self::BucketPartition | Self::RollingRestart => 2,
            _ => 1,
        }
    }

    pub(crate) fn needs_proxies(self) -> bool {
        matches!(
            self,
            Self::Partition | Self::PeerPartition | Self::InboundPartition | Self::Random
        )
    }

    pub(crate) fn check_support(self, node_count: usize, is_local: bool) -> Result<()> {
        let min_count = self.get_min_node_count();
        ensure!(
            node_count >= min_count,
            "--fault {self:?} needs {min_count} nodes, found {node_count}"
        );
        ensure!(
            is_local
                || matches!(
                    self,
                    Self::BrownOut
                        | Self::RetryStorm
                        | Self::QuerySurge
                        | Self::Contended
                        | Self::Observe
                ),
            "--fault {self:?} needs a local cluster; with --url use observe, contended, brown-out, retry-storm or query-surge"
        );
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Hottest,
    Largest,
    Random,
    Index(usize),
}

impl FromStr for Victim {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "hottest" => Ok(Self::Hottest),
            "largest" => Ok(Self::Largest),
            "random" => Ok(Self::Random),
            _ => text
                .parse()
                .map(Self::Index)
                .map_err(|_| "expected hottest, largest, random or a node index"),
        }
    }
}

/// One fault of a schedule, with its random choices made.
#[derive(Clone, Copy, Debug)]
struct Fault {
    kind: FaultKind,
    victim: Victim,
    duration: Duration,
    keeps_caches: bool,
}

impl Fault {
    fn draw(
        kind: FaultKind,
        arguments: &FaultArguments,
        node_count: usize,
        random: &mut SmallRng,
    ) -> Self {
        let duration = arguments.get_duration(kind);
        let keeps_caches = arguments.keep_caches;
        if kind != FaultKind::Random {
            return Self { kind, victim: arguments.victim, duration, keeps_caches };
        }
        let mut kinds = FaultKind::value_variants().to_vec();
        kinds.retain(|kind| {
            !matches!(
                kind,
                FaultKind::Random
                    | FaultKind::KillZone
                    | FaultKind::QuerySurge
                    | FaultKind::Contended
                    | FaultKind::Observe
            ) && kind.get_min_node_count() <= node_count
        });
        Self {
            kind: kinds.choose(random).copied().unwrap_or(FaultKind::KillAll),
            victim: if random.random() { Victim::Hottest } else { Victim::Random },
            duration: duration.mul_f64(random.random_range(0.02..1.0)),
            keeps_caches,
        }
    }
}

/// Injects the faults one after another, and adds a report for each. None starts after `end`,
/// and each is undone before the next.
pub(crate) async fn run_schedule(
    session: &mut Session,
    arguments: &FaultArguments,
    (start, end): (Instant, Instant),
    reports: &mut Vec<FaultReport>,
) -> Result<()> {
    let settings = session.driver.settings.clone();
    let mut random = SmallRng::seed_from_u64(!settings.seed);
    let mut next_start = start + Duration::from_secs_f64(arguments.fault_at);
    let fault_count = if arguments.repeat_faults { usize::MAX } else { arguments.fault.len() };
    for &kind in arguments.fault.iter().cycle().take(fault_count) {
        if next_start >= end {
            break;
        }
        if kind == FaultKind::Observe {
            tokio::time::sleep_until(start.into()).await;
            reports.extend(observe::observe_failures(session, start, end).await);
            break;
        }
        tokio::time::sleep_until(next_start.into()).await;
        let mut fault = Fault::draw(kind, arguments, settings.node_count, &mut random);
        fault.duration = fault.duration.min(end - next_start);
        let report = if kind == FaultKind::Contended {
            let contention = contended::plan_contention(arguments, &settings, next_start - start);
            contended::run_contention(session, contention, start, next_start).await
        } else {
            inject::run_fault(session, fault, start, &mut random).await
        };
        reports.push(report.with_context(|| format!("fault {:?}", fault.kind))?);
        next_start = Instant::now() + Duration::from_secs_f64(arguments.fault_gap);
    }
    Ok(())
}
