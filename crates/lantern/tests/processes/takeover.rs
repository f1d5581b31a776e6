//! Killed and paused writers, in both stream layouts.

use futures::future::join_all;
use http::Method;
use lantern_check::Workload;
use lantern_check::history::TransactionOutcome;
use serde_json::{Value, json};

use crate::harness::{ALL_NODES, CheckedClient, TestCluster};
use crate::support::wait_until;

const LAYOUTS: [&str; 2] = ["dedicated", "shared"];
const BATCH_COMMIT_COUNT: usize = 16;

async fn start_filled_cluster(layout: &str) -> TestCluster {
    let cluster = TestCluster::start(|options| {
        options.node_arguments.extend(["--layout".into(), layout.into()])
    })
    .await;
    cluster.client.fill_tenant().await;
    cluster
}

fn list_other_nodes(node: usize) -> Vec<usize> {
    ALL_NODES.into_iter().filter(|other| *other != node).collect()
}

#[tokio::test]
async fn p1_acknowledged_commits_survive_sigkill_of_the_owner() {
    for layout in LAYOUTS {
        let mut cluster = start_filled_cluster(layout).await;
        let (owner, epoch) = cluster.find_owner(0).await;
        let client = &cluster.client;
        let committed_count = client.check_history().committed_count;
        let kill_under_load = async {
            let has_progressed = async || {
                (client.check_history().committed_count > committed_count + 10).then_some(())
            };
            wait_until("commits are acknowledged", has_progressed).await;
            cluster.processes.kill_nodes(&[owner]).await.unwrap();
        };
        tokio::join!(client.run_calls(&ALL_NODES, 20), kill_under_load);

        let survivors = list_other_nodes(owner);
        client.assert_audit_clean(&survivors).await;
        let (new_owner, new_epoch) = cluster.find_owner(survivors[0]).await;
        assert!(
            new_owner != owner && new_epoch > epoch,
            "{layout}: node {new_owner}, epoch {new_epoch}"
        );
    }
}

#[tokio::test]
async fn p1_acknowledged_commits_survive_the_loss_of_every_node_and_cache() {
    for layout in LAYOUTS {
        let mut cluster = start_filled_cluster(layout).await;
        for _ in 0..2 {
            cluster.processes.restart_with_empty_caches(&ALL_NODES).await.unwrap();
            cluster.client.assert_audit_clean(&ALL_NODES).await;
            cluster.client.run_calls(&ALL_NODES, 5).await;
        }
    }
}

/// The PUT requests that `node` has issued, answered or not.
async fn get_put_count(client: &CheckedClient, node: usize) -> Option<u64> {
    let metrics =
        String::from_utf8(client.nodes[node].fetch_body(Method::GET, "/metrics", "").await.ok()?)
            .ok()?;
    let is_put_counter =
        |line: &&str| line.starts_with("lantern_bucket_requests_total") && line.contains("\"put\"");
    metrics.lines().find(is_put_counter)?.rsplit(' ').next()?.parse().ok()
}

/// The PUT requests that the bucket has received in full.
async fn get_received_put_count(client: &CheckedClient) -> Option<u64> {
    client.bucket.fetch_json::<Value>("/_admin/stats").await.ok()?["requests"]["put"].as_u64()
}

#[derive(Clone, Copy, PartialEq)]
enum HeldDirection {
    /// The upload reaches the bucket only after the successor has sealed the stream.
    Upload,
    /// The upload is stored at once, and its 200 arrives only after the takeover.
    Response,
}

/// Stops the owner with a batch in flight, replaces it and resumes it. Returns the outcomes that
/// the successor gave the batch's commits, which the old owner's late replies must not contradict.
async fn replace_paused_writer(layout: &str, held: HeldDirection) -> Vec<TransactionOutcome> {
    let mut cluster = start_filled_cluster(layout).await;
    let (owner, epoch) = cluster.find_owner(0).await;
    let survivors = list_other_nodes(owner);
    let (client, processes) = (&cluster.client, &mut cluster.processes);
    let access_key = processes.get_access_key_id(owner);
    let setting = if held == HeldDirection::Upload { "unreachable" } else { "loses_responses" };
    let count_uploads = async || match held {
        HeldDirection::Upload => get_put_count(client, owner).await,
        HeldDirection::Response => get_received_put_count(client).await,
    };
    // A 503 would be held like any response, and the upload would never be stored.
    client
        .update_bucket_profile(
            json!({"access_key": access_key, setting: true, "throttle_probability": 0}),
        )
        .await;
    let upload_count = wait_until("the uploads are counted", count_uploads).await;

    let batch = [(); BATCH_COMMIT_COUNT].map(|()| client.generate(Workload::generate_chunk_commit));
    let replace_owner = async {
        wait_until("a segment is in flight", async || {
            count_uploads().await.filter(|count| *count > upload_count)
        })
        .await;
        processes.pause_node(owner).unwrap();
        client.complete_call(&survivors, client.generate(Workload::generate_chunk_commit)).await;
        let mut outcomes = Vec::new();
        for commit in &batch {
            let resolve =
                client.generate(|workload, now| workload.generate_resolve_call(commit, now));
            client.complete_call(&survivors, resolve.unwrap()).await;
            outcomes.push(
                client
                    .workload
                    .borrow()
                    .get_history()
                    .get_outcome(commit.get_transaction_id().unwrap()),
            );
        }
        client.update_bucket_profile(json!({"access_key": access_key, setting: false})).await;
        processes.resume_node(owner).unwrap();
        // The resumed node still holds the old state in memory, and must not answer from it.
        client.run_calls(&[owner], 3).await;
        outcomes
    };
    let late_replies = join_all(batch.iter().map(|commit| client.send_call(owner, commit)));
    let (_, outcomes) = tokio::join!(late_replies, replace_owner);

    client.assert_audit_clean(&ALL_NODES).await;
    processes.restart_with_empty_caches(&ALL_NODES).await.unwrap();
    client.assert_audit_clean(&ALL_NODES).await;
    assert!(cluster.find_owner(0).await.1 > epoch + 1);
    outcomes
}

#[tokio::test]
async fn f1_p2_a_replaced_writer_gets_nothing_acknowledged_or_visible_beyond_the_seal() {
    for layout in LAYOUTS {
        let outcomes = replace_paused_writer(layout, HeldDirection::Upload).await;
        assert_eq!(outcomes, [TransactionOutcome::Aborted; BATCH_COMMIT_COUNT], "{layout}");
    }
}

#[tokio::test]
async fn f1_p5_a_segment_that_precedes_the_seal_is_committed_although_its_writer_is_paused() {
    for layout in LAYOUTS {
        let outcomes = replace_paused_writer(layout, HeldDirection::Response).await;
        let is_committed =
            |outcome: &TransactionOutcome| matches!(outcome, TransactionOutcome::Committed { .. });
        assert!(outcomes.iter().any(is_committed), "{layout}: {outcomes:?}");
    }
}

#[tokio::test]
async fn f3_the_promises_hold_through_a_takeover_on_the_hostile_profile() {
    let mut cluster = start_filled_cluster("shared").await;
    cluster.client.update_bucket_profile(json!({"name": "hostile", "max_hold_ms": 3000})).await;
    cluster.client.run_calls(&ALL_NODES, 10).await;
    let (owner, _) = cluster.find_owner(0).await;
    let (client, processes) = (&cluster.client, &mut cluster.processes);
    let ((), killed) = tokio::join!(client.run_calls(&ALL_NODES, 10), async {
        processes.kill_nodes(&[owner]).await
    });
    killed.unwrap();
    client.assert_audit_clean(&list_other_nodes(owner)).await;
}
