//! Goodput while refusals saturate the I/O thread. A simulated I/O pool is never saturated, so this
//! node runs on one real thread. Load and goodput are counts for each round of its task queue.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_api::{TenantName, TenantOperation};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_cluster::MemoryNetwork;
use lantern_node::{Node, NodeOptions, NodeRequest};
use lantern_runtime::{Runtime, yield_to_woken_task};
use serde_json::{Value, json};

const TENANT: &str = "busy";
const MAX_BODY_BYTES: usize = 128;

/// The commits that preceded the saturation are acknowledged within these rounds.
const WARMUP_ROUND_COUNT: usize = 1000;

/// Acknowledgements arrive in batches, one for each log segment. This count spans many batches.
const MEASURED_COMMIT_COUNT: usize = 12_000;

/// At 30 µs for a refusal and 125 µs for a commit, this leaves commits 15% of the CPU time.
const MIN_ACKNOWLEDGED_FRACTION: f64 = 0.04;

fn create_request(operation: TenantOperation, body: &Value) -> NodeRequest {
    let (tenant, body) = (TenantName::new(TENANT).unwrap(), body.to_string().into());
    NodeRequest { tenant, operation, body, conditions: Default::default(), trace_id: 0 }
}

/// Returns whether the commit's headers are admitted. A reply of 200 increments `commit_count`.
fn offer_commit(node: &Node, runtime: &Runtime, commit_count: Arc<AtomicUsize>) -> bool {
    let account = node.open_request_account(&TenantName::new(TENANT).unwrap());
    let Ok(reservation) = node.admit_headers(&account, &TenantOperation::Commit, MAX_BODY_BYTES)
    else {
        return false;
    };
    let operations = [json!({"op": "upsert", "id": "row", "fields": {}})];
    let commit = json!({"request_id": runtime.random_u64().to_string(), "operations": operations});
    let (node, request) = (node.clone(), create_request(TenantOperation::Commit, &commit));
    let _task = runtime.spawn(async move {
        let _reservation = reservation;
        let reply = account.attach_to(node.handle_request(request)).await;
        commit_count.fetch_add(usize::from(reply.status == 200), Relaxed);
    });
    true
}

/// Offers `commits_per_round`, and returns the ratio of acknowledgements to offers once the node
/// refuses commits.
async fn measure_acknowledged_fraction(commits_per_round: usize) -> f64 {
    let runtime = Runtime::from_current();
    // A slow or preempted thread must not fail commits.
    let timeout = Duration::from_secs(300);
    let options =
        NodeOptions { min_pause: timeout, commit_timeout: timeout, ..NodeOptions::default() };
    let bucket = MemoryBucket::new(FaultProfile::NONE, 1).open_bucket(&runtime);
    let transport = MemoryNetwork::new(2).get_transport(&options.advertise_url);
    let node = Node::start(options, runtime.clone(), bucket, transport).await.unwrap();
    let reply = node.handle_request(create_request(TenantOperation::PutSchema, &json!({}))).await;
    assert_eq!(reply.status, 201);
    let (deadline, commit_count) = (runtime.now() + timeout, Arc::new(AtomicUsize::new(0)));
    let run_round = || async {
        assert!(runtime.now() < deadline, "the load did not finish within {timeout:?}");
        yield_to_woken_task().await;
        (0..commits_per_round)
            .filter(|_| offer_commit(&node, &runtime, commit_count.clone()))
            .count()
    };
    while run_round().await > 0 {}
    for _ in 0..WARMUP_ROUND_COUNT {
        run_round().await;
    }
    commit_count.store(0, Relaxed);
    let mut offered_count = 0;
    while commit_count.load(Relaxed) < MEASURED_COMMIT_COUNT {
        run_round().await;
        offered_count += commits_per_round;
    }
    println!("{commits_per_round} a round: {commit_count:?} of {offered_count} acknowledged");
    commit_count.load(Relaxed) as f64 / offered_count as f64
}

/// Runs `future` as a task, so that it shares the task queue with the node's tasks.
fn run_on_one_thread(future: impl Future<Output = f64> + Send + 'static) -> f64 {
    let executor = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    executor.block_on(executor.spawn(future)).unwrap()
}

#[test]
fn goodput_has_a_floor_while_refusals_saturate_the_io_thread() {
    let fraction = run_on_one_thread(measure_acknowledged_fraction(4));
    assert!(fraction >= MIN_ACKNOWLEDGED_FRACTION, "the acknowledged fraction is {fraction}");
    // The floor must hold in every run, so one run with a high fraction cannot pass the test.
    for _ in 0..5 {
        let fraction = run_on_one_thread(measure_acknowledged_fraction(100));
        assert!(fraction >= MIN_ACKNOWLEDGED_FRACTION, "the acknowledged fraction is {fraction}");
    }
}
