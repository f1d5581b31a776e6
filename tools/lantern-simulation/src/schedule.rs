//! The random schedule of faults.

use std::{ops::Range, time::Duration};

use lantern_bucket::{Connectivity, FaultProfile, simulated::ShardSet};
use lantern_contention::{Contention, HostSchedule};
use lantern_node::NetworkConditions;
use lantern_runtime::Starvation;
use tokio::time::sleep;

use crate::{
    DiskState, Fault, SimulatedCluster, Step, Trap, TrapAction, clients::format_tenant_name,
};

/// The random schedule adds no host beyond this number of running nodes.
const MAX_NODE_COUNT: usize = 6;

/// The faults that lead to a takeover.
const NODE_FAILURES: [FaultKind; 4] =
    [FaultKind::Crash, FaultKind::Pause, FaultKind::Partition, FaultKind::UnawareOwner];

pub(crate) const BUCKET_PARTITIONS: [Connectivity; 3] =
    [Connectivity::Unreachable, Connectivity::RequestsLost, Connectivity::ResponsesLost];

/// The kinds of random faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultKind {
    Crash,
    CrashSeveral,
    Drain,
    ReplaceHost,
    Pause,
    PauseWithStoppedClock,
    Partition,
    BucketPartition,
    /// Each node but one loses the bucket.
    BucketPartitionOfOthers,
    TransferLimit,
    Rejection,
    BrownOut,
    LossyNetwork,
    ClockJump,
    DiskDamage,
    Trap,
    /// A crash or pause, and traps on the takeover that follows, which yields several claimants.
    TrappedTakeover,
    Stall,
    /// Some requests of a node are stalled, and before they land it fails.
    StallThenFail,
    /// A node is replaced without learning of it, and perhaps paused or stalled meanwhile.
    UnawareOwner,
    /// A standby fails or lags, and its owner fails at the same time or soon after.
    StandbyThenOwner,
    /// All nodes of a zone crash, pause or lose the other zones. Only a cluster with zones has it.
    ZoneFailure,
    Starvation,
    StalledShards,
    /// All nodes are starved, shards of the bucket pause, and a node crashes.
    Contention,
}

impl FaultKind {
    pub(crate) const ALL: [Self; 21] = [
        Self::Crash,
        Self::CrashSeveral,
        Self::Drain,
        Self::ReplaceHost,
        Self::Pause,
        Self::PauseWithStoppedClock,
        Self::Partition,
        Self::BucketPartition,
        Self::BucketPartitionOfOthers,
        Self::TransferLimit,
        Self::Rejection,
        Self::BrownOut,
        Self::LossyNetwork,
        Self::ClockJump,
        Self::DiskDamage,
        Self::Trap,
        Self::TrappedTakeover,
        Self::Stall,
        Self::StallThenFail,
        Self::UnawareOwner,
        Self::StandbyThenOwner,
    ];

    /// The faults of shared hosts and of a sharded bucket, which a third of the seeds have.
    pub(crate) const CONTENDED: [Self; 3] =
        [Self::Starvation, Self::StalledShards, Self::Contention];
}

impl SimulatedCluster {
    /// Injects faults of the configured kinds at random times, for the configured duration.
    pub(crate) async fn run_random_faults(&self) {
        let configuration = &self.configuration;
        let end_time = self.recorder.now() + configuration.fault_duration;
        while self.recorder.now() < end_time {
            self.inject_random_fault(
                self.recorder.choose(&configuration.fault_kinds),
                self.choose_victim(),
            );
            sleep(self.recorder.draw(Duration::ZERO..configuration.max_fault_interval)).await;
        }
    }

    /// Prefers the owner of a tenant, since the failure of any other node has little effect.
    fn choose_victim(&self) -> usize {
        let tenant = format_tenant_name(self.recorder.draw(0..self.configuration.tenant_count));
        let owner = self.find_owner(&tenant).filter(|owner| self.get_instance(*owner).is_some());
        owner.filter(|_| self.recorder.draw_flag(0.6)).unwrap_or_else(|| self.choose_node())
    }

