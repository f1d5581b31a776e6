//! Faults of processes, clocks, disks, the network and the bucket.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use lantern_bucket::{Connectivity, FaultProfile, simulated::ShardSet};
use lantern_contention::HostSchedule;
use lantern_node::NetworkConditions;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};
use tokio_util::sync::CancellationToken;

use crate::{DiskState, SimulatedCluster, Step, cluster::format_address, trap::is_data_key};

/// `lantern serve` exits this long after SIGTERM, whether or not it has drained.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

/// A fault that lasts for a duration, or until the cluster is healed.
#[derive(Clone, Debug)]
pub enum Fault {
    /// SIGKILL and a restart. A host that loses power does not even refuse connections.
    Crash { node: usize, disk: DiskState, loses_power: bool },
    /// SIGTERM and a restart.
    Drain { node: usize },
    /// SIGSTOP after `poll_count` more task polls, so at an arbitrary await.
    Pause { node: usize, poll_count: u64, stops_clock: bool },
    /// A node's tasks and timers run late in bursts, and it may pause for a few seconds.
    Starvation { node: usize, host: HostSchedule },
    /// Blocks each link from its first node to its second.
    Partition { links: Vec<(usize, usize)> },
    /// Cuts a node off from the bucket.
    BucketPartition { node: usize, connectivity: Connectivity },
    /// A node's uploads, or else its downloads, of more than `max_bytes` never complete.
    TransferLimit { node: usize, max_bytes: usize, affects_uploads: bool },
    /// Holds a node's bucket requests for `steps`, or only their responses, until the fault ends.
    Stall { node: usize, steps: Vec<Step>, holds_responses: bool },
    /// The bucket answers this share of a node's requests with 403, which is not retried.
    Rejection { node: usize, probability: f64 },
    /// A node keeps reading the member list as it was. No real bucket does that, but safety must
    /// not depend on the list, and this keeps a replaced owner from learning that it has failed.
    FrozenMemberList { node: usize },
    /// Changes the behaviour of the bucket for all nodes.
    BrownOut { profile: Box<FaultProfile> },
    /// The bucket's requests for the keys of `shards` hang until the fault ends, for all nodes.
    StalledShards { shards: ShardSet },
    /// Delays and resets connections between nodes.
    LossyNetwork { conditions: NetworkConditions },
}

impl Fault {
    /// Blocks the traffic from `sources` to `targets`, and if `is_symmetric` the reverse too.
    pub fn partition(sources: &[usize], targets: &[usize], is_symmetric: bool) -> Self {
        let mut links = Vec::new();
        for (&source, &target) in
            sources.iter().flat_map(|source| targets.iter().map(move |target| (source, target)))
        {
            links.push((source, target));
            links.extend(is_symmetric.then_some((target, source)));
        }
        Self::Partition { links }
    }
}

#[derive(Default)]
pub(crate) struct FaultState {
    /// Cancelled when the faults end.
    healing: CancellationToken,
    /// The faults in effect, by their start time.
    active_faults: Mutex<BTreeMap<Duration, Fault>>,
    fault_end: Notify,
    /// Set once stored objects have been damaged, which suspends the checks that read the bucket.
    pub(crate) is_bucket_damaged: AtomicBool,
    /// What the clocks have done, which limits what the checks may demand.
    pub(crate) clock_history: Mutex<ClockHistory>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ClockHistory {
    pub(crate) has_stopped: bool,
    /// The furthest that any wall clock has been ahead.
    pub(crate) max_lead: Duration,
}

impl SimulatedCluster {
    /// Starts `fault`. It is undone after `duration` or by [`Self::heal`], whichever comes first.
    pub fn inject_fault(&self, fault: Fault, duration: Duration) {
        let cluster = self.clone();
        self.runtime.spawn(async move {
            let wait = timeout(duration, cluster.faults.healing.cancelled());
            cluster.run_fault(fault, async { drop(wait.await) }).await;
        });
    }

    /// Ends every fault and makes the bucket healthy. Writes that it holds still land later.
    pub fn heal(&self) {
        self.recorder.record_event(format_args!("faults end"));
        self.faults.healing.cancel();
        self.apply_conditions();
        for instance in self.list_nodes().into_iter().filter_map(|node| self.get_instance(node)) {
            instance.process.set_scheduling_jitter(0.0, Duration::ZERO);
            instance.process.set_poll_time(Duration::ZERO);
        }
    }

    pub(crate) fn is_bucket_damaged(&self) -> bool {
        self.faults.is_bucket_damaged.load(Relaxed)
    }

    /// Changes or truncates a random object, or deletes it if it holds data. The loss of a stream's
    /// last segment would look like the end of the stream, so no other object is deleted.
    pub(crate) fn damage_random_object(&self) {
        let (random, mut keys) = (&self.recorder, self.store.inspect_keys(""));
        let prefix = random
            .choose(&["runs/", "runs/", "blobs/", "streams/", "streams/", "tenants/", "cluster/"]);
        keys.retain(|key| key.starts_with(prefix));
        let Some(key) = keys.get(random.draw(0..keys.len().max(1))) else { return };
        let mut content = self.store.inspect_object(key).unwrap_or_default().to_vec();
        let (offset, mode) = (random.draw(0..content.len().max(1)), random.draw(0..4));
        match content.get_mut(offset) {
            Some(byte) if mode > 1 => *byte ^= 1 << random.draw(0..8),
            _ => content.truncate(offset),
        }
        random.record_event(format_args!("{key} is damaged at offset {offset} in mode {mode}"));
        random.add_count("damaged objects", 1);
        self.faults.is_bucket_damaged.store(true, Relaxed);
        self.store.overwrite_object(key, (mode > 0 || !is_data_key(key)).then(|| content.into()));
    }

