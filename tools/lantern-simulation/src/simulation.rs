//! One run: the start of the cluster and its load, and the liveness check.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{TenantName, TenantOperation};

use lantern_runtime::Task;
use lantern_threshold::{Shrinking, ShrunkThresholds};
use tokio::{
    runtime::{Builder, RngSeed},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Configuration, DiskState, Fault, Report, SimulatedCluster,
    clients::TenantClient,
    lifecycle::LifecycleClient,
    maintenance::MaintenanceClient,
    mirrored::MirroredClient,
    mirrored_history::HistoryClient,
    recorder::Recorder,
    resending::{ResendingClient, ResendingOptions},
    schedule::BUCKET_PARTITIONS,
};

/// The longest time for which a tenant may refuse writes while the bucket is healthy.
pub const MAX_OUTAGE: Duration = Duration::from_secs(10);

/// No run needs this much virtual time; one that does is stuck.
const MAX_RUN_DURATION: Duration = Duration::from_secs(3600);

/// Runs the random configuration and faults of `seed`, and all checks. Every tenth seed overloads.
pub fn run_seed(seed: u64) -> Report {
    let draw_configuration = |random: &Recorder| {
        let configuration = if seed % 10 == 9 {
            Configuration::draw_overload(random)
        } else {
            Configuration::draw(random)
        };
        // A draw would change the runs of all seeds that regression tests name.
        let resending = (configuration.client_count != 2).then_some(ResendingOptions::SDK);
        (configuration, resending)
    };
    run_on_virtual_time(seed, draw_configuration, async |simulation| {
        simulation.cluster.run_random_faults().await;
        simulation.cluster.heal();
        simulation.check_liveness("the end of the faults", &simulation.cluster.list_nodes()).await;
        simulation.check_single_failure().await;
        match simulation.cluster.recorder.draw(0..10) {
            0 => simulation.check_stability().await,
            1 => simulation.run_on_damaged_bucket().await,
            _ => {}
        }
    })
}

/// Like [`run_seed`], with one more tenant that is restored, undeleted, copied and read in the past.
pub fn run_history_seed(seed: u64) -> Report {
    run_on_virtual_time(
        seed,
        |random| (Configuration::draw(random), None),
        async |simulation| {
            let (cluster, stop) = (&simulation.cluster, CancellationToken::new());
            let client = HistoryClient::create_tenant(cluster).await;
            let run_faults = async {
                cluster.run_random_faults().await;
                cluster.heal();
                stop.cancel();
            };
            futures::join!(client.run_calls(&stop), run_faults);
            client.finish().await;
        },
    )
}

/// Like [`run_seed`], but the mirrored tenant indexes two fields in place during the faults.
pub fn run_indexing_seed(seed: u64) -> Report {
    run_on_virtual_time(
        seed,
        |random| (Configuration { mirrored_client_count: 3, ..Configuration::draw(random) }, None),
        async |simulation| {
            let client = simulation.mirrored_client.as_ref().expect("mirrored_client_count is 3");
            let run_faults = async {
                simulation.cluster.run_random_faults().await;
                simulation.cluster.heal();
            };
            futures::join!(client.index_in_place(), run_faults);
        },
    )
}

/// Starts a loaded cluster, lets `scenario` inject faults, heals the cluster and runs all checks.
pub fn run_scenario(
    seed: u64,
    configuration: Configuration,
    scenario: impl AsyncFnOnce(&Simulation),
) -> Report {
    run_resending_scenario(seed, configuration, None, scenario)
}

/// Like [`run_scenario`]. `resending` replaces the concurrent clients of the recreated tenant by
/// one whose requests are resent.
pub fn run_resending_scenario(
    seed: u64,
    configuration: Configuration,
    resending: Option<ResendingOptions>,
    scenario: impl AsyncFnOnce(&Simulation),
) -> Report {
    run_on_virtual_time(
        seed,
        |_| (configuration, resending),
        async |simulation| {
            sleep(Duration::from_secs(3)).await;
            scenario(simulation).await;
            simulation.cluster.heal();
            simulation
                .check_liveness("the end of the scenario", &simulation.cluster.list_nodes())
                .await;
        },
    )
}

