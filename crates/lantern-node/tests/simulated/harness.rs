//! A simulated cluster whose nodes a test can start, kill, pause and partition.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::{ClockSample, RequestConditions, TenantName, TenantOperation};
use lantern_bucket::{FaultProfile, MemoryBucket, simulated::ShardSet};
use lantern_cluster::{MemoryNetwork, PeerTransport};
use lantern_contention::{Contention, HostSchedule};
use lantern_log::{format::decode_manifest, get_manifest_key};
use lantern_node::{Layout, Node, NodeMetrics, NodeOptions, NodeRequest};
use lantern_runtime::{Runtime, SimulatedProcess, Timestamp};
use lantern_scheduler::Class;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

pub const LAYOUTS: [Layout; 2] = [Layout::Dedicated, Layout::Shared];

#[derive(Clone)]
pub struct TestNode {
    pub node: Node,
    pub process: SimulatedProcess,
    pub store: MemoryBucket,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub body: Value,
    /// The index of the owner.
    pub owner: Option<usize>,
    pub clock: Option<ClockSample>,
}

#[derive(Clone)]
pub struct TestCluster {
    pub store: MemoryBucket,
    pub network: MemoryNetwork,
    /// The runtime of the clients.
    pub runtime: Runtime,
    /// The options of nodes that start from now on.
    pub options: NodeOptions,
    /// Whether those nodes get the store's time.
    pub has_date_header: bool,
    /// The simulated CPU time of each poll on those nodes.
    pub poll_time: Duration,
    /// The classes whose reads those nodes never send.
    pub stalled_read_classes: &'static [Class],
    /// Adds faults to the transports of those nodes.
    pub wrap_transport: fn(Arc<dyn PeerTransport>) -> Arc<dyn PeerTransport>,
    nodes: Arc<Mutex<BTreeMap<usize, TestNode>>>,
    /// The starvation of each host, which also applies to a node that restarts there.
    starved_hosts: Arc<Mutex<BTreeMap<usize, HostSchedule>>>,
}

pub fn get_address(index: usize) -> String {
    format!("node{index}")
}

pub fn create_options(layout: Layout) -> NodeOptions {
    NodeOptions { layout, is_rebalancing_enabled: false, ..NodeOptions::default() }
}

pub fn create_commit(request_id: &str) -> Value {
    let upsert = json!({"op": "upsert", "id": request_id, "fields": {"body": "sealed log"}});
    json!({"request_id": request_id, "operations": [upsert]})
}

pub async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

/// The environment variable `LANTERN_TEST_SEED` selects other latencies and faults.
pub fn read_seed() -> u64 {
    std::env::var("LANTERN_TEST_SEED").map_or(1, |seed| seed.parse().unwrap())
}

impl TestCluster {
    pub async fn start(node_count: usize, options: NodeOptions) -> Self {
        Self::start_with_seed(node_count, options, read_seed()).await
    }

    pub async fn start_with_seed(node_count: usize, options: NodeOptions, seed: u64) -> Self {
        let cluster = Self {
            store: MemoryBucket::new(FaultProfile::STANDARD, seed),
            network: MemoryNetwork::new(seed + 1),
            runtime: Runtime::new_simulated(seed + 2),
            options,
            has_date_header: true,
            poll_time: Duration::ZERO,
            stalled_read_classes: &[],
            wrap_transport: |transport| transport,
            nodes: Arc::default(),
            starved_hosts: Arc::default(),
        };
        cluster.start_nodes(0..node_count).await;
        // Otherwise the first daily sweep would hide the leaks of every other collection.
        let day = cluster.runtime.get_unix_time().as_secs() / 86_400;
        cluster.store.overwrite_object("cluster/swept-day", Some(day.to_string().into()));
        cluster
    }

    /// Starts or restarts nodes at the same time, and lets them exchange their first reports.
    pub async fn start_nodes(&self, indexes: impl IntoIterator<Item = usize>) {
        futures::future::join_all(indexes.into_iter().map(|index| self.start_node(index))).await;
        sleep_seconds(1).await;
    }

