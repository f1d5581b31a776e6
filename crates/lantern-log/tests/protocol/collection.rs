//! Trimming, and its races with takeovers.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use lantern_api::Position;
use lantern_bucket::{
    RequestKind,
    simulated::{FaultProfile, MemoryBucket},
};
use lantern_log::{Collection, ManifestState, TenantLog};
use tokio::time::sleep;

use crate::{gate::Stage, harness::*};

#[lantern_virtual_time::test]
async fn own_stream_is_trimmed_up_to_the_oldest_uncovered_batch() {
    let bucket = MemoryBucket::default();
    let [node, successor] = start_nodes(&bucket);
    let (log, _idle_log) = (node.create_tenant("t").await, node.create_tenant("idle").await);
    commit_texts(&log, &["a", "bb", "ccc"]).await;
    log.publish_checkpoint(Position(2), Bytes::new()).await.unwrap();
    wait_until_settled().await;
    let trim_key = node.stream.get_id().get_trim_key();
    assert_eq!(bucket.inspect_keys("streams/"), [node.get_slot_key(2), trim_key]);
    let tail = node.stream.get_tail();
    assert_eq!((tail.bytes, tail.segment_count, tail.tenants.len()), (3, 1, 1));
    assert_eq!(successor.take_over("t").await.1, ["ccc"]);
    assert_eq!(successor.take_over("idle").await.1, [""; 0]);
}

#[lantern_virtual_time::test]
async fn collected_stream_keeps_the_seal_that_fences_a_paused_writer() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let (id, old_log) = (old.stream.get_id(), old.create_tenant("t").await);
    commit_text(&old_log, "a").await.unwrap();
    let gates = old.hold_slot(1);
    for text in ["stale", "after the end"] {
        assert!(is_blocked(commit_text(&old_log, text)).await);
    }
    assert_eq!(
        new.log.seal_stream(id, lantern_log::Slot(0)).await.unwrap(),
        [(parse_name("t"), 5)]
    );
    let (log, _) = new.take_over("t").await;
    assert_eq!(
        new.log.collect_stream(id).await.unwrap(),
        Collection::Pinned(vec![parse_name("t")])
    );
    checkpoint_all(&log).await;
    assert_eq!(new.log.collect_stream(id).await.unwrap(), Collection::Finished);
    gates.iter().for_each(|gate| gate.open());
    assert_deposed(old_log.wait_confirmed(Position(2)).await);
    // The fence has no seal in slot 2, whose deleted segment did not repeat the section of slot 1.
    let expected_keys = [old.get_slot_key(1), old.get_slot_key(3), id.get_trim_key()];
    assert_eq!(bucket.inspect_keys(&id.get_prefix()), expected_keys);
}

#[lantern_virtual_time::test]
async fn copies_that_land_in_collected_slots_of_a_live_stream_are_swept() {
    let bucket = MemoryBucket::new(FaultProfile::HOSTILE, 1);
    let [node] = start_nodes(&bucket);
    let log = node.create_tenant("t").await;
    for _ in 0..100 {
        commit_texts(&log, &["a"; 10]).await;
        checkpoint_all(&log).await;
    }
    sleep(Duration::from_secs(600)).await;
    assert_eq!(bucket.inspect_keys("streams/"), [node.stream.get_id().get_trim_key()]);
    let request_counts = node.bucket.get_metrics().requests;
    sleep(Duration::from_secs(3600)).await;
    assert_eq!(node.bucket.get_metrics().requests, request_counts);
}

/// Creates the tenant "idle", whose binding starts at slot 0, and covers slots 0 to 3.
async fn cover_four_slots(node: &TestNode) -> [TenantLog; 2] {
    let logs = [node.create_tenant("idle").await, node.create_tenant("busy").await];
    commit_texts(&logs[1], &["a", "b", "c", "d"]).await;
    checkpoint_all(&logs[1]).await;
    logs
}

