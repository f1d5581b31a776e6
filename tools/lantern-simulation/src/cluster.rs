//! The simulated hosts, each with a node process, and the delivery of client requests to them.

use std::{collections::BTreeSet, fs, ops::Deref, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{Epoch, ErrorCode, PositionResponse, TenantName, TenantOperation};
use lantern_bucket::{Bucket, MemoryBucket};
use lantern_log::{Manifest, get_manifest_key};
use lantern_node::{MemoryNetwork, Node, NodeOptions, NodeReply, NodeRequest};
use lantern_runtime::{Runtime, SimulatedProcess};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

use crate::{
    Configuration, Step, Trap, TrapAction, clients::parse_error_code, faults::FaultState,
    interceptor::Interceptor, invariants::DurablePositions, recorder::Recorder,
    trap::parse_manifest,
};

/// The state of the cache directory with which a node restarts.
#[derive(Clone, Copy, Debug)]
pub enum DiskState {
    Old,
    Empty,
    Corrupt,
}

/// Why a client has no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SendError {
    ConnectionRefused,
    Unanswered,
    /// A deletion got `corruption` on a damaged bucket, with the advice to purge the tenant.
    PurgeRequired,
}

/// One run of the node program on a host.
#[derive(Clone)]
pub(crate) struct Instance {
    pub(crate) process: SimulatedProcess,
    /// Holds the node once it has started. As with a bound socket, requests wait until then.
    node: watch::Receiver<Option<Node>>,
}

impl Instance {
    pub(crate) fn get_node(&self) -> Option<Node> {
        self.node.borrow().clone()
    }

    async fn wait_for_node(mut self) -> Node {
        let node = self.node.wait_for(Option::is_some).await.ok().and_then(|node| node.clone());
        match node {
            Some(node) => node,
            None => std::future::pending().await,
        }
    }
}

#[derive(Default)]
struct Host {
    is_retired: bool,
    instance: Option<Instance>,
    cache_directory: Option<TempDir>,
}

/// A handle to the hosts, the network and the bucket of one run.
#[derive(Clone)]
pub struct SimulatedCluster(Arc<ClusterState>);

/// The state that the clones of a [`SimulatedCluster`] share.
pub struct ClusterState {
    pub(crate) configuration: Configuration,
    pub(crate) recorder: Recorder,
    /// The process of the clients and the faults, which is never paused or killed.
    pub(crate) driver: SimulatedProcess,
    pub(crate) runtime: Runtime,
    pub(crate) store: MemoryBucket,
    pub(crate) network: MemoryNetwork,
    pub(crate) faults: FaultState,
    pub(crate) durable_positions: DurablePositions,
    /// The highest position of each tenant in any reply or manifest.
    pub(crate) reported_positions:
        Mutex<std::collections::BTreeMap<TenantName, lantern_api::Position>>,
    /// Every tenant and epoch for which a node has sent a claim.
    pub(crate) claimed_epochs: Mutex<BTreeSet<(TenantName, Epoch)>>,
    traps: Mutex<Vec<Trap>>,
    hosts: Mutex<Vec<Host>>,
}

impl Deref for SimulatedCluster {
    type Target = ClusterState;

    fn deref(&self) -> &ClusterState {
        &self.0
    }
}

pub(crate) fn format_address(node: usize) -> String {
    format!("node{node}")
}

impl SimulatedCluster {
    pub(crate) fn new(configuration: Configuration, recorder: Recorder) -> Self {
        let driver = SimulatedProcess::new(recorder.draw_seed());
        Self(Arc::new(ClusterState {
            runtime: driver.get_runtime(),
            store: MemoryBucket::new(configuration.bucket_profile, recorder.draw_seed()),
            network: MemoryNetwork::new(recorder.draw_seed()),
            faults: FaultState::default(),
            reported_positions: Mutex::default(),
            durable_positions: Mutex::default(),
            claimed_epochs: Mutex::default(),
            traps: Mutex::default(),
            hosts: Mutex::default(),
            configuration,
            recorder,
            driver,
        }))
    }