    fn inject_random_fault(&self, kind: FaultKind, node: usize) {
        let random = &self.recorder;
        let duration = random.draw_duration(300..40_000);
        let disk = random.choose(&[DiskState::Old, DiskState::Empty, DiskState::Corrupt]);
        let fault = match kind {
            FaultKind::Crash => Fault::Crash { node, disk, loses_power: random.draw_flag(0.3) },
            FaultKind::Drain => Fault::Drain { node },
            FaultKind::Pause => {
                Fault::Pause { node, poll_count: random.draw(0..200), stops_clock: false }
            }
            FaultKind::PauseWithStoppedClock => {
                Fault::Pause { node, poll_count: 0, stops_clock: true }
            }
            FaultKind::Starvation => {
                let withheld_share = random.choose(&[0.2, 0.6, 0.85]);
                let starvation = Starvation { withheld_share, ..Starvation::SEVERE };
                Fault::Starvation {
                    node,
                    host: HostSchedule { starvation, seed: random.draw_seed() },
                }
            }
            FaultKind::StalledShards => {
                let indexes = 0..random.choose(&[1, 2, 5, 10]);
                let shards = indexes.map(|_| random.draw(0..ShardSet::SHARD_COUNT)).collect();
                Fault::StalledShards { shards }
            }
            FaultKind::Contention => {
                let contention = Contention::new(self.count_hosts(), random.draw_seed());
                let size = random.draw(0.5..Contention::MAX_SIZE);
                return self.inject_contention(Contention { size, duration, ..contention }, node);
            }
            FaultKind::Partition => self.draw_partition(node),
            FaultKind::BucketPartition => {
                let connectivity = random.choose(&BUCKET_PARTITIONS);
                Fault::BucketPartition { node, connectivity }
            }
            FaultKind::BucketPartitionOfOthers => {
                for node in self.list_nodes().into_iter().filter(|other| *other != node) {
                    let connectivity = random.choose(&BUCKET_PARTITIONS);
                    self.inject_fault(Fault::BucketPartition { node, connectivity }, duration);
                }
                return;
            }
            FaultKind::TransferLimit => self.draw_transfer_limit(node),
            FaultKind::BrownOut => Fault::BrownOut { profile: Box::new(self.draw_brown_out()) },
            FaultKind::LossyNetwork => {
                let (max_delay, reset_probability) =
                    (random.draw_duration(5..3000), random.draw(0.0..0.3));
                Fault::LossyNetwork {
                    conditions: NetworkConditions {
                        max_delay,
                        reset_probability,
                        ..Default::default()
                    },
                }
            }
            FaultKind::CrashSeveral => {
                let crash_probability = random.choose(&[0.6, 1.0]);
                for node in
                    self.list_nodes().into_iter().filter(|_| random.draw_flag(crash_probability))
                {
                    let fault = Fault::Crash { node, disk, loses_power: false };
                    self.inject_fault(fault, random.draw_duration(100..10_000));
                }
                return;
            }
            FaultKind::ZoneFailure => {
                let zone_count = self.configuration.zone_count;
                let (zone, others): (Vec<_>, Vec<_>) = (0..self.count_hosts())
                    .partition(|other| other % zone_count == node % zone_count);
                let mode = random.draw(0..4);
                if mode > 0 {
                    for node in zone {
                        let fault = match mode {
                            1 => Fault::Pause { node, poll_count: 0, stops_clock: false },
                            _ => Fault::Crash { node, disk, loses_power: mode == 2 },
                        };
                        self.inject_fault(fault, duration);
                    }
                    return;
                }
                Fault::partition(&zone, &others, true)
            }
            FaultKind::ReplaceHost => {
                if self.list_nodes().len() >= MAX_NODE_COUNT || random.draw_flag(0.7) {
                    self.kill_node(node);
                }
                self.add_node();
                return;
            }
            FaultKind::ClockJump => return self.jump_clock(node),
            FaultKind::DiskDamage => return self.change_disk(node, disk),
            FaultKind::Trap => {
                return self.arm_random_trap(&[&Step::TAKEOVER[..], &Step::OTHERS].concat());
            }
            FaultKind::TrappedTakeover => {
                (0..random.draw(1..4)).for_each(|_| self.arm_random_trap(&Step::TAKEOVER));
                return self.inject_later(&NODE_FAILURES, node, Duration::ZERO);
            }
            FaultKind::Stall => self.draw_stall(node),
            FaultKind::Rejection => {
                Fault::Rejection { node, probability: random.choose(&[0.05, 0.3, 1.0]) }
            }
            FaultKind::StallThenFail => {
                self.inject_later(&NODE_FAILURES, node, random.draw_duration(100..3000));
                return self
                    .inject_fault(self.draw_stall(node), random.draw_duration(3000..30_000));
            }
            FaultKind::StandbyThenOwner => {
                let tenant = format_tenant_name(random.draw(0..self.configuration.tenant_count));
                let Some((owner, node)) = self.find_owner(&tenant).zip(self.find_standby(&tenant))
                else {
                    return;
                };
                self.inject_later(&NODE_FAILURES, owner, random.draw_duration(1..8000));
                if random.draw_flag(0.75) {
                    return self.inject_later(&NODE_FAILURES, node, Duration::ZERO);
                }
                Fault::Stall {
                    node,
                    steps: vec![Step::ReadData],
                    holds_responses: random.draw_flag(0.5),
                }
            }
            FaultKind::UnawareOwner => {
                let others: Vec<_> =
                    (0..self.count_hosts()).filter(|other| *other != node).collect();
                let duration = random.draw_duration(4000..20_000);
                let fault = match random.draw(0..4) {
                    0 => Fault::Pause { node, poll_count: random.draw(0..200), stops_clock: false },
                    1 => Fault::Pause { node, poll_count: 0, stops_clock: true },
                    2 => self.draw_stall(node),
                    _ => Fault::FrozenMemberList { node },
                };
                self.inject_fault(fault, duration);
                let duration = duration + random.draw_duration(500..8000);
                self.inject_fault(Fault::partition(&[node], &others, true), duration);
                return self.inject_fault(Fault::FrozenMemberList { node }, duration);
            }
        };
        self.inject_fault(fault, duration);
    }