#[lantern_virtual_time::test]
async fn seal_in_a_collected_slot_is_detected_and_repeated() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let trim_write = old.backend.add_gate(RequestKind::Put, "/trim", Stage::BeforeEffect);
    let [log, _busy_log] = cover_four_slots(&old).await;
    commit_text(&log, "needed").await.unwrap();
    let trim_read = new.backend.add_gate(RequestKind::Get, "/trim", Stage::AfterEffect);
    let claim = new.claim("idle").await;
    trim_read.wait_reached().await;
    trim_write.open();
    wait_until_settled().await;
    trim_read.open();
    assert_eq!(claim.recover().await.unwrap().records, [(Position(1), Bytes::from("needed"))]);
    assert_deposed(commit_text(&log, "stale").await);
}

#[lantern_virtual_time::test]
async fn trim_alone_reveals_a_seal_in_a_collected_slot() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let trim_write = old.backend.add_gate(RequestKind::Put, "/trim", Stage::BeforeEffect);
    let [log, _busy_log] = cover_four_slots(&old).await;
    let trim_read = new.backend.add_gate(RequestKind::Get, "/trim", Stage::AfterEffect);
    let claim = new.claim("idle").await;
    trim_read.wait_reached().await;
    trim_write.open();
    wait_until_settled().await;
    trim_read.open();
    assert!(claim.recover().await.unwrap().records.is_empty());
    assert_deposed(commit_text(&log, "stale").await);
}

#[lantern_virtual_time::test]
async fn nothing_is_deleted_before_the_trim_is_published() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let trim_write = old.backend.add_gate(RequestKind::Put, "/trim", Stage::BeforeEffect);
    let [log, _busy_log] = cover_four_slots(&old).await;
    trim_write.wait_reached().await;
    let _new_log = new.take_over("idle").await;
    assert_deposed(commit_text(&log, "stale").await);
}

#[lantern_virtual_time::test]
async fn batches_of_a_recreated_tenant_pin_the_stream() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    old.create_tenant("t").await.delete().await.unwrap();
    commit_text(&old.create_tenant("t").await, "a").await.unwrap();
    let collection = new.log.collect_stream(old.stream.get_id()).await.unwrap();
    assert_eq!(collection, Collection::Pinned(vec![parse_name("t")]));
    assert_eq!(new.take_over("t").await.1, ["a"]);
}

#[lantern_virtual_time::test]
async fn dedicated_streams_are_collected_after_a_takeover_and_after_a_release() {
    let bucket = MemoryBucket::default();
    let [mut old, mut new] = start_nodes(&bucket);
    old.stream = old.log.create_dedicated_stream();
    new.stream = new.log.create_dedicated_stream();
    commit_texts(&old.create_tenant("t").await, &["a", "b"]).await;
    let (log, _) = new.take_over("t").await;
    commit_text(&log, "c").await.unwrap();
    log.release(Position(3), Bytes::new()).await.unwrap();
    wait_until_settled().await;
    assert!(new.stream.is_stopped());
    let mut keys = bucket.inspect_keys("streams/");
    keys.retain(|key| !key.ends_with("/trim"));
    assert_eq!(keys, [old.get_slot_key(2)]);
}

#[lantern_virtual_time::test]
async fn sweep_deletes_the_unlogged_blob_and_keeps_the_referenced_ones() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let (old_log, large_text) = (old.create_tenant("t").await, "x".repeat(1 << 20));
    commit_text(&old_log, &large_text).await.unwrap();
    old.hold_slot(1);
    assert!(is_blocked(commit_text(&old_log, &large_text)).await);
    let (log, _) = new.take_over("t").await;
    commit_text(&log, &large_text).await.unwrap();
    sleep(Duration::from_secs(200)).await;
    assert_eq!(bucket.inspect_keys("blobs/"), ["blobs/t/1-1", "blobs/t/2-2"]);
    log.delete().await.unwrap();
    wait_until_settled().await;
    assert_eq!(bucket.inspect_keys("blobs/"), [""; 0]);
}

