//! Goodput while commits saturate the I/O threads.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{TenantName, TenantOperation};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_cluster::MemoryNetwork;
use lantern_node::{Node, NodeOptions, NodeRequest};
use lantern_runtime::{Runtime, SimulatedProcess, Task, yield_to_woken_task};
use serde_json::{Value, json};

const TENANT: &str = "busy";

/// Acknowledgements arrive in batches, one for each log segment. This count spans many batches.
const MEASURED_COMMIT_COUNT: usize = 12_000;

/// A slow or preempted thread must not fail commits.
const TIMEOUT: Duration = Duration::from_secs(300);

fn create_request(operation: TenantOperation, body: &Value) -> NodeRequest {
    NodeRequest::new(TenantName::new(TENANT).unwrap(), operation, body.to_string().into())
}

async fn start_node(runtime: &Runtime) -> Node {
    let options =
        NodeOptions { min_pause: TIMEOUT, commit_timeout: TIMEOUT, ..NodeOptions::default() };
    let bucket = MemoryBucket::new(FaultProfile::NONE, 1).open_bucket(runtime);
    let transport = MemoryNetwork::new(2).get_transport(&options.advertise_url);
    let node = Node::start(options, runtime.clone(), bucket, transport).await.unwrap();
    let reply = node.handle_request(create_request(TenantOperation::PutSchema, &json!({}))).await;
    assert_eq!(reply.status, 201);
    node
}

/// Admits the upsert of `fields` as the server does, and returns a task with the status of its reply.
fn offer_commit(node: &Node, runtime: &Runtime, fields: &Value) -> Task<u16> {
    let operations = [json!({"op": "upsert", "id": "row", "fields": fields})];
    let commit = json!({"request_id": runtime.random_u64().to_string(), "operations": operations});
    let (node, request) = (node.clone(), create_request(TenantOperation::Commit, &commit));
    let account = node.open_request_account(&request.tenant, &request.operation);
    let admission =
        node.admit_headers(&account, &request.tenant, &request.operation, request.body.len());
    runtime.spawn(async move {
        match admission {
            Ok(_reservation) => account.attach_to(node.handle_request(request)).await.status,
            Err(error) => error.code.get_http_status(),
        }
    })
}

/// Offers `commits_per_round` in each round of the thread's task queue, which is therefore never empty,
/// until [`MEASURED_COMMIT_COUNT`] have been answered. Returns the statuses of all offered commits.
async fn saturate_thread(commits_per_round: usize) -> Vec<u16> {
    let runtime = Runtime::from_current();
    let (node, deadline) = (start_node(&runtime).await, runtime.now() + TIMEOUT);
    let mut replies: Vec<Task<u16>> = Vec::new();
    while !replies.get(MEASURED_COMMIT_COUNT).is_some_and(Task::is_finished) {
        assert!(runtime.now() < deadline, "the load did not finish within {TIMEOUT:?}");
        yield_to_woken_task().await;
        replies.extend((0..commits_per_round).map(|_| offer_commit(&node, &runtime, &json!({}))));
    }
    join_all(replies).await
}

/// A simulated thread is never saturated, so this node runs on one real thread. The load is a task, so
/// that it shares the task queue with the node's tasks.
#[test]
fn no_small_commit_is_refused_while_they_saturate_the_io_thread() {
    for commits_per_round in [4, 100, 100, 100, 100, 100] {
        let executor = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let statuses =
            executor.block_on(executor.spawn(saturate_thread(commits_per_round))).unwrap();
        let failure = statuses.iter().find(|status| **status != 200);
        assert_eq!(failure, None, "at {commits_per_round} commits a round");
    }
}

/// The pool has 300 polls a second, and is offered 300 commits of 20 KB that each take several.
#[lantern_virtual_time::test]
async fn backlog_refuses_only_the_excess_of_larger_commits_and_no_small_one() {
    let process = SimulatedProcess::new(1);
    let (runtime, large_fields) = (process.get_runtime(), json!({"text": "a".repeat(20_000)}));
    let node = start_node(&runtime).await;
    process.set_poll_time(Duration::from_millis(10));
    process.set_backlogged_io_thread_count(2);
    let (mut large_replies, mut small_replies) = (Vec::new(), Vec::new());
    for _ in 0..500 {
        large_replies.extend([(); 3].map(|()| offer_commit(&node, &runtime, &large_fields)));
        small_replies.push(offer_commit(&node, &runtime, &json!({})));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(join_all(small_replies).await, [200; 500]);
    let statuses = join_all(large_replies).await;
    assert!(statuses.iter().all(|status| [200, 429].contains(status)));
    let acknowledged_count = statuses.iter().filter(|status| **status == 200).count();
    assert!((225..1350).contains(&acknowledged_count), "{acknowledged_count} of 1500");
}