    /// Starts a node on a fresh host with a new address, and returns its index.
    pub fn add_node(&self) -> usize {
        let create_directory = || tempfile::tempdir().expect("cannot create a cache directory");
        let cache_directory = self.configuration.has_disk_caches.then(create_directory);
        let mut hosts = self.hosts.lock();
        hosts.push(Host { cache_directory, ..Host::default() });
        let node = hosts.len() - 1;
        drop(hosts);
        self.start_node(node, DiskState::Empty);
        node
    }

    /// Starts the node program on a host, unless it is running.
    pub fn start_node(&self, node: usize, disk: DiskState) {
        if self.get_instance(node).is_some() || self.hosts.lock()[node].is_retired {
            return;
        }
        self.recorder.record_event(format_args!("node{node} starts with disk {disk:?}"));
        self.change_disk(node, disk);
        let (address, process) =
            (format_address(node), SimulatedProcess::new(self.recorder.draw_seed()));
        process.set_unix_time(self.runtime.get_unix_time());
        if !self.is_healed() {
            let (probability, max_delay) = self.configuration.scheduling_jitter;
            process.set_scheduling_jitter(probability, max_delay);
            process.set_poll_time(self.configuration.poll_time);
        }
        let (sender, receiver) = watch::channel(None);
        let instance = Instance { process: process.clone(), node: receiver };
        let (runtime, listener) = (process.get_runtime(), instance.clone());
        self.network.add_listener(&address, runtime.clone(), move |message| {
            let instance = listener.clone();
            let arrival_time = instance.process.get_runtime().read_timestamp();
            async move {
                instance
                    .wait_for_node()
                    .await
                    .handle_peer_message_since(message, arrival_time)
                    .await
            }
        });
        let store = self.store.create_client(&address);
        let backend = Interceptor {
            cluster: self.clone(),
            node_index: node,
            process,
            store,
            trapped_keys: Mutex::default(),
            member_list: Mutex::default(),
        };
        let bucket = Bucket::with_options(
            Arc::new(backend),
            runtime.clone(),
            self.configuration.bucket_options.clone(),
        );
        let transport = self.network.get_transport(&address);
        let host = &mut self.hosts.lock()[node];
        host.instance = Some(instance);
        let mut options = NodeOptions {
            advertise_url: address,
            cache_directory: host.cache_directory.as_ref().map(|directory| directory.path().into()),
            ..self.configuration.node_options.clone()
        };
        options.cluster.zone = node
            .checked_rem(self.configuration.zone_count)
            .map(|zone| format!("zone-{zone}").into());
        runtime.clone().spawn(async move {
            // A service manager restarts a node that cannot start.
            while sender.borrow().is_none() {
                let start = Node::start(
                    options.clone(),
                    runtime.clone(),
                    bucket.clone(),
                    transport.clone(),
                );
                match start.await {
                    Ok(node) => drop(sender.send_replace(Some(node))),
                    Err(_) => sleep(Duration::from_millis(100)).await,
                }
            }
        });
    }

    /// Kills the node program on a host, and reports any panic that occurred in it.
    pub fn kill_node(&self, node: usize) {
        self.recorder.add_count("queries answered by readers", self.count_reader_queries(node));
        self.recorder.add_count("phases answered by holders", self.count_shard_requests(node));
        let Some(instance) = self.hosts.lock()[node].instance.take() else { return };
        self.recorder.record_event(format_args!("node{node} exits"));
        instance.process.kill();
        self.network.remove_listener(&format_address(node));
        for message in instance.process.get_panic_messages() {
            self.recorder.record_failure(format!("node{node} panicked: {message}"));
        }
    }

    /// Kills every node and removes its host, so that no fault that ends later restarts it.
    pub(crate) fn retire_hosts(&self) {
        self.list_nodes().into_iter().for_each(|node| self.kill_node(node));
        self.hosts
            .lock()
            .iter_mut()
            .for_each(|host| *host = Host { is_retired: true, ..Host::default() });
    }

