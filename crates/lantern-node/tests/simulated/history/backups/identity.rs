//! Neither a backup nor a node takes another database for its own.

use lantern_api::TenantOperation::*;
use lantern_backup::BackupOptions;
use lantern_bucket::MemoryBucket;
use lantern_node::Node;
use serde_json::json;

use super::{TestTenant, read_objects, remove_backup_record};
use crate::harness::{create_commit, sleep_seconds};

fn delete_objects(store: &MemoryBucket, prefix: &str) {
    store.inspect_keys(prefix).iter().for_each(|key| store.overwrite_object(key, None));
}

#[lantern_virtual_time::test]
async fn backup_refuses_a_new_database_in_the_prefix_of_its_own() {
    for has_identity in [true, false] {
        let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
        let schema = tenant.call_operation(Describe, json!({})).await["schema"].take();
        tenant.upsert_row("seed", "x").await;
        tenant.upsert_row("user", "x").await;
        tenant.write_backup(&backup).await.unwrap();
        if !has_identity {
            remove_backup_record(&backup);
        }
        tenant.cluster.kill_node(0);
        sleep_seconds(1).await;
        delete_objects(&tenant.cluster.store, "");
        tenant.cluster.start_nodes([0]).await;
        tenant.call_operation(PutSchema, schema).await;
        for id in ["seed", "b", "c"] {
            tenant.upsert_row(id, "x").await;
        }
        let objects = read_objects(&backup, "");
        assert!(tenant.write_backup(&backup).await.unwrap_err().contains("--adopt"));
        assert_eq!(read_objects(&backup, ""), objects);
        tenant.lose_bucket(&backup).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["seed", "user"]));
    }
}

#[lantern_virtual_time::test]
async fn backup_without_an_identity_gets_that_of_the_database_which_continues_it() {
    // The evidence is in the log, in a new run's request ids, or a common run.
    for (before, after) in [(Describe, Describe), (Describe, Compact), (Compact, Describe)] {
        let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
        tenant.upsert_row("01a2ce8b-d400-7000-8000-000000000001", "x").await;
        tenant.call_operation(before, json!({})).await;
        tenant.write_backup(&backup).await.unwrap();
        remove_backup_record(&backup);
        tenant.upsert_row("b", "x").await;
        tenant.call_operation(after, json!({})).await;
        assert_eq!(tenant.write_backup(&backup).await.unwrap().written_tenant_count, 1);
        delete_objects(&tenant.cluster.store, "cluster/id");
        assert!(tenant.write_backup(&backup).await.unwrap_err().contains("--adopt"));
    }
}

#[lantern_virtual_time::test]
async fn node_refuses_a_backup() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.write_backup(&backup).await.unwrap();
    let (cluster, objects) = (tenant.cluster, read_objects(&backup, ""));
    let (bucket, transport) =
        (backup.open_bucket(&cluster.runtime), cluster.network.get_transport("node1"));
    let result = Node::start(cluster.options, cluster.runtime, bucket, transport).await;
    assert!(result.err().unwrap().to_string().contains("holds a backup"));
    sleep_seconds(1).await;
    assert_eq!(read_objects(&backup, ""), objects);
}

#[lantern_virtual_time::test]
async fn node_whose_database_has_vanished_acknowledges_and_writes_nothing() {
    for is_replaced in [false, true] {
        let (tenant, other) = (TestTenant::start(0).await, MemoryBucket::default());
        tenant.upsert_row("a", "x").await;
        let store = &tenant.cluster.store;
        if is_replaced {
            let mut cluster = tenant.cluster.clone();
            cluster.store = other.clone();
            cluster.start_nodes([1]).await;
            cluster.drain_and_stop_node(1).await;
        }
        sleep_seconds(1).await;
        delete_objects(store, "");
        let objects = read_objects(&other, "");
        objects.iter().for_each(|(key, bytes)| store.overwrite_object(key, bytes.clone()));
        for delay_seconds in [2, 900] {
            sleep_seconds(delay_seconds).await;
            assert!(!tenant.cluster.get_node(0).node.is_ready());
            assert_eq!(tenant.get_error_code(Commit, create_commit("b")).await, "unavailable");
            assert_eq!(tenant.list_ids(json!({"min_position": 0})).await, "unavailable");
            assert_eq!(read_objects(store, ""), objects);
        }
        tenant.cluster.drain_and_stop_node(0).await;
    }
}