    async fn start_node(&self, index: usize) {
        let (address, seed) = (get_address(index), self.runtime.random_u64());
        let process = SimulatedProcess::new(seed);
        process.set_poll_time(self.poll_time);
        process.set_unix_time(self.runtime.get_unix_time());
        if let Some(host) = self.starved_hosts.lock().get(&index) {
            process.start_starvation(host.starvation, seed);
        }
        let runtime = process.get_runtime();
        let mut store = self.store.create_client(&seed.to_string());
        if self.has_date_header {
            store = store.with_clock(&self.runtime, &runtime);
        }
        // As with a bound socket, messages wait until the node has started.
        let (sender, receiver) = tokio::sync::watch::channel(None::<Node>);
        let listener_runtime = runtime.clone();
        self.network.add_listener(&address, runtime.clone(), move |message| {
            let (mut receiver, arrival_time) =
                (receiver.clone(), listener_runtime.read_timestamp());
            async move {
                let node = receiver.wait_for(Option::is_some).await.unwrap().clone().unwrap();
                node.handle_peer_message_since(message, arrival_time).await
            }
        });
        let transport = (self.wrap_transport)(self.network.get_transport(&address));
        let options = NodeOptions {
            cache_directory: self.options.cache_directory.as_ref().map(|path| path.join(&address)),
            advertise_url: address,
            ..self.options.clone()
        };
        let bucket = store.open_bucket(&runtime);
        bucket.stall_reads(self.stalled_read_classes);
        let start = Node::start(options, runtime.clone(), bucket, transport);
        let node = runtime.spawn(start).await.unwrap();
        sender.send_replace(Some(node.clone()));
        self.nodes.lock().insert(index, TestNode { node, process, store });
    }

    pub fn get_node(&self, index: usize) -> TestNode {
        self.nodes.lock()[&index].clone()
    }

    pub fn list_running_nodes(&self) -> Vec<usize> {
        let nodes = self.nodes.lock();
        nodes
            .iter()
            .filter(|(_, node)| !node.process.is_killed())
            .map(|(index, _)| *index)
            .collect()
    }

    pub fn kill_node(&self, index: usize) {
        let process = self.get_node(index).process;
        assert_eq!(process.get_panic_messages(), Vec::<String>::new());
        process.kill();
        self.network.remove_listener(&get_address(index));
    }

    /// Starves the host `index` until [`Self::stop_starvation`].
    pub fn start_starvation(&self, index: usize, host: HostSchedule) {
        self.starved_hosts.lock().insert(index, host);
        self.get_node(index).process.start_starvation(host.starvation, host.seed);
    }

    pub fn stop_starvation(&self, index: usize) {
        self.starved_hosts.lock().remove(&index);
        self.get_node(index).process.stop_starvation();
    }

    /// Stalls the bucket's shards `indexes`, out of 20, and returns when they have resumed.
    pub async fn stall_shards(&self, indexes: impl IntoIterator<Item = usize>, duration: Duration) {
        self.store.set_stalled_shards(indexes.into_iter().collect());
        sleep(duration).await;
        self.store.set_stalled_shards(ShardSet::EMPTY);
    }

    /// Applies the whole fault `contended`, and returns at its end. The owner of `largest_tenant`
    /// crashes, and this returns its index.
    pub async fn run_contention(&self, contention: Contention, largest_tenant: &str) -> usize {
        let start_time = Instant::now();
        for index in 0..contention.host_count {
            self.start_starvation(index, contention.get_host_schedule(index));
        }
        let starve_hosts = async {
            sleep(contention.duration).await;
            (0..contention.host_count).for_each(|index| self.stop_starvation(index));
        };
        let pause_shards = async {
            for change in contention.list_shard_changes() {
                sleep_until(start_time + change.time).await;
                self.store.set_stalled_shards(change.stalled_shards);
            }
        };
        let crash_owner = async {
            let period = contention.get_crash_period();
            sleep_until(start_time + period.start).await;
            let index = self.find_owner(largest_tenant).expect("largest_tenant has no owner");
            self.kill_node(index);
            sleep_until(start_time + period.end).await;
            self.start_node(index).await;
            index
        };
        let ((), (), crashed_index) = tokio::join!(biased; starve_hosts, pause_shards, crash_owner);
        crashed_index
    }

    /// Returns the index of the node that the manifest of `tenant` names, without a request.
    pub fn find_owner(&self, tenant: &str) -> Option<usize> {
        let tenant = TenantName::new(tenant).unwrap();
        let bytes = self.store.inspect_object(&get_manifest_key(&tenant))?;
        let owner = decode_manifest(&tenant, &bytes).unwrap().owner?;
        Some(owner.address["node".len()..].parse().unwrap())
    }