    /// Starts the fault `contended`, in which `crashed_node` crashes.
    pub fn inject_contention(&self, contention: Contention, crashed_node: usize) {
        for node in 0..contention.host_count {
            let host = contention.get_host_schedule(node);
            self.inject_fault(Fault::Starvation { node, host }, contention.duration);
        }
        for [change, next_change] in contention.list_shard_changes().array_windows() {
            if change.stalled_shards != ShardSet::EMPTY {
                let fault = Fault::StalledShards { shards: change.stalled_shards };
                self.schedule_fault(fault, change.time..next_change.time);
            }
        }
        let fault = Fault::Crash { node: crashed_node, disk: DiskState::Old, loses_power: false };
        self.schedule_fault(fault, contention.get_crash_period());
    }

    /// Injects `fault` during `period`, counted from now, unless the faults have ended.
    fn schedule_fault(&self, fault: Fault, period: Range<Duration>) {
        let cluster = self.clone();
        self.runtime.spawn(async move {
            sleep(period.start).await;
            if !cluster.is_healed() {
                cluster.inject_fault(fault, period.end - period.start);
            }
        });
    }

    pub(crate) fn draw_transfer_limit(&self, node: usize) -> Fault {
        let (max_bytes, affects_uploads) =
            (self.recorder.draw(100..3000), self.recorder.draw_flag(0.7));
        Fault::TransferLimit { node, max_bytes, affects_uploads }
    }

