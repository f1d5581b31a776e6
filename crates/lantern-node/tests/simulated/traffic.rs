//! Clients that commit continuously, retry like an SDK, and check their rows at the end.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_runtime::Task;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::harness::{TestCluster, create_commit};

/// What the client of one tenant has seen.
#[derive(Clone, Debug, Default)]
pub struct TenantRecord {
    pub name: String,
    pub commit_count: u64,
    /// Error replies. A connection to a killed node is not counted.
    pub error_count: u64,
    /// The longest commit, through all its retries.
    pub max_latency: Duration,
    /// The owner at creation, and each different one after it.
    pub owners: Vec<usize>,
}

pub struct Traffic {
    cluster: TestCluster,
    ingress_nodes: Arc<Mutex<Vec<usize>>>,
    is_stopped: Arc<AtomicBool>,
    clients: Vec<Task<TenantRecord>>,
}

impl Traffic {
    /// Creates `tenant_count` tenants, each with one client that commits about twice a second.
    pub async fn start(cluster: &TestCluster, tenant_count: usize) -> Self {
        let mut traffic = Self {
            cluster: cluster.clone(),
            ingress_nodes: Arc::new(Mutex::new(cluster.list_running_nodes())),
            is_stopped: Arc::default(),
            clients: Vec::new(),
        };
        let names: Vec<_> = (0..tenant_count).map(|index| format!("tenant{index}")).collect();
        let owners = join_all(names.iter().map(|name| cluster.create_tenant(0, name))).await;
        for (name, owner) in names.into_iter().zip(owners) {
            traffic.start_client(TenantRecord { name, owners: vec![owner], ..Default::default() });
        }
        sleep(Duration::from_secs(3)).await;
        traffic
    }

    /// Sets the nodes that new attempts go to, as a load balancer with health checks would.
    pub fn set_ingress_nodes(&self, indexes: impl IntoIterator<Item = usize>) {
        *self.ingress_nodes.lock() = indexes.into_iter().collect();
    }

    fn start_client(&mut self, mut record: TenantRecord) {
        let (cluster, is_stopped) = (self.cluster.clone(), self.is_stopped.clone());
        let ingress_nodes = self.ingress_nodes.clone();
        self.clients.push(self.cluster.runtime.spawn(async move {
            let runtime = &cluster.runtime;
            while !is_stopped.load(Relaxed) {
                let (commit, start_time) =
                    (create_commit(&record.commit_count.to_string()), runtime.now());
                let owner = loop {
                    assert!(runtime.now() - start_time < Duration::from_secs(120), "{record:?}");
                    let indexes = ingress_nodes.lock().clone();
                    let index = indexes[runtime.random_u64() as usize % indexes.len()];
                    match cluster
                        .send_request(index, &record.name, TenantOperation::Commit, &commit)
                        .await
                    {
                        Some(reply) if reply.status == 200 => break reply.owner.unwrap(),
                        Some(reply) => {
                            assert_eq!(reply.body["error"]["retryable"], true, "{reply:?}");
                            record.error_count += 1;
                        }
                        None => {}
                    }
                    sleep(Duration::from_millis(50)).await;
                };
                record.commit_count += 1;
                record.max_latency = record.max_latency.max(runtime.now() - start_time);
                record.owners.push(owner);
                record.owners.dedup();
                sleep(Duration::from_secs(1).mul_f64(runtime.random_fraction())).await;
            }
            record
        }));
    }

    /// Stops the clients, and checks that each tenant has exactly its acknowledged commits.
    pub async fn finish(self) -> Summary {
        self.is_stopped.store(true, Relaxed);
        let records = join_all(self.clients).await;
        let index = self.ingress_nodes.lock()[0];
        let check_tenant = async |record: &TenantRecord| {
            let reply =
                self.cluster.call_operation(index, &record.name, TenantOperation::Describe).await;
            assert_eq!(reply.body["row_count"], record.commit_count, "{record:?} {reply:?}");
            assert_eq!(reply.body["position"], record.commit_count, "{record:?} {reply:?}");
        };
        join_all(records.iter().map(check_tenant)).await;
        Summary(records)
    }
}

pub struct Summary(pub Vec<TenantRecord>);

impl Summary {
    /// Checks that each tenant that started on a `failed` node moved exactly once and within
    /// `max_seconds`, and that the others did not notice.
    pub fn assert_taken_over(&self, failed: &[usize], max_seconds: f64) {
        let (affected, others): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|record| failed.contains(&record.owners[0]));
        let slowest = affected.iter().max_by_key(|record| record.max_latency).unwrap();
        println!("the slowest of {} tenants: {slowest:?}", affected.len());
        assert!(slowest.max_latency.as_secs_f64() < max_seconds, "{slowest:?}");
        for record in affected {
            assert!(record.owners.len() == 2 && !failed.contains(&record.owners[1]), "{record:?}");
        }
        for record in others {
            assert!(record.owners.len() == 1 && record.max_latency.as_secs() < 1, "{record:?}");
        }
    }

    pub fn assert_no_errors(&self, max_seconds: f64) {
        for record in &self.0 {
            let is_fast = record.max_latency.as_secs_f64() < max_seconds;
            assert!(record.error_count == 0 && is_fast, "{record:?}");
        }
    }

    pub fn assert_no_moves(&self) {
        self.0.iter().for_each(|record| assert_eq!(record.owners.len(), 1, "{record:?}"));
    }
}