fn run_on_virtual_time(
    seed: u64,
    create_configuration: impl FnOnce(&Recorder) -> (Configuration, Option<ResendingOptions>),
    scenario: impl AsyncFnOnce(&Simulation),
) -> Report {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.build().expect("cannot create a Tokio runtime").block_on(async {
        let recorder = Recorder::new(seed);
        let (configuration, resending) = create_configuration(&recorder);
        tracing::info!(target: "simulation", "{configuration:?}");
        let thresholds = (configuration.may_shrink_thresholds && seed % 100 < 50)
            .then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        let cluster = SimulatedCluster::new(configuration, recorder.clone());
        let run = async {
            let simulation = Simulation::start(cluster.clone(), resending).await;
            scenario(&simulation).await;
            simulation.finish().await;
        };
        if timeout(MAX_RUN_DURATION, run).await.is_err() {
            recorder.record_failure(format!("the run did not end within {MAX_RUN_DURATION:?}"));
        }
        cluster.shut_down();
        recorder.add_count("simulated seconds", recorder.now().as_secs());
        let threshold_counts = thresholds.map(ShrunkThresholds::into_counts).unwrap_or_default();
        Report { threshold_counts, ..recorder.create_report() }
    })
}

/// A cluster with its clients running.
pub struct Simulation {
    pub cluster: SimulatedCluster,
    pub(crate) clients: Vec<TenantClient>,
    pub(crate) lifecycle_client: Option<LifecycleClient>,
    pub(crate) mirrored_client: Option<MirroredClient>,
    pub(crate) mirrored_tasks: Vec<Task<()>>,
    pub(crate) maintenance_tasks: Vec<Task<MaintenanceClient>>,
    /// Cancelled when the load ends.
    pub(crate) stop: CancellationToken,
}

impl Simulation {
    async fn start(cluster: SimulatedCluster, resending: Option<ResendingOptions>) -> Self {
        let (configuration, runtime) = (&cluster.configuration, &cluster.runtime);
        (0..configuration.node_count).for_each(|_| _ = cluster.add_node());
        // Some runs create their tenants while the nodes are still finding each other.
        sleep(cluster.recorder.draw(Duration::ZERO..Duration::from_secs(6))).await;
        let clients: Vec<_> = (0..configuration.tenant_count)
            .map(|index| TenantClient::new(&cluster, index))
            .collect();
        join_all(clients.iter().map(TenantClient::create_tenant)).await;
        let (stop, mut maintenance_tasks) = (CancellationToken::new(), Vec::new());
        for (index, client) in clients.iter().enumerate() {
            let client_count = if index == 0 {
                configuration.first_tenant_client_count
            } else {
                configuration.client_count
            };
            for _ in 0..client_count {
                runtime.spawn(client.clone().run_calls(stop.clone()));
            }
            if configuration.has_maintenance_calls {
                maintenance_tasks.push(
                    runtime.spawn(MaintenanceClient::new(client.clone()).run_calls(stop.clone())),
                );
            }
        }
        let lifecycle_client =
            configuration.has_recreated_tenant.then(|| LifecycleClient::new(&cluster));
        if let (Some(client), Some(options)) = (&lifecycle_client, resending) {
            ResendingClient::start(&cluster, client.clone(), options, stop.clone());
        } else {
            for client in lifecycle_client.iter().chain(&lifecycle_client) {
                runtime.spawn(client.clone().run_calls(stop.clone()));
            }
        }
        let (mut mirrored_client, mut mirrored_tasks) = (None, Vec::new());
        if configuration.mirrored_client_count > 0 {
            let client = mirrored_client.insert(MirroredClient::create_tenant(&cluster).await);
            for _ in 0..configuration.mirrored_client_count {
                mirrored_tasks.push(runtime.spawn(client.clone().run_calls(stop.clone())));
            }
        }
        Self {
            cluster,
            clients,
            lifecycle_client,
            mirrored_client,
            mirrored_tasks,
            maintenance_tasks,
            stop,
        }
    }

    /// Stops the clients from starting new calls.
    pub fn stop_load(&self) {
        self.stop.cancel();
    }

    /// Returns the tenants of the checked workload; the first is the one that can be hot.
    pub fn list_tenants(&self) -> Vec<TenantName> {
        self.clients.iter().map(|client| client.name.clone()).collect()
    }

    /// Sends one query for the first tenant to `node`, outside the checked history.
    pub async fn send_query(&self, node: usize, body: &str) {
        let (tenant, operation) = (&self.clients[0].name, &TenantOperation::Query);
        let result =
            self.cluster.send_request(node, tenant, operation, body.as_bytes(), MAX_OUTAGE).await;
        if !result.as_ref().is_ok_and(|reply| reply.status == 200) {
            self.cluster.recorder.record_failure(format!("query {body} failed: {result:?}"));
        }
    }