    fn draw_stall(&self, node: usize) -> Fault {
        let random = &self.recorder;
        let mut steps = [&Step::TAKEOVER[..], &Step::OTHERS].concat();
        let probability = random.choose(&[0.0, 0.2, 0.5]);
        steps.retain(|_| random.draw_flag(probability));
        let main_steps = [
            Step::WriteSegment,
            Step::WriteSegment,
            Step::Checkpoint,
            Step::Release,
            Step::WriteTrim,
        ];
        steps.push(random.choose(&main_steps));
        Fault::Stall { node, steps, holds_responses: random.draw_flag(0.3) }
    }

    /// Starts a random fault of one of `kinds` on `node` after `delay`, unless the faults have ended.
    fn inject_later(&self, kinds: &[FaultKind], node: usize, delay: Duration) {
        let (cluster, kind) = (self.clone(), self.recorder.choose(kinds));
        self.runtime.spawn(async move {
            sleep(delay).await;
            if !cluster.is_healed() {
                cluster.inject_random_fault(kind, node);
            }
        });
    }

    fn draw_partition(&self, node: usize) -> Fault {
        let random = &self.recorder;
        let side_probability = random.choose(&[0.0, 0.0, 0.4]);
        let (side, mut others): (Vec<_>, Vec<_>) = (0..self.count_hosts())
            .partition(|&other| other == node || random.draw_flag(side_probability));
        if random.draw_flag(0.25) {
            others.retain(|_| random.draw_flag(0.5));
        }
        match random.draw(0..4) {
            0 => Fault::partition(&side, &others, false),
            1 => Fault::partition(&others, &side, false),
            _ => Fault::partition(&side, &others, true),
        }
    }

    fn draw_brown_out(&self) -> FaultProfile {
        let (random, mut profile) = (&self.recorder, self.configuration.bucket_profile);
        match random.draw(0..5) {
            0 => profile.throttle_probability = random.choose(&[0.5, 0.9, 1.0]),
            1 => profile.max_writes_per_second = random.draw(1.0..20.0),
            2 => profile.lost_response_probability = random.choose(&[0.5, 1.0]),
            3 => profile.shared_link_bytes_per_second = random.draw(5e3..200e3),
            _ => {
                let median_ms = random.draw(500.0..8000.0);
                for latency in [&mut profile.write_latency, &mut profile.read_latency] {
                    (latency.median_ms, latency.max_ms) = (median_ms, 4.0 * median_ms);
                }
            }
        }
        profile
    }

    /// Moves the wall clock of a node by up to three days, or its monotonic clock forward.
    fn jump_clock(&self, node: usize) {
        let Some(instance) = self.get_instance(node) else { return };
        let (jump, true_time) =
            (self.recorder.draw_duration(100..259_200_000), self.runtime.get_unix_time());
        let direction = self.recorder.draw(0..3);
        self.recorder.record_event(format_args!(
            "clock of node{node} jumps by {jump:?} in mode {direction}"
        ));
        match direction {
            0 => instance.process.set_unix_time(true_time - jump),
            1 => {
                instance.process.set_unix_time(true_time + jump);
                let mut history = self.faults.clock_history.lock();
                history.max_lead = history.max_lead.max(jump);
            }
            _ => instance.process.advance_boot_time(jump),
        }
    }

    fn arm_random_trap(&self, steps: &[Step]) {
        let random = &self.recorder;
        let actions = [
            TrapAction::CrashBefore,
            TrapAction::CrashDuring,
            TrapAction::PauseBefore,
            TrapAction::PauseDuring,
            TrapAction::DelayRequests,
            TrapAction::LoseResponses,
        ];
        let action = random.choose(&actions)(random.draw_duration(500..60_000));
        self.arm_trap(Trap {
            step: random.choose(steps),
            skip_count: random.choose(&[0, 0, 1, 2, 5]),
            action,
        });
    }
}