    pub async fn drain_and_stop_node(&self, index: usize) {
        let TestNode { node, process, .. } = self.get_node(index);
        process.get_runtime().spawn(async move { node.drain().await }).await;
        // The server finishes its requests in progress before the process exits.
        self.network.remove_listener(&get_address(index));
        sleep_seconds(1).await;
        self.kill_node(index);
    }

    pub fn get_metrics(&self, index: usize) -> NodeMetrics {
        self.get_node(index).node.get_metrics()
    }

    /// Sums a metric over the running nodes.
    pub fn sum_metric(&self, get_value: impl Fn(NodeMetrics) -> u64) -> u64 {
        self.list_running_nodes().into_iter().map(|index| get_value(self.get_metrics(index))).sum()
    }

    /// Returns `None` if the node is or gets killed.
    pub async fn send_request(
        &self,
        index: usize,
        tenant: &str,
        operation: TenantOperation,
        body: &Value,
    ) -> Option<Reply> {
        self.send_conditional_request(index, tenant, operation, body, Default::default()).await
    }

    pub async fn send_conditional_request(
        &self,
        index: usize,
        tenant: &str,
        operation: TenantOperation,
        body: &Value,
        conditions: RequestConditions,
    ) -> Option<Reply> {
        let (tenant, body) = (TenantName::new(tenant).unwrap(), body.to_string().into());
        let request = NodeRequest { tenant, operation, body, conditions, trace_id: 0 };
        let arrival_time = self.get_node(index).process.get_runtime().read_timestamp();
        self.send_request_since(index, request, arrival_time).await
    }

    /// Passes on a `request` that has been in a socket of the node since `arrival_time`.
    pub async fn send_request_since(
        &self,
        index: usize,
        request: NodeRequest,
        arrival_time: Timestamp,
    ) -> Option<Reply> {
        let TestNode { node, process, .. } = self.get_node(index);
        let (sender, receiver) = oneshot::channel();
        let _task = process.get_runtime().spawn(async move {
            sender.send(
                match node.reserve_request(&request.tenant, &request.operation, request.body.len())
                {
                    Ok(account) => {
                        account.attach_to(node.handle_request_since(request, arrival_time)).await
                    }
                    Err(error) => error.into(),
                },
            )
        });
        let reply = receiver.await.ok()?;
        Some(Reply {
            status: reply.status,
            clock: reply.clock,
            body: lantern_api::parse_json(&reply.body).unwrap(),
            owner: reply.owner.map(|address| address["node".len()..].parse().unwrap()),
        })
    }

    pub async fn call_operation(
        &self,
        index: usize,
        tenant: &str,
        operation: TenantOperation,
    ) -> Reply {
        self.send_request(index, tenant, operation, &json!({})).await.unwrap()
    }

    pub async fn commit_row(&self, index: usize, tenant: &str, id: &str) -> Reply {
        self.send_request(index, tenant, TenantOperation::Commit, &create_commit(id)).await.unwrap()
    }

    /// Creates a tenant and returns the index of its owner.
    pub async fn create_tenant(&self, index: usize, tenant: &str) -> usize {
        let schema = json!({"text": {"body": {"language": "english"}}});
        let reply = self.send_request(index, tenant, TenantOperation::PutSchema, &schema).await;
        let reply = reply.unwrap();
        assert_eq!(reply.status, 201, "{reply:?}");
        reply.owner.unwrap()
    }

    /// Checks that nothing is left to take over or collect, and that no task has panicked.
    pub async fn assert_settled(&self) {
        // A trimmed stream stays in the member list until its final pass.
        sleep_seconds(110).await;
        let indexes = self.list_running_nodes();
        for index in &indexes {
            let TestNode { node, process, .. } = self.get_node(*index);
            assert_eq!(process.get_panic_messages(), Vec::<String>::new());
            assert!(node.is_ready(), "node{index}");
            let status = node.get_cluster_status().await;
            assert_eq!(status.nodes.len(), indexes.len(), "{status:?}");
            assert_eq!((status.orphaned_stream_count, status.unavailable_tenants), (0, Vec::new()));
        }
    }
}
