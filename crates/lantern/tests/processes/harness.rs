//! A cluster with one tenant, whose every call goes into a checked history.

use std::cell::RefCell;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures::future::join_all;
use http::Method;
use lantern_api::{TenantDescription, TenantOperation};
use lantern_bench::{ClusterOptions, Endpoint, LocalCluster, Request, create_delivery};
use lantern_check::history::{CheckOptions, CheckReport};
use lantern_check::{Call, Delivery, Workload};
use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::{Mutex, MutexGuard};

use crate::support::{HANG_TIMEOUT, wait_until};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_lantern");
pub const ALL_NODES: [usize; 3] = [0, 1, 2];
const TENANT_PATH: &str = "/v1/tenants/checked";
const CLIENT_COUNT: usize = 8;

/// Clusters run one at a time, so that they do not starve each other on a small machine.
pub async fn lock_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::const_new(());
    MACHINE.lock().await
}

pub struct TestCluster {
    pub processes: LocalCluster,
    pub client: CheckedClient,
    _directory: TempDir,
    _machine: MutexGuard<'static, ()>,
}

impl TestCluster {
    pub async fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let machine = lock_machine().await;
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
        options.node_arguments = vec!["--cores".into(), "2".into()];
        configure(&mut options);
        let processes = LocalCluster::start(options).await.unwrap();
        let create_endpoint = |url: &String| Endpoint::new_anonymous(url).unwrap();
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
        let client = CheckedClient {
            nodes: processes.get_node_urls().iter().map(create_endpoint).collect(),
            bucket: create_endpoint(&processes.get_bucket().url),
            workload: RefCell::new(Workload::new(1, Some(unix_time))),
            origin: Instant::now(),
        };
        let schema = client.workload.borrow().get_schema();
        client.call_route(0, Method::PUT, "", &schema).await;
        Self { processes, client, _directory: directory, _machine: machine }
    }

    /// The tenant's owner and epoch, as `node` reports them.
    pub async fn find_owner(&self, node: usize) -> (usize, u64) {
        let body = self.client.call_route(node, Method::GET, "", b"").await;
        let description: TenantDescription = serde_json::from_slice(&body).unwrap();
        (self.processes.find_node(&description.owner).unwrap(), description.epoch.0)
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for node in (0..self.processes.get_node_count()).filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.processes.get_log_path(node));
            eprintln!("--- log of node {node}\n{}", log.unwrap_or_default());
        }
    }
}

pub struct CheckedClient {
    pub nodes: Vec<Endpoint>,
    pub bucket: Endpoint,
    pub workload: RefCell<Workload>,
    origin: Instant,
}

impl CheckedClient {
    /// Runs `generate` on the workload at the current time.
    pub fn generate<T>(&self, generate: impl FnOnce(&mut Workload, Duration) -> T) -> T {
        generate(&mut self.workload.borrow_mut(), self.origin.elapsed())
    }

    /// Repeats a management request until it succeeds.
    pub async fn call_route(
        &self,
        node: usize,
        method: Method,
        route: &str,
        body: &[u8],
    ) -> Vec<u8> {
        let request =
            Request::new(method, &format!("{TENANT_PATH}{route}"), body.to_vec()).unwrap();
        wait_until(&format!("{request:?} succeeds"), async || {
            let response = self.nodes[node].send_request(&request).await.ok()?;
            response.status().is_success().then(|| response.into_body())
        })
        .await
    }

    pub async fn update_bucket_profile(&self, settings: Value) {
        let request = Request::new(Method::PUT, "/_admin/profile", settings.to_string()).unwrap();
        assert_eq!(self.bucket.send_request(&request).await.unwrap().status(), 200);
    }

    /// Makes one attempt, and returns whether its answer is final.
    pub async fn send_call(&self, node: usize, call: &Call) -> bool {
        let (method, route) = match &call.operation {
            TenantOperation::Commit => (Method::POST, "commit".to_owned()),
            TenantOperation::Resolve => (Method::POST, "resolve".to_owned()),
            TenantOperation::GetRequest { request_id } => {
                (Method::GET, format!("requests/{request_id}"))
            }
            _ => (Method::POST, "query".to_owned()),
        };
        let request =
            Request::new(method, &format!("{TENANT_PATH}/{route}"), call.body.clone()).unwrap();
        let result =
            tokio::time::timeout(HANG_TIMEOUT, self.nodes[node].send_request(&request)).await;
        let delivery = result.as_ref().map_or(Delivery::Unanswered, create_delivery);
        self.generate(|workload, now| workload.record_delivery(call, now, delivery))
    }

    /// Repeats a call on `nodes` in turn until its answer is final.
    pub async fn complete_call(&self, nodes: &[usize], call: Call) {
        let mut attempt_count = 0;
        wait_until(&format!("{:?} gets a final answer", call.operation), async || {
            let repeated = (attempt_count > 0)
                .then(|| self.generate(|workload, now| workload.repeat_call(&call, now)));
            attempt_count += 1;
            let node = nodes[attempt_count % nodes.len()];
            self.send_call(node, repeated.as_ref().unwrap_or(&call)).await.then_some(())
        })
        .await;
    }

    async fn complete_calls(&self, nodes: &[usize], calls: Vec<Call>) {
        join_all(calls.into_iter().map(|call| self.complete_call(nodes, call))).await;
    }

    /// Concurrent clients each complete `call_count` random calls, starting on different nodes.
    pub async fn run_calls(&self, nodes: &[usize], call_count: usize) {
        let clients = (0..CLIENT_COUNT).map(|client_index| async move {
            let mut nodes = nodes.to_vec();
            let offset = client_index % nodes.len();
            nodes.rotate_left(offset);
            for _ in 0..call_count {
                self.complete_call(&nodes, self.generate(Workload::generate_call)).await;
            }
        });
        join_all(clients).await;
    }

    /// Leaves part of the data in runs, and part only in the log's tail.
    pub async fn fill_tenant(&self) {
        self.run_calls(&ALL_NODES, 12).await;
        self.call_route(0, Method::POST, "/checkpoint", b"").await;
        self.run_calls(&ALL_NODES, 12).await;
    }

    pub fn check_history(&self) -> CheckReport {
        self.workload.borrow().get_history().check(CheckOptions::default())
    }

    /// Settles unknown outcomes, reads every row in all four models, and retries every committed
    /// transaction. The history must show the acknowledged state and the same positions.
    pub async fn assert_audit_clean(&self, nodes: &[usize]) {
        self.complete_calls(nodes, self.generate(Workload::generate_settlement_calls)).await;
        self.complete_call(nodes, self.generate(|workload, now| workload.generate_audit_call(now)))
            .await;
        self.complete_calls(nodes, self.generate(Workload::generate_replay_calls)).await;
        self.complete_call(nodes, self.generate(|workload, now| workload.generate_audit_call(now)))
            .await;
        let report = self.check_history();
        assert!(report.is_clean(), "{report}");
        assert!(report.committed_count >= 50 && report.unknown_count == 0, "{report}");
    }
}
