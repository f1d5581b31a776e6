//! Checkpoints, merges, collection, release and deletion.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::*;
use lantern_bucket::FaultProfile;
use lantern_tenant::{TenantError, TenantOptions};
use serde_json::json;

use crate::support::*;

/// Sizes at which a few hundred rows exercise every kind of build.
fn create_small_options() -> TenantOptions {
    TenantOptions {
        checkpoint_bytes: 30_000,
        max_memtable_bytes: 150_000,
        checkpoint_run_bytes: 30_000,
        build_bytes_per_second: 0,
        max_inline_merge_bytes: 40_000,
        apply_record_count: 8,
        freeze_row_count: 10,
        ..Default::default()
    }
}

#[lantern_virtual_time::test]
async fn churn_keeps_runs_and_space_bounded_and_answers_exact() {
    let owner = &Owner::create_with(create_small_options()).await;
    owner.client.set_profile(FaultProfile::STANDARD);
    let mut revisions = [0; 400];
    let runtime = owner.get_runtime();
    for round in 1..=200 {
        let indexes = [(); 16].map(|()| runtime.random_u64() as usize % revisions.len());
        let write_row = |index| {
            revisions[index] = round;
            let padding: String =
                (0..40).map(|_| format!("{:016x}", runtime.random_u64())).collect();
            owner.commit(json!([upsert(
                &format!("{index:04}"),
                json!({"revision": round, "padding": padding})
            )]))
        };
        join_all(indexes.map(write_row)).await;
        let expected_count = revisions.iter().filter(|revision| **revision > round / 2).count();
        assert_eq!(
            owner.count_rows(json!({"revision": {"$gt": round / 2}})).await,
            expected_count as u64
        );
        assert!(owner.tenant.get_statistics().run_count <= 16);
    }
    owner.tenant.checkpoint().await.unwrap();
    sleep_seconds(30).await;
    let (statistics, metrics) = (owner.tenant.get_statistics(), owner.context.get_metrics());
    assert!(metrics.freeze_count > 0 && metrics.merge_count > 0, "{metrics:?}");
    assert_eq!((metrics.memtable_bytes, metrics.failed_maintenance_count), (0, 0));
    assert!(4 * statistics.dead_bytes < statistics.run_bytes, "{statistics:?}");
    assert_eq!(owner.list_run_keys().len(), statistics.run_count);
    assert_eq!(owner.read_rows().await, owner.take_over().await.read_rows().await);
}

#[lantern_virtual_time::test]
async fn small_checkpoint_costs_two_puts_even_when_it_merges() {
    // Settling would write the checkpoints before the test does.
    let options = TenantOptions { settle_delay: Duration::from_secs(3600), ..Default::default() };
    let owner = Owner::create_with(options).await;
    // Without latency there are no hedged requests.
    owner.client.set_profile(FaultProfile::NONE);
    for revision in 0..12 {
        owner.write_rows(10, revision).await;
        sleep_seconds(60).await;
        let put_count = owner.client.get_statistics().requests.put;
        owner.tenant.checkpoint().await.unwrap();
        assert_eq!(owner.client.get_statistics().requests.put - put_count, 2);
    }
    assert_eq!(owner.tenant.get_statistics().run_count, 1);
}

#[lantern_virtual_time::test]
async fn commits_are_refused_while_checkpoints_lag() {
    let owner = Owner::create_with(create_small_options()).await;
    let refused = json!({"request_id": "refused", "operations": []});
    owner.write_rows(200, 1).await;
    let result = owner.send(refused.clone()).await;
    let error = get_api_error(result);
    assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, Outcome::Refused));
    sleep_seconds(5).await;
    assert!(!owner.send(refused).await.unwrap().replayed);
}