    /// Kills every process, which also breaks the reference cycles between them and the cluster.
    pub(crate) fn shut_down(&self) {
        self.retire_hosts();
        self.driver.kill();
        for message in self.driver.get_panic_messages() {
            self.recorder.record_failure(format!("a client panicked: {message}"));
        }
    }

    /// Returns the indexes of the hosts whose node program has not exited.
    pub fn list_nodes(&self) -> Vec<usize> {
        let hosts = self.hosts.lock();
        (0..hosts.len()).filter(|&node| hosts[node].instance.is_some()).collect()
    }

    /// Returns the indexes of the hosts whose node program is neither down nor paused.
    pub fn list_responsive_nodes(&self) -> Vec<usize> {
        let is_running = |&node: &usize| {
            self.get_instance(node).is_some_and(|instance| !instance.process.is_paused())
        };
        (0..self.count_hosts()).filter(is_running).collect()
    }

    /// Returns the number of phases that the running program of `node` has answered as a holder.
    pub fn count_shard_requests(&self, node: usize) -> u64 {
        let node = self.get_instance(node).and_then(|instance| instance.get_node());
        node.map_or(0, |node| node.get_metrics().shard_requests_total)
    }

    /// Returns the number of queries that the running program of `node` has answered as a reader.
    pub fn count_reader_queries(&self, node: usize) -> u64 {
        let node = self.get_instance(node).and_then(|instance| instance.get_node());
        node.map_or(0, |node| node.get_metrics().reader_queries_total)
    }

    pub(crate) fn count_hosts(&self) -> usize {
        self.hosts.lock().len()
    }

    /// Reads a tenant's manifest directly from the bucket.
    pub fn inspect_manifest(&self, tenant: &TenantName) -> Option<Manifest> {
        let key = get_manifest_key(tenant);
        parse_manifest(&key, &self.store.inspect_object(&key)?)
    }

    /// Returns the node that the manifest of `tenant` names as its owner.
    pub fn find_owner(&self, tenant: &TenantName) -> Option<usize> {
        self.inspect_manifest(tenant)
            .filter(|manifest| manifest.binding.is_some())?
            .owner?
            .address
            .strip_prefix("node")?
            .parse()
            .ok()
    }

    /// Returns the standby of `tenant` in its owner's plan.
    pub fn find_standby(&self, tenant: &TenantName) -> Option<usize> {
        let owner = self.get_instance(self.find_owner(tenant)?)?.get_node()?;
        owner.find_standby(tenant)?.strip_prefix("node")?.parse().ok()
    }

    /// Returns the keys in the bucket that start with `prefix`.
    pub fn inspect_keys(&self, prefix: &str) -> Vec<String> {
        self.store.inspect_keys(prefix)
    }

    /// Returns the object at `key`, without a request.
    pub fn inspect_object(&self, key: &str) -> Option<bytes::Bytes> {
        self.store.inspect_object(key)
    }

    /// Arms a trap until it is triggered or the faults end.
    pub fn arm_trap(&self, trap: Trap) {
        self.recorder.record_event(format_args!("armed {trap:?}"));
        self.traps.lock().push(trap);
    }

    /// Returns the number of traps that have not been triggered.
    pub fn count_armed_traps(&self) -> usize {
        self.traps.lock().len()
    }

    pub(crate) fn trigger_trap(&self, step: Step) -> Option<TrapAction> {
        let mut traps = self.traps.lock();
        let index =
            traps.iter().position(|trap| trap.step == step).filter(|_| !self.is_healed())?;
        match traps[index].skip_count.checked_sub(1) {
            Some(skip_count) => traps[index].skip_count = skip_count,
            None => return Some(traps.remove(index).action),
        }
        None
    }

    pub(crate) fn get_instance(&self, node: usize) -> Option<Instance> {
        self.hosts.lock()[node].instance.clone()
    }

    /// Picks a host that is not known to be down, as a client with a stale list would.
    pub(crate) fn choose_node(&self) -> usize {
        let (nodes, host_count) = (self.list_nodes(), self.count_hosts());
        match nodes.is_empty() || self.recorder.draw_flag(0.05) {
            true => self.recorder.draw(0..host_count),
            false => self.recorder.choose(&nodes),
        }
    }