#[lantern_virtual_time::test]
async fn restored_database_writes_to_its_old_backup_only_after_adopting_it() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.write_backup(&backup).await.unwrap();
    tenant.lose_bucket(&backup).await;
    tenant.upsert_row("a", "x").await;
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("--adopt"));
    sleep_seconds(30).await;
    let options = BackupOptions { adopts_target: true, ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.write_backup(&backup).await.unwrap().unchanged_tenant_count, 1);
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn node_creates_no_tenant_in_a_prefix_that_has_just_been_emptied() {
    let cluster = TestTenant::start(0).await.cluster;
    delete_objects(&cluster.store, "");
    let reply = cluster.call_operation(0, "new", PutSchema).await;
    assert_eq!(reply.status, 503);
    assert_eq!(cluster.store.inspect_keys("tenants/"), Vec::<String>::new());
}

#[lantern_virtual_time::test]
async fn new_database_does_not_adopt_the_last_writes_of_a_deleted_one() {
    let tenant = TestTenant::start(0).await;
    let cluster = &tenant.cluster;
    tenant.upsert_row("a", "x").await;
    delete_objects(&cluster.store, "");
    tenant.get_error_code(Checkpoint, json!({})).await;
    cluster.kill_node(0);
    assert!(!cluster.store.inspect_keys("runs/").is_empty());
    sleep_seconds(60).await;
    let start_node = || {
        let (runtime, transport) = (&cluster.runtime, cluster.network.get_transport("node0"));
        let bucket = cluster.store.open_bucket(runtime);
        Node::start(cluster.options.clone(), runtime.clone(), bucket, transport)
    };
    let message = start_node().await.err().expect("the node has started").to_string();
    assert!(message.contains("neither cluster/id nor cluster/members"), "{message}");
    delete_objects(&cluster.store, "");
    assert!(start_node().await.is_ok());
}

#[lantern_virtual_time::test]
async fn write_version_does_not_fall_when_a_lost_member_list_is_repaired() {
    let cluster = TestTenant::start(0).await.cluster;
    let expected = cluster.get_node(0).node.get_cluster_status().await.write_version;
    for lost_prefix in ["cluster/members", "cluster/"] {
        cluster.drain_and_stop_node(0).await;
        delete_objects(&cluster.store, lost_prefix);
        cluster.store.overwrite_object("cluster/members", Some("".into()));
        cluster.start_nodes([0]).await;
        assert_eq!(cluster.get_node(0).node.get_cluster_status().await.write_version, expected);
    }
}

#[lantern_virtual_time::test]
async fn last_segment_of_a_deleted_database_counts_as_a_leftover() {
    let tenant = TestTenant::start(0).await;
    let cluster = &tenant.cluster;
    tenant.upsert_row("a", "x").await;
    delete_objects(&cluster.store, "");
    tenant.upsert_row("b", "x").await;
    cluster.kill_node(0);
    sleep_seconds(60).await;
    let bucket = cluster.store.open_bucket(&cluster.runtime);
    let error = lantern_cluster::refuse_leftover_objects(&bucket).await.unwrap_err();
    assert!(error.to_string().contains("streams/"), "{error}");
}

#[lantern_virtual_time::test]
async fn verify_reports_a_lost_or_damaged_database_id() {
    for content in [None, Some("damaged".into())] {
        let tenant = TestTenant::start(0).await;
        tenant.cluster.store.overwrite_object("cluster/id", content);
        let keys = tenant.list_damaged_keys(&tenant.cluster.store).await;
        assert_eq!(keys, ["cluster/id"], "verify does not check cluster/id");
    }
}