    /// Damages `key` for a node to repair. The checks that read the bucket resume after `repair_time`.
    pub async fn damage_repairable_object(&self, key: &str, repair_time: Duration) {
        self.faults.is_bucket_damaged.store(true, Relaxed);
        self.store.overwrite_object(key, Some("damaged".into()));
        tokio::time::sleep(repair_time).await;
        self.faults.is_bucket_damaged.store(false, Relaxed);
    }

    pub(crate) fn is_healed(&self) -> bool {
        self.faults.healing.is_cancelled()
    }

    /// Returns the start time of the first active fault that `is_selected`, which identifies it.
    pub(crate) fn find_fault(&self, is_selected: impl Fn(&Fault) -> bool) -> Option<Duration> {
        let faults = self.faults.active_faults.lock();
        faults.iter().find(|(_, fault)| is_selected(fault)).map(|(start_time, _)| *start_time)
    }

    /// Waits until the fault that [`Self::find_fault`] returned has ended.
    pub(crate) async fn wait_for_fault_end(&self, start_time: Option<Duration>) {
        while start_time.is_some_and(|time| self.faults.active_faults.lock().contains_key(&time)) {
            self.faults.fault_end.notified().await;
        }
    }

    /// Keeps `fault` in effect until `end` completes.
    pub(crate) async fn run_fault(&self, fault: Fault, end: impl Future<Output = ()>) {
        let start_time = self.recorder.now();
        self.recorder.record_event(format_args!("fault starts: {fault:?}"));
        self.recorder.add_count("faults", 1);
        self.faults.active_faults.lock().insert(start_time, fault.clone());
        self.apply_conditions();
        match fault {
            Fault::Crash { node, disk, .. } if self.get_instance(node).is_some() => {
                self.kill_node(node);
                end.await;
                self.start_node(node, disk);
            }
            Fault::Drain { node } => self.run_drain(node, end).await,
            Fault::Pause { node, poll_count, stops_clock } => {
                self.run_pause(node, poll_count, stops_clock, end).await;
            }
            Fault::Starvation { node, host } if let Some(instance) = self.get_instance(node) => {
                instance.process.start_starvation(host.starvation, host.seed);
                end.await;
                instance.process.stop_starvation();
            }
            _ => end.await,
        }
        self.recorder.record_event(format_args!("fault ends: {fault:?}"));
        self.faults.active_faults.lock().remove(&start_time);
        self.faults.fault_end.notify_waiters();
        self.apply_conditions();
    }

    /// Sets the wall clock of `node` to `lag` before the true time.
    pub fn set_wall_clock_lag(&self, node: usize, lag: Duration) {
        if let Some(instance) = self.get_instance(node) {
            instance.process.set_unix_time(self.runtime.get_unix_time() - lag);
        }
    }

    async fn run_drain(&self, index: usize, end: impl Future<Output = ()>) {
        let Some(instance) = self.get_instance(index) else { return };
        let Some(node) = instance.get_node() else { return };
        let drain = instance.process.get_runtime().spawn(async move { node.drain().await });
        let _ = timeout(DRAIN_TIMEOUT, drain).await;
        if !instance.process.is_killed() {
            self.kill_node(index);
            end.await;
            self.start_node(index, DiskState::Old);
        }
    }

    async fn run_pause(
        &self,
        node: usize,
        poll_count: u64,
        stops_clock: bool,
        end: impl Future<Output = ()>,
    ) {
        let Some(instance) = self.get_instance(node) else { return };
        match stops_clock {
            true => instance.process.pause_with_stopped_clock(),
            false => instance.process.pause_after_polls(poll_count),
        }
        self.faults.clock_history.lock().has_stopped |= stops_clock;
        end.await;
        instance.process.resume();
    }

    /// Makes the network and the bucket reflect the active faults.
    fn apply_conditions(&self) {
        self.network.heal_partitions();
        self.network.set_conditions(NetworkConditions::default());
        self.store.set_profile(match self.is_healed() {
            true => FaultProfile::STANDARD,
            false => self.configuration.bucket_profile,
        });
        let mut connectivities = vec![Connectivity::Connected; self.count_hosts()];
        let mut stalled_shards = Vec::new();
        for fault in self.faults.active_faults.lock().values() {
            match fault {
                Fault::Crash { node, loses_power: true, .. } => {
                    self.network.isolate_address(&format_address(*node))
                }
                Fault::Partition { links } => links.iter().for_each(|&(source, target)| {
                    self.network.block_link(&format_address(source), &format_address(target));
                }),
                Fault::BucketPartition { node, connectivity } => {
                    connectivities[*node] = *connectivity
                }
                Fault::BrownOut { profile } => self.store.set_profile(**profile),
                Fault::StalledShards { shards } => stalled_shards.extend(shards.iterate_indexes()),
                Fault::LossyNetwork { conditions } => {
                    self.network.set_conditions(conditions.clone())
                }
                _ => {}
            }
        }
        self.store.set_stalled_shards(stalled_shards.into_iter().collect());
        for (node, connectivity) in connectivities.into_iter().enumerate() {
            self.store.create_client(&format_address(node)).set_connectivity(connectivity);
        }
    }
}