#[lantern_virtual_time::test]
async fn large_commits_wait_while_checkpoints_lag() {
    let owner = &Owner::create_with(create_small_options()).await;
    let write_batches = async |client_index: u64| {
        for revision in 0..10 {
            owner.write_rows(100, 10 * client_index + revision).await;
            assert!(owner.tenant.get_memtable_bytes() < 2 * owner.options.max_memtable_bytes);
        }
    };
    join_all((0..3).map(write_batches)).await;
}

/// Lets 8 clients each write 30 large commits, which overwrite and delete its earlier rows.
async fn write_bulk_load(owner: &Owner) {
    let write_batches = async |client: usize| {
        for batch in 0..30 {
            let mut operations = Vec::new();
            for number in 20 * batch..20 * batch + 40 {
                let id = format!("{client}-{number}");
                operations.push(upsert(&id, json!({"batch": batch, "padding": "x".repeat(300)})));
                operations.push(
                    json!({"op": "upsert_edge", "source": id, "label": "in", "target": "hub"}),
                );
            }
            operations.push(json!({"op": "delete", "id": format!("{client}-{}", 20 * batch)}));
            owner.commit(operations.into()).await;
        }
    };
    join_all((0..8).map(write_batches)).await;
}

async fn check_bulk_load(owner: &Owner) {
    assert_eq!(owner.count_rows(json!({"batch": {"$gte": 0}})).await, 8 * (620 - 30));
    for batch in 0..29 {
        assert_eq!(owner.count_rows(json!({"batch": batch})).await, 8 * 19);
    }
}

fn create_bulk_options() -> TenantOptions {
    TenantOptions {
        max_memtable_bytes: 400_000,
        checkpoint_bytes: 100_000,
        checkpoint_run_bytes: 10_000,
        ..create_small_options()
    }
}