#[lantern_virtual_time::test]
async fn replaced_writer_deletes_the_blob_that_it_stores_after_the_sweep_of_its_successor() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let old_log = old.create_tenant("t").await;
    let _new_log = new.take_over("t").await;
    sleep(Duration::from_secs(200)).await;
    assert_deposed(commit_text(&old_log, &"x".repeat(1 << 20)).await);
    assert_eq!(bucket.inspect_keys("blobs/"), ["blobs/t/1-1"]);
    drop(old_log);
    sleep(Duration::from_secs(200)).await;
    assert_eq!(bucket.inspect_keys("blobs/"), [""; 0]);
}

/// A tombstone lands although its write fails, so no manifest names the tenant's dedicated stream.
#[lantern_virtual_time::test]
async fn stream_is_collected_after_a_delete_with_an_unknown_outcome() {
    let bucket = MemoryBucket::default();
    let [mut node] = start_nodes(&bucket);
    node.stream = node.log.create_dedicated_stream();
    let log = node.create_tenant("t").await;
    commit_text(&log, "a").await.unwrap();
    sleep(Duration::from_secs(600)).await;
    node.backend.fails_applied_writes.store(true, Relaxed);
    assert!(log.delete().await.is_err());
    node.backend.fails_applied_writes.store(false, Relaxed);
    assert_eq!(node.read_manifest("t").await.state, ManifestState::Deleted);
    sleep(Duration::from_secs(600)).await;
    let trim_key = node.stream.get_id().get_trim_key();
    assert_eq!(bucket.inspect_keys("streams/"), [node.get_slot_key(1), trim_key]);
}

/// The PUT of the barrier's empty segment is answered, but its confirmation waits for the end record.
#[lantern_virtual_time::test]
async fn dedicated_stream_that_stops_with_an_unconfirmed_segment_is_collected() {
    for is_deleted in [false, true] {
        let bucket = MemoryBucket::default();
        let [mut node] = start_nodes(&bucket);
        node.stream = node.log.create_dedicated_stream();
        let log = node.create_tenant("t").await;
        commit_text(&log, "a").await.unwrap();
        sleep(Duration::from_secs(600)).await;
        let gates = ["ends/", "/manifest"]
            .map(|key| node.backend.add_gate(RequestKind::Get, key, Stage::BeforeEffect));
        let record_write = node.backend.add_gate(RequestKind::Put, "ends/", Stage::BeforeEffect);
        assert!(is_blocked(log.take_barrier()).await);
        assert!(bucket.inspect_object(&node.get_slot_key(1)).is_some());
        gates[1].open();
        match is_deleted {
            true => log.delete().await.unwrap(),
            false => log.release(Position(1), Bytes::new()).await.unwrap(),
        }
        gates[0].open();
        record_write.open();
        sleep(Duration::from_secs(600)).await;
        let trim_key = node.stream.get_id().get_trim_key();
        assert_eq!(bucket.inspect_keys("streams/"), [node.get_slot_key(2), trim_key]);
    }
}

#[lantern_virtual_time::test]
async fn running_writer_replaces_its_damaged_trim() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    bucket.overwrite_object(&old.stream.get_id().get_trim_key(), Some("damaged".into()));
    let [log, _busy_log] = cover_four_slots(&old).await;
    commit_text(&log, "needed").await.unwrap();
    wait_until_settled().await;
    assert_eq!(bucket.inspect_object(&old.get_slot_key(3)), None);
    assert_eq!(new.take_over("idle").await.1, ["needed"]);
}

/// A collector has raised the trim further, so the writer's value would expose collected slots.
#[lantern_virtual_time::test]
async fn sealed_writer_does_not_replace_a_damaged_trim() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let trim_write = old.backend.add_gate(RequestKind::Put, "/trim", Stage::BeforeEffect);
    let [_idle_log, log] = cover_four_slots(&old).await;
    trim_write.wait_reached().await;
    commit_text(&log, "e").await.unwrap();
    checkpoint_all(&new.take_over("busy").await.0).await;
    assert_eq!(new.log.collect_stream(old.stream.get_id()).await.unwrap(), Collection::Finished);
    let trim_key = old.stream.get_id().get_trim_key();
    bucket.overwrite_object(&trim_key, Some("damaged".into()));
    trim_write.open();
    wait_until_settled().await;
    assert_eq!(bucket.inspect_object(&trim_key).unwrap(), "damaged");
}