    pub(crate) fn change_disk(&self, node: usize, disk: DiskState) {
        if let Some(directory) = &self.hosts.lock()[node].cache_directory {
            self.change_files(directory.path(), disk).expect("cannot change the cache directory");
        }
    }

    fn change_files(&self, directory: &Path, disk: DiskState) -> std::io::Result<()> {
        let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
        let mut paths = entries.collect::<std::io::Result<Vec<_>>>()?;
        paths.sort();
        for path in paths {
            match disk {
                DiskState::Old => {}
                _ if path.is_dir() => self.change_files(&path, disk)?,
                DiskState::Empty => fs::remove_file(path)?,
                DiskState::Corrupt => {
                    let mut content = fs::read(&path)?;
                    let offset = self.recorder.draw(0..=content.len());
                    match self.recorder.draw(0..3) {
                        0 => content.truncate(offset),
                        1 => content[offset..].fill(0),
                        _ => content[offset..].iter_mut().step_by(997).for_each(|byte| *byte ^= 1),
                    }
                    fs::write(path, content)?;
                }
            }
        }
        Ok(())
    }

    /// Sends one request. After `client_timeout` the client disconnects, which may cancel it.
    pub(crate) async fn send_request(
        &self,
        node: usize,
        tenant: &TenantName,
        operation: &TenantOperation,
        body: &[u8],
        client_timeout: Duration,
    ) -> Result<NodeReply, SendError> {
        let request =
            NodeRequest::new(tenant.clone(), operation.clone(), Bytes::copy_from_slice(body));
        self.send_node_request(node, request, client_timeout).await
    }

    /// Like [`Self::send_request`], for a request that may have conditions.
    pub(crate) async fn send_node_request(
        &self,
        node: usize,
        request: NodeRequest,
        client_timeout: Duration,
    ) -> Result<NodeReply, SendError> {
        let NodeRequest { tenant, operation, body, .. } = request.clone();
        let trace_id = self.recorder.draw(0..1_000_000);
        let body_prefix = String::from_utf8_lossy(&body[..body.len().min(60)]);
        self.recorder.record_event(format_args!(
            "request {trace_id} to node{node}: {tenant} {operation:?} {body_prefix}"
        ));
        let instance = self.get_instance(node).ok_or(SendError::ConnectionRefused)?;
        let request = NodeRequest { trace_id, ..request };
        let (sender, receiver) = oneshot::channel();
        let arrival_time = instance.process.get_runtime().read_timestamp();
        let task = instance.process.get_runtime().spawn(async move {
            let node = instance.wait_for_node().await;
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
        let Ok(Ok(reply)) = timeout(client_timeout, receiver).await else {
            if self.recorder.draw_flag(0.5) {
                task.abort();
            }
            self.recorder.record_event(format_args!("reply {trace_id}: none"));
            return Err(SendError::Unanswered);
        };
        let NodeReply { status, body, owner, .. } = &reply;
        let text = String::from_utf8_lossy(if *status == 200 {
            &body[..body.len().min(60)]
        } else {
            body
        });
        tracing::trace!(target: "simulation", "body of reply {trace_id}: {}", String::from_utf8_lossy(body));
        let body_hash = twox_hash::XxHash3_64::oneshot(body);
        self.recorder.record_event(format_args!(
            "reply {trace_id} from {owner:?}: {status} {text} #{body_hash:x}"
        ));
        if self.is_bucket_damaged() && parse_error_code(&reply) == Some(ErrorCode::Corruption) {
            self.recorder.add_count("corruption replies", 1);
            let needs_purge = text.contains("purge=true");
            return Err(if needs_purge { SendError::PurgeRequired } else { SendError::Unanswered });
        }
        if *status == 500 {
            self.recorder.record_failure(format!("{operation:?} on {tenant} failed: {text}"));
        }
        if let Ok(PositionResponse { position }) = serde_json::from_slice(body) {
            self.check_reported_position(&tenant, position, "a reply");
        }
        Ok(reply)
    }
}