    /// Commits to every tenant through `nodes` and returns the time that the slowest one took.
    /// A time above [`MAX_OUTAGE`] fails the run. Without `nodes`, any running node is used.
    pub async fn check_liveness(&self, cause: &str, nodes: &[usize]) -> Duration {
        let (cluster, recorder) = (&self.cluster, &self.cluster.recorder);
        let start_time = recorder.now();
        recorder.record_event(format_args!("liveness check after {cause}"));
        let choose_node =
            || if nodes.is_empty() { cluster.choose_node() } else { recorder.choose(nodes) };
        let probe = async |client: &TenantClient| {
            let call = client.workload.lock().generate_chunk_commit(recorder.now());
            let _ = timeout(6 * MAX_OUTAGE, client.complete_call(call, choose_node)).await;
            let outage = recorder.now() - start_time;
            recorder.add_count("outages above 8 s", (outage > Duration::from_secs(8)).into());
            if outage > MAX_OUTAGE {
                let name = &client.name;
                recorder.record_failure(format!(
                    "liveness: {name} took no commit for {outage:.1?} after {cause}"
                ));
            }
            outage
        };
        join_all(self.clients.iter().map(probe)).await.into_iter().max().unwrap_or_default()
    }

    /// Checks that takeovers stop once the cluster is healthy. A claim that the bucket has held
    /// may still land and cost its tenant one more.
    async fn check_stability(&self) {
        let recorder = &self.cluster.recorder;
        let count_claims = || self.cluster.claimed_epochs.lock().len();
        sleep(MAX_OUTAGE).await;
        let initial_count = count_claims();
        sleep(3 * MAX_OUTAGE).await;
        let claim_count = count_claims() - initial_count;
        if claim_count > self.cluster.inspect_keys(lantern_log::MANIFEST_PREFIX).len() {
            recorder
                .record_failure(format!("liveness: {claim_count} takeovers in a healthy cluster"));
        }
    }

    /// Keeps the load on damaged objects and empty caches. A request may then fail with
    /// `corruption`, but every answer must still be right.
    async fn run_on_damaged_bucket(&self) {
        let (cluster, random) = (&self.cluster, &self.cluster.recorder);
        (0..random.draw(1..6)).for_each(|_| cluster.damage_random_object());
        for node in cluster.list_nodes().into_iter().filter(|_| random.draw_flag(0.7)) {
            cluster.kill_node(node);
            cluster.start_node(node, DiskState::Empty);
        }
        sleep(2 * MAX_OUTAGE).await;
    }

    /// Fails one node of a healthy cluster, and checks liveness through the others meanwhile.
    async fn check_single_failure(&self) {
        let (cluster, random) = (&self.cluster, &self.cluster.recorder);
        sleep(random.draw(Duration::ZERO..Duration::from_secs(4))).await;
        // A node that is still draining or starting is about to be unavailable too.
        let is_ready = |&node: &usize| {
            cluster
                .get_instance(node)
                .and_then(|instance| instance.get_node())
                .is_some_and(|node| node.is_ready())
        };
        let mut nodes = cluster.list_nodes();
        if nodes.len() < 2 || !nodes.iter().all(is_ready) || random.has_failures() {
            return;
        }
        let node = nodes.swap_remove(random.draw(0..nodes.len()));
        let fault = match random.draw(0..5) {
            0 => Fault::Crash { node, disk: DiskState::Empty, loses_power: random.draw_flag(0.5) },
            1 => Fault::Pause { node, poll_count: random.draw(0..50), stops_clock: false },
            2 => Fault::BucketPartition { node, connectivity: random.choose(&BUCKET_PARTITIONS) },
            3 => cluster.draw_transfer_limit(node),
            _ => Fault::partition(&[node], &nodes, true),
        };
        if matches!(fault, Fault::Partition { .. }) && nodes.len() == 1 {
            // Both halves have clients, so either may win.
            nodes.push(node);
        }
        if matches!(fault, Fault::TransferLimit { .. }) {
            self.wait_for_eviction_budget().await;
        }
        let cause = format!("{fault:?}");
        cluster.run_fault(fault, async { _ = self.check_liveness(&cause, &nodes).await }).await;
    }

    /// The 10 s cover a partial failure only while the budget allows an eviction. That returns within
    /// 2 minutes, or twice as long if the evicting node's clock was ahead.
    async fn wait_for_eviction_budget(&self) {
        const MAX_WAIT_SECONDS: u32 = 240;
        let is_spent = |node: usize| {
            let node = self.cluster.get_instance(node).and_then(|instance| instance.get_node());
            node.is_some_and(|node| node.is_eviction_budget_spent())
        };
        for _ in 0..=MAX_WAIT_SECONDS {
            if !self.cluster.list_nodes().into_iter().any(is_spent) {
                return;
            }
            sleep(Duration::from_secs(1)).await;
        }
        let message = format!("liveness: the eviction budget is spent for {MAX_WAIT_SECONDS} s");
        self.cluster.recorder.record_failure(message);
    }
}
