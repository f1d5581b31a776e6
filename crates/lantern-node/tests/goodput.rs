//! Goodput while small commits saturate the I/O thread. A simulated I/O pool is never saturated, so this
//! node runs on one real thread. The load is a count for each round of its task queue.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{TenantName, TenantOperation};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_cluster::MemoryNetwork;
use lantern_node::{Node, NodeOptions, NodeRequest};
use lantern_runtime::{Runtime, Task, yield_to_woken_task};
use serde_json::{Value, json};

const TENANT: &str = "busy";
const MAX_BODY_BYTES: usize = 128;

/// This count spans many log segments.
const COMMIT_COUNT: usize = 24_000;

fn create_request(operation: TenantOperation, body: &Value) -> NodeRequest {
    let (tenant, body) = (TenantName::new(TENANT).unwrap(), body.to_string().into());
    NodeRequest { tenant, operation, body, conditions: Default::default(), trace_id: 0 }
}

/// Admits a commit as the server does, and returns a task with the status of its reply.
fn offer_commit(node: &Node, runtime: &Runtime) -> Task<u16> {
    let account = node.open_request_account(&TenantName::new(TENANT).unwrap());
    let admission = node.admit_headers(&account, &TenantOperation::Commit, MAX_BODY_BYTES);
    let operations = [json!({"op": "upsert", "id": "row", "fields": {}})];
    let commit = json!({"request_id": runtime.random_u64().to_string(), "operations": operations});
    let (node, request) = (node.clone(), create_request(TenantOperation::Commit, &commit));
    runtime.spawn(async move {
        match admission {
            Ok(_reservation) => account.attach_to(node.handle_request(request)).await.status,
            Err(error) => error.code.get_http_status(),
        }
    })
}

/// Offers `commits_per_round`, and returns how many of [`COMMIT_COUNT`] commits are acknowledged.
async fn count_acknowledged_commits(commits_per_round: usize) -> usize {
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
    let mut replies = Vec::new();
    while replies.len() < COMMIT_COUNT {
        yield_to_woken_task().await;
        replies.extend((0..commits_per_round).map(|_| offer_commit(&node, &runtime)));
    }
    join_all(replies).await.into_iter().filter(|status| *status == 200).count()
}

/// Runs `future` as a task, so that it shares the task queue with the node's tasks.
fn run_on_one_thread(future: impl Future<Output = usize> + Send + 'static) -> usize {
    let executor = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    executor.block_on(executor.spawn(future)).unwrap()
}

#[test]
fn no_small_commit_is_refused_while_they_saturate_the_io_thread() {
    for commits_per_round in [4, 100, 100, 100, 100, 100] {
        let commit_count = run_on_one_thread(count_acknowledged_commits(commits_per_round));
        assert_eq!(commit_count, COMMIT_COUNT, "at {commits_per_round} commits a round");
    }
}
