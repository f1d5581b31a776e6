//! The verdict `P5-10s` of the black-box audit, in virtual time: no tenant is unable to commit for
//! more than 10 s. On real processes it depends on the speed of the machine, so CI checks it here.
//!
//! The faults are those of `tests/audit/faults.py` that involve no disk and no CPU load, with the same
//! durations. As in the audit, they follow each other on one cluster, in a random order.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Commit, Describe};
use lantern_bucket::{Connectivity, FaultProfile};
use lantern_node::{Layout, NodeOptions};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{TestCluster, create_commit, create_options, get_address, sleep_seconds};

const NODE_COUNT: usize = 4;
const TENANT_COUNT: usize = 8;
const MAX_OUTAGE: Duration = Duration::from_secs(10);

/// A client gives up on an attempt after this long, and sends a new commit to another node.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

const FAULT_KINDS: [&str; 17] = [
    "sigterm",
    "kill",
    "pause",
    "kill_all",
    "bucket_partition",
    "lost_responses",
    "short_pauses",
    "kill_successor",
    "bucket_outage",
    "killed_drain",
    "failed_uploads",
    "pause_majority",
    "kill_in_outage",
    "isolated_node",
    "one_way_partition",
    "even_partition",
    "broken_link",
];

struct Audit {
    cluster: TestCluster,
    /// The nodes that a load balancer has taken out because they do not answer.
    paused_nodes: Mutex<Vec<usize>>,
    /// The end of the last outage of all nodes or of the bucket, or `None` during one.
    outage_end_time: Mutex<Option<Instant>>,
    fault_kind: Mutex<&'static str>,
}

impl Audit {
    fn draw_index(&self, count: usize) -> usize {
        self.cluster.runtime.random_u64() as usize % count
    }

    fn draw_duration(&self, min_seconds: f64, max_seconds: f64) -> Duration {
        let fraction = self.cluster.runtime.random_fraction();
        Duration::from_secs_f64(min_seconds + fraction * (max_seconds - min_seconds))
    }

    fn choose_ready_node(&self) -> Option<usize> {
        let mut nodes = self.cluster.list_running_nodes();
        nodes.retain(|index| {
            !self.paused_nodes.lock().contains(index)
                && self.cluster.get_node(*index).node.is_ready()
        });
        nodes.get(self.draw_index(nodes.len().max(1))).copied()
    }

    /// Commits to `tenant` for ever, and panics if no commit is acknowledged for [`MAX_OUTAGE`].
    async fn probe_tenant(&self, tenant: &str) {
        let mut success_time = Instant::now();
        for request_index in 0.. {
            let commit = create_commit(&request_index.to_string());
            let mut is_acknowledged = false;
            if let Some(index) = self.choose_ready_node() {
                let request = self.cluster.send_request(index, tenant, Commit, &commit);
                let reply = timeout(ATTEMPT_TIMEOUT, request).await.ok().flatten();
                is_acknowledged = reply.is_some_and(|reply| reply.status == 200);
            }
            let gap = self.outage_end_time.lock().map(|time| time.max(success_time).elapsed());
            let fault_kind = *self.fault_kind.lock();
            assert!(
                gap <= Some(MAX_OUTAGE),
                "{tenant} acknowledged no commit for {gap:?} in {fault_kind}"
            );
            if is_acknowledged {
                success_time = Instant::now();
            }
            sleep(Duration::from_millis(250)).await;
        }
    }

    async fn choose_owner(&self) -> usize {
        loop {
            let tenant = format!("tenant{}", self.draw_index(TENANT_COUNT));
            if let Some(index) = self.choose_ready_node()
                && let Some(owner) =
                    self.cluster.call_operation(index, &tenant, Describe).await.owner
            {
                return owner;
            }
            sleep_seconds(1).await;
        }
    }

    async fn pause_nodes(&self, indexes: &[usize], duration: Duration) {
        *self.paused_nodes.lock() = indexes.to_vec();
        indexes.iter().for_each(|index| self.cluster.get_node(*index).process.pause());
        sleep(duration).await;
        indexes.iter().for_each(|index| self.cluster.get_node(*index).process.resume());
        self.paused_nodes.lock().clear();
    }

    fn set_bucket_outage(&self, has_outage: bool) {
        *self.outage_end_time.lock() = (!has_outage).then(Instant::now);
        let connectivity =
            if has_outage { Connectivity::Unreachable } else { Connectivity::Connected };
        (0..NODE_COUNT)
            .for_each(|index| self.cluster.get_node(index).store.set_connectivity(connectivity));
    }

    async fn partition_peers(&self, targets: &[usize], sources: &[usize], is_symmetric: bool) {
        for (target, source) in
            targets.iter().flat_map(|target| sources.iter().map(move |source| (target, source)))
        {
            let [target, source] = [*target, *source].map(get_address);
            self.cluster.network.block_link(&source, &target);
            if is_symmetric {
                self.cluster.network.block_link(&target, &source);
            }
        }
        sleep_seconds(14).await;
        self.cluster.network.heal_partitions();
    }