#[lantern_virtual_time::test]
async fn bulk_load_builds_the_next_runs_while_a_checkpoint_uploads() {
    let options =
        TenantOptions { max_merge_count: 0, max_inline_merge_bytes: 0, ..create_bulk_options() };
    let (owner, mut max_count) = (Owner::create_with(options).await, 0);
    let count_unpublished_runs = async {
        let (mut checkpoint_count, mut run_count) = (0, 0);
        loop {
            let new_count = owner.context.get_metrics().checkpoint_count;
            if std::mem::replace(&mut checkpoint_count, new_count) != new_count {
                run_count = owner.tenant.get_statistics().run_count;
            }
            max_count = max_count.max(owner.list_run_keys().len().saturating_sub(run_count));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        () = write_bulk_load(&owner) => {}
        () = count_unpublished_runs => {}
    }
    // One checkpoint writes at most one run for each core.
    assert!(max_count > owner.get_runtime().get_core_count(), "{max_count}");
    check_bulk_load(&owner.take_over().await).await;
}

#[lantern_virtual_time::test]
async fn finished_checkpoint_is_published_while_a_later_record_is_unconfirmed() {
    let owner = Owner::create_with(create_bulk_options()).await;
    owner.client.set_write_filter(|key| !key.starts_with("runs/") && !key.starts_with("blobs/"));
    let position = owner.write_rows(150, 1).await;
    let write_unconfirmed_blob = async {
        sleep_seconds(1).await;
        owner.write_rows(600, 2).await
    };
    let wait_for_memtable_space = async {
        sleep_seconds(2).await;
        owner.write_rows(100, 3).await
    };
    let finish_uploads = async {
        sleep_seconds(3).await;
        assert_eq!(owner.context.get_metrics().checkpoint_count, 0);
        owner.client.set_write_filter(|key| !key.starts_with("blobs/"));
        sleep_seconds(2).await;
    };
    tokio::select! {
        biased;
        _ = write_unconfirmed_blob => panic!("the blob was stored"),
        _ = wait_for_memtable_space => panic!("a commit overtook the blob"),
        () = finish_uploads => {}
    }
    assert_eq!(owner.tenant.get_log().get_confirmed_position(), position);
    assert_eq!(owner.context.get_metrics().checkpoint_count, 1);
}

#[lantern_virtual_time::test]
async fn bulk_load_stays_exact_beside_merges_checkpoints_and_compactions() {
    let owner = Owner::create_with(create_bulk_options()).await;
    let maintain = async {
        loop {
            tokio::time::sleep(Duration::from_millis(400)).await;
            let position = owner.tenant.get_log().get_confirmed_position();
            assert!(owner.tenant.checkpoint().await.unwrap() >= position);
            tokio::time::sleep(Duration::from_millis(300)).await;
            assert!(owner.tenant.compact().await.unwrap().position >= position);
        }
    };
    tokio::select! {
        () = write_bulk_load(&owner) => {}
        () = maintain => {}
    }
    check_bulk_load(&owner).await;
    sleep_seconds(200).await;
    assert_eq!(owner.context.get_metrics().failed_maintenance_count, 0);
    check_bulk_load(&owner.take_over().await).await;
}

#[lantern_virtual_time::test]
async fn compaction_removes_deleted_data_from_the_bucket() {
    let owner = Owner::create().await;
    owner.write_rows(20, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    let old_keys = owner.list_run_keys();
    owner.commit(json!([{"op": "delete", "id": "0003"}])).await;
    assert_eq!(owner.tenant.compact().await.unwrap().position, Position(2));
    sleep_seconds(10).await;
    let statistics = owner.tenant.get_statistics();
    assert_eq!((statistics.run_count, statistics.dead_bytes, statistics.row_count), (1, 0, 19));
    assert!(matches!(&owner.list_run_keys()[..], [key] if *key != old_keys[0]));
}

#[lantern_virtual_time::test]
async fn successor_deletes_the_orphans_of_a_deposed_owner() {
    let owner = Owner::create().await;
    owner.write_rows(5, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.write_rows(5, 2).await;
    let successor = owner.take_over().await;
    // This checkpoint merges the linked run away, and must not delete it when its CAS loses.
    let linked_keys = owner.list_run_keys();
    assert!(matches!(owner.tenant.checkpoint().await, Err(TenantError::NotOwner)));
    successor.process.pause();
    let client = owner.client.clone();
    drop(owner);
    sleep_seconds(60).await;
    assert!(client.inspect_keys("runs/").contains(&linked_keys[0]));
    successor.process.resume();

    let foreign_keys = ["runs/lab/3-later-epoch", "runs/lab2/1-other-tenant"];
    for key in foreign_keys.iter().chain(&["runs/lab/1-orphan"]) {
        client.overwrite_object(key, Some("content".into()));
    }
    sleep_seconds(200).await;
    let keys = successor.list_run_keys();
    assert!(keys[0].starts_with("runs/lab/2-") && keys[1..] == foreign_keys, "{keys:?}");
    assert_eq!(successor.take_over().await.count_rows(json!({"revision": 2})).await, 5);
}

#[lantern_virtual_time::test]
async fn idle_tenant_makes_no_requests() {
    let owner = Owner::create().await;
    owner.write_rows(5, 1).await;
    owner.tenant.pin_snapshot(PinRequest { ttl_seconds: 100_000 }).await.unwrap();
    owner.write_rows(5, 2).await;
    sleep_seconds(300).await;
    let requests = owner.client.get_statistics().requests;
    sleep_seconds(3600).await;
    assert_eq!(owner.client.get_statistics().requests, requests);
}

#[lantern_virtual_time::test]
async fn release_saves_commits_in_flight_and_admits_no_more() {
    let owner = Owner::create().await;
    let late_commit = async {
        tokio::time::sleep(Duration::from_millis(5)).await;
        owner.send(json!({"operations": []})).await
    };
    let (_, released, late) =
        tokio::join!(owner.write_rows(3, 1), owner.tenant.release(), late_commit);
    released.unwrap();
    assert!(matches!(late, Err(TenantError::NotOwner)), "{late:?}");
    let successor = owner.take_over().await;
    let statistics = successor.tenant.get_statistics();
    assert_eq!((statistics.row_count, statistics.memtable_bytes), (3, 0));
}

#[lantern_virtual_time::test]
async fn deletion_removes_every_run_but_none_of_a_recreated_tenant() {
    let owner = Owner::create().await;
    owner.client.set_profile(FaultProfile::STANDARD);
    owner.send(json!({"request_id": "id", "operations": [upsert("a", json!({}))]})).await.unwrap();
    owner.tenant.pin_snapshot(PinRequest::default()).await.unwrap();
    assert_eq!(owner.tenant.delete().await.unwrap(), Position(1));

    let recreated = owner.take_over().await;
    assert_eq!(recreated.tenant.get_request("id").await.unwrap(), RequestStatus::NotSeen);
    assert_eq!(recreated.write_rows(1, 1).await, Position(3));
    recreated.tenant.checkpoint().await.unwrap();
    sleep_seconds(900).await;
    assert!(matches!(&owner.list_run_keys()[..], [key] if key.starts_with("runs/lab/2-")));
}

/// Returns the key of an object that a failed build of the present epoch could have left.
fn create_orphan(owner: &Owner, name: &str) -> String {
    let key = format!("runs/lab/1-{name}");
    owner.client.overwrite_object(&key, Some("erased text".into()));
    key
}

#[lantern_virtual_time::test]
async fn orphans_are_deleted_during_a_merge_and_its_output_is_not() {
    for delay_ms in (1..300).step_by(7) {
        let orphan_collection_delay = Duration::from_millis(delay_ms);
        let options = TenantOptions {
            orphan_collection_delay,
            max_inline_merge_bytes: 0,
            ..Default::default()
        };
        let owner = Owner::create_with(options).await;
        owner.write_rows(20, 1).await;
        let orphan_key = create_orphan(&owner, "orphan");
        owner.tenant.compact().await.unwrap();
        for revision in 2..6 {
            owner.write_rows(19, revision).await;
            owner.tenant.checkpoint().await.unwrap();
        }
        sleep_seconds(60).await;
        assert!(owner.context.get_metrics().merge_count > 0);
        assert!(!owner.list_run_keys().contains(&orphan_key), "delay_ms is {delay_ms}");
        assert_eq!(owner.take_over().await.count_rows(json!({"revision": 1})).await, 1);
    }
}

#[lantern_virtual_time::test]
async fn orphan_collection_that_is_requested_during_a_pass_follows_it() {
    let owner = Owner::create().await;
    owner.write_rows(5, 1).await;
    owner.tenant.compact().await.unwrap();
    sleep_seconds(110).await;
    owner.tenant.compact().await.unwrap();
    // An upload from before the second request appears after the first pass has listed.
    sleep_seconds(80).await;
    let orphan_key = create_orphan(&owner, "late");
    sleep_seconds(300).await;
    assert!(!owner.list_run_keys().contains(&orphan_key));
}

#[lantern_virtual_time::test]
async fn small_records_with_many_writes_are_bounded_by_their_replay_cost() {
    let (checkpoint_bytes, max_memtable_bytes) = (500_000, 1_000_000);
    let options = TenantOptions { checkpoint_bytes, max_memtable_bytes, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let delete_edges = |index: usize| json!({"op": "delete_edges", "source": index.to_string()});
    owner.commit((0..5000).map(delete_edges).collect()).await;
    assert!((1..checkpoint_bytes).contains(&owner.tenant.get_memtable_bytes()));
    let error = get_api_error(owner.send(json!({"operations": [upsert("a", json!({}))]})).await);
    assert_eq!(error.code, lantern_api::ErrorCode::Overloaded);
    sleep_seconds(2).await;
    assert_eq!(owner.tenant.get_memtable_bytes(), 0);
    owner.commit(json!([upsert("a", json!({}))])).await;
}
