//! When merges start: as soon as they are due, not in a release, and once idle.

use lantern_tenant::{CompactionPolicy, TenantOptions};
use serde_json::json;

use crate::support::*;

/// Returns an owner with one run of 100 rows, of which 40 are deleted but not checkpointed.
async fn create_owner_with_dead_rows(options: TenantOptions) -> Owner {
    let compaction = CompactionPolicy { max_dead_fraction: 0.7, ..Default::default() };
    let owner = Owner::create_with(TenantOptions { compaction, ..options }).await;
    let create_row = |index| {
        let padding: String =
            (0..60).map(|_| format!("{:016x}", owner.get_runtime().random_u64())).collect();
        upsert(&format!("{index:04}"), json!({"padding": padding}))
    };
    owner.commit((0..100).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    let deletions = (0..40).map(|index| json!({"op": "delete", "id": format!("{index:04}")}));
    owner.commit(deletions.collect()).await;
    owner
}

#[lantern_virtual_time::test]
async fn dead_rows_stay_while_commits_arrive_and_are_reclaimed_once_idle() {
    // A limit of 0 leaves the merge to the background.
    for max_inline_merge_bytes in [0, 16 << 20] {
        let options = TenantOptions { max_inline_merge_bytes, ..Default::default() };
        let owner = create_owner_with_dead_rows(options).await;
        owner.tenant.checkpoint().await.unwrap();
        let keys = owner.list_run_keys();
        for _ in 0..10 {
            owner.commit(json!([])).await;
            sleep_seconds(20).await;
        }
        assert!(owner.tenant.get_statistics().dead_bytes > 0);
        assert_eq!(owner.list_run_keys(), keys);

        sleep_seconds(70).await;
        let statistics = owner.tenant.get_statistics();
        assert_eq!((statistics.dead_bytes, statistics.row_count), (0, 60));
        assert_eq!(owner.list_run_keys().len(), statistics.run_count);
    }
}

#[lantern_virtual_time::test]
async fn release_does_not_merge_and_the_first_checkpoint_of_a_successor_does() {
    let owner = Owner::create().await;
    owner.write_rows(20, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.write_rows(19, 2).await;
    owner.tenant.release().await.unwrap();
    let successor = owner.take_over().await;
    assert_eq!(successor.tenant.get_statistics().run_count, 2);

    successor.write_rows(18, 3).await;
    successor.tenant.checkpoint().await.unwrap();
    let statistics = successor.tenant.get_statistics();
    assert_eq!((statistics.run_count, statistics.dead_bytes, statistics.row_count), (1, 0, 20));
}

#[lantern_virtual_time::test]
async fn successor_with_130_runs_refuses_no_commit_and_merges_them_without_a_checkpoint() {
    let compaction = CompactionPolicy { max_run_bytes: 1, ..Default::default() };
    let mut owner = Owner::create_with(TenantOptions { compaction, ..Default::default() }).await;
    for index in 0..130 {
        owner.commit(json!([upsert(&format!("row-{index}"), json!({}))])).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    assert_eq!(owner.tenant.get_statistics().run_count, 130);
    owner.options = TenantOptions::default();
    let successor = owner.take_over().await;
    successor.commit(json!([upsert("last", json!({}))])).await;
    sleep_seconds(5).await;
    assert_eq!(successor.tenant.get_statistics().run_count, 1);
    assert_eq!(successor.count_rows(json!({})).await, 131);
}

#[lantern_virtual_time::test]
async fn run_count_is_bounded_if_only_releases_write_checkpoints() {
    let mut owner = Owner::create().await;
    for revision in 0..40 {
        owner.write_rows(2, revision).await;
        owner.commit(json!([upsert(&format!("row-{revision}"), json!({}))])).await;
        owner.tenant.release().await.unwrap();
        owner = owner.take_over().await;
        assert!(owner.tenant.get_statistics().run_count <= 16);
    }
}

#[lantern_virtual_time::test]
async fn prepared_release_of_a_tenant_with_25_runs_does_not_merge() {
    let compaction = CompactionPolicy { max_run_bytes: 1, ..Default::default() };
    let mut owner = Owner::create_with(TenantOptions { compaction, ..Default::default() }).await;
    for index in 0..25 {
        owner.commit(json!([upsert(&format!("row-{index}"), json!({}))])).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    owner.options = TenantOptions::default();
    let source = owner.take_over().await;
    source.tenant.prepare_release().await.unwrap();
    source.commit(json!([upsert("last", json!({}))])).await;
    assert_eq!(source.tenant.get_statistics().run_count, 25);
    source.tenant.release().await.unwrap();

    let target = source.take_over().await;
    assert_eq!(target.tenant.get_statistics().run_count, 26);
    target.commit(json!([upsert("next", json!({}))])).await;
    target.tenant.checkpoint().await.unwrap();
    assert_eq!(target.tenant.get_statistics().run_count, 1);
    assert_eq!(target.count_rows(json!({})).await, 27);
}

#[lantern_virtual_time::test]
async fn run_count_is_bounded_if_only_prepared_releases_write_checkpoints() {
    let mut owner = Owner::create().await;
    for revision in 0..40 {
        owner.write_rows(2, revision).await;
        owner.tenant.prepare_release().await.unwrap();
        owner.commit(json!([upsert(&format!("row-{revision}"), json!({}))])).await;
        owner.tenant.release().await.unwrap();
        owner = owner.take_over().await;
        assert!(owner.tenant.get_statistics().run_count <= 17);
    }
}

#[lantern_virtual_time::test]
async fn idle_tenant_reclaims_few_large_rows_or_edges_and_an_unset_field() {
    for removal in [
        json!({"op": "delete_where", "filter": {"is_large": true}}),
        json!({"op": "patch_where", "filter": {"is_large": true}, "unset": ["padding"]}),
        json!({"op": "delete_edges", "source": "large"}),
    ] {
        let options = TenantOptions { min_bulk_patch_row_count: 1, ..Default::default() };
        let owner = Owner::create_with(options).await;
        let create_large_entry = |index| {
            let words = (0..2000).map(|_| format!("{:016x}", owner.get_runtime().random_u64()));
            let id = format!("large-{index}");
            let fields = json!({"is_large": true, "padding": String::from_iter(words)});
            match removal["op"] == "delete_edges" {
                true => {
                    json!({"op": "upsert_edge", "source": "large", "label": "", "target": id, "fields": fields})
                }
                false => upsert(&id, fields),
            }
        };
        let small_rows = (0..200).map(|index| upsert(&format!("small-{index}"), json!({})));
        owner.commit(small_rows.chain((0..5).map(create_large_entry)).collect()).await;
        owner.tenant.checkpoint().await.unwrap();
        owner.commit(json!([removal])).await;
        sleep_seconds(100).await;
        let idle_bytes = owner.tenant.get_statistics().run_bytes;
        owner.tenant.compact().await.unwrap();
        let live_bytes = owner.tenant.get_statistics().run_bytes;
        assert!(
            idle_bytes * 10 <= live_bytes * 13,
            "{idle_bytes} and {live_bytes} after {removal}"
        );
    }
}