    async fn inject_fault(&self, kind: &'static str) {
        let (cluster, owner) = (&self.cluster, self.choose_owner().await);
        let nodes: [usize; NODE_COUNT] =
            std::array::from_fn(|offset| (owner + offset) % NODE_COUNT);
        let store = cluster.get_node(owner).store;
        *self.fault_kind.lock() = kind;
        match kind {
            "sigterm" => cluster.drain_and_stop_node(owner).await,
            "kill" => {
                cluster.kill_node(owner);
                sleep_seconds([0, 4, 12][self.draw_index(3)]).await;
            }
            "kill_successor" => {
                cluster.kill_node(owner);
                sleep(self.draw_duration(0.0, 1.5)).await;
                cluster.kill_node(nodes[1 + self.draw_index(NODE_COUNT - 1)]);
                sleep_seconds(11).await;
            }
            "killed_drain" => {
                let _ =
                    timeout(self.draw_duration(0.0, 0.5), cluster.drain_and_stop_node(owner)).await;
                cluster.kill_node(owner);
                sleep_seconds(3).await;
            }
            "kill_all" => nodes.into_iter().for_each(|index| cluster.kill_node(index)),
            "pause" => self.pause_nodes(&[owner], Duration::from_secs(30)).await,
            "pause_majority" => self.pause_nodes(&nodes[..3], Duration::from_secs(14)).await,
            "short_pauses" => {
                for _ in 0..3 {
                    self.pause_nodes(&[self.choose_owner().await], self.draw_duration(1.2, 3.5))
                        .await;
                    sleep_seconds(2).await;
                }
            }
            "bucket_partition" | "lost_responses" => {
                store.set_connectivity(match kind {
                    "lost_responses" => Connectivity::ResponsesLost,
                    _ => Connectivity::Unreachable,
                });
                sleep_seconds(14).await;
                store.set_connectivity(Connectivity::Connected);
            }
            "failed_uploads" => {
                let profile =
                    FaultProfile { cut_upload_probability: 1.0, ..FaultProfile::STANDARD };
                store.set_client_profile(Some(profile));
                sleep_seconds(14).await;
                store.set_client_profile(None);
            }
            "bucket_outage" | "kill_in_outage" => {
                self.set_bucket_outage(true);
                if kind == "kill_in_outage" {
                    cluster.kill_node(owner);
                }
                sleep_seconds([6, 13, 23][self.draw_index(3)]).await;
                self.set_bucket_outage(false);
            }
            "isolated_node" => self.partition_peers(&nodes[..1], &nodes[1..], true).await,
            "one_way_partition" => self.partition_peers(&nodes[..1], &nodes[1..], false).await,
            "even_partition" => self.partition_peers(&nodes[..2], &nodes[2..], true).await,
            "broken_link" => self.partition_peers(&nodes[..1], &nodes[1..2], true).await,
            _ => unreachable!("unknown fault kind {kind}"),
        }
        let running_nodes = cluster.list_running_nodes();
        cluster.start_nodes(nodes.into_iter().filter(|index| !running_nodes.contains(index))).await;
        sleep_seconds(3).await;
        let wait_until_ready = async {
            while !nodes.iter().all(|index| cluster.get_node(*index).node.is_ready()) {
                sleep(Duration::from_millis(250)).await;
            }
        };
        assert!(
            timeout(MAX_OUTAGE, wait_until_ready).await.is_ok(),
            "a node is unready after {kind}"
        );
    }
}

async fn run_audit(layout: Layout) {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(layout) };
    let audit = Audit {
        cluster: TestCluster::start(NODE_COUNT, options).await,
        paused_nodes: Mutex::default(),
        outage_end_time: Mutex::new(Some(Instant::now())),
        fault_kind: Mutex::new("no fault"),
    };
    let tenants = Vec::from_iter((0..TENANT_COUNT).map(|index| format!("tenant{index}")));
    join_all(tenants.iter().map(|tenant| audit.cluster.create_tenant(0, tenant))).await;
    let inject_faults = async {
        let mut kinds = FAULT_KINDS.to_vec();
        while !kinds.is_empty() {
            audit.inject_fault(kinds.swap_remove(audit.draw_index(kinds.len()))).await;
        }
        sleep(2 * MAX_OUTAGE).await;
    };
    tokio::select! {
        biased;
        _ = join_all(tenants.iter().map(|tenant| audit.probe_tenant(tenant))) => {}
        () = inject_faults => {}
    }
}

#[lantern_virtual_time::test]
async fn no_fault_of_the_audit_stops_commits_for_10_seconds_on_shared_streams() {
    run_audit(Layout::Shared).await;
}

#[lantern_virtual_time::test]
async fn no_fault_of_the_audit_stops_commits_for_10_seconds_on_dedicated_streams() {
    run_audit(Layout::Dedicated).await;
}
