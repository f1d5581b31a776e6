//! Barriers and the read lease.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_bucket::{
    RequestKind,
    simulated::{FaultProfile, MemoryBucket},
};
use lantern_log::{Collection, READ_LEASE};
use tokio::time::sleep;

use crate::{gate::Stage, harness::*};

#[lantern_virtual_time::test]
async fn barriers_on_a_busy_stream_cost_no_request() {
    let [node] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, 1));
    let (busy_log, log) = (node.create_tenant("busy").await, node.create_tenant("t").await);
    let mut barriers = Vec::new();
    for _ in 0..1000 {
        append_text(&busy_log, "a");
        barriers.push(log.take_barrier());
        sleep(Duration::from_millis(1)).await;
    }
    try_join_all(barriers).await.unwrap();
    let counters = node.log.get_counters();
    assert!(counters.manifest_barrier_count == 0 && counters.segment_count <= 60, "{counters:?}");
}

#[lantern_virtual_time::test]
async fn idle_stream_reads_the_manifest_for_a_few_barriers_and_shares_a_segment_among_many() {
    let [node] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    log.take_barrier().await.unwrap();
    let counters = node.log.get_counters();
    assert_eq!((counters.manifest_barrier_count, counters.segment_count), (1, 0));
    try_join_all((0..1000).map(|_| log.take_barrier())).await.unwrap();
    let counters = node.log.get_counters();
    assert_eq!((counters.manifest_barrier_count, counters.segment_count), (10, 1));
}

#[lantern_virtual_time::test]
async fn slow_manifest_read_makes_barriers_use_segments_for_5_seconds() {
    let [node] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    let gate = node.backend.add_gate(RequestKind::Get, "tenants/", Stage::AfterEffect);
    let count_proofs = async || {
        log.take_barrier().await.unwrap();
        let counters = node.log.get_counters();
        (counters.manifest_barrier_count, counters.segment_count)
    };
    assert_eq!([count_proofs().await, count_proofs().await], [(1, 1), (1, 2)]);
    gate.open();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(count_proofs().await, (2, 2));
}

#[lantern_virtual_time::test]
async fn segment_issued_before_the_read_is_no_barrier() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let log = old.create_tenant("t").await;
    let gates = [RequestKind::Put, RequestKind::Get]
        .map(|kind| old.backend.add_gate(kind, "streams/", Stage::AfterEffect));
    append_text(&log, "a");
    gates[0].wait_reached().await;
    let _new_log = new.take_over("t").await;
    append_text(&log, "keeps the stream busy");
    let barrier = log.take_barrier();
    gates.iter().for_each(|gate| gate.open());
    assert_deposed(barrier.await);
}

#[lantern_virtual_time::test]
async fn p4_deposed_owner_fails_the_barrier_although_its_next_slot_is_empty() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let log = old.create_tenant("t").await;
    old.hold_slot(0);
    assert!(is_blocked(commit_text(&log, "stale")).await);
    let (new_log, _) = new.take_over("t").await;
    commit_text(&new_log, "a").await.unwrap();
    assert_eq!(new.log.collect_stream(old.stream.get_id()).await.unwrap(), Collection::Finished);
    assert_deposed(log.take_barrier().await);
}

#[lantern_virtual_time::test]
async fn lease_lasts_while_reads_continue_and_then_expires() {
    let [node] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, 1));
    let log = node.create_tenant("t").await;
    assert!(!log.holds_read_lease());
    sleep(Duration::from_millis(300)).await;
    for _ in 0..1000 {
        assert!(log.holds_read_lease());
        sleep(Duration::from_millis(10)).await;
    }
    wait_until_settled().await;
    assert!(node.log.get_counters().segment_count <= 27);
    assert_eq!(node.stream.get_tail().segment_count, 0);
    assert!(!log.holds_read_lease());
}

#[lantern_virtual_time::test]
async fn successor_opens_only_after_the_lease_has_expired() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let log = old.create_tenant("t").await;
    commit_text(&log, "a").await.unwrap();
    old.process.pause();
    let recovered = new.claim("t").await.recover().await.unwrap();
    assert!(log.holds_read_lease() && recovered.get_lease_wait() > READ_LEASE);
    let _new_log = recovered.open(&new.stream).await.unwrap();
    assert!(!log.holds_read_lease());
}

#[lantern_virtual_time::test]
async fn segment_after_the_seal_does_not_renew_the_lease() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    old.hold_slot(0);
    assert!(is_blocked(commit_text(&log, "stale")).await);
    let _new_log = new.take_over("t").await;
    // The successors of earlier releases store no end record.
    bucket.overwrite_object(&old.stream.get_id().get_end_record_key(), None);
    for slot in [1, 2] {
        old.hold_slot(slot);
    }
    for text in ["second seal", "third seal", "after the fence"] {
        append_text(&log, text);
        sleep(Duration::from_millis(100)).await;
    }
    assert!(bucket.inspect_object(&old.get_slot_key(3)).unwrap().starts_with(b"LNSG"));
    assert!(!log.holds_read_lease());
}

#[lantern_virtual_time::test]
async fn owner_serves_nothing_while_the_outcome_of_its_release_is_unknown() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let (log, neighbour) = (old.create_tenant("t").await, old.create_tenant("u").await);
    old.backend.add_gate(RequestKind::Put, "tenants/t/", Stage::AfterEffect);
    assert!(is_blocked(log.release(log.close_admission(), Bytes::new())).await);
    commit_text(&new.take_over("t").await.0, "a").await.unwrap();
    commit_text(&neighbour, "renews the stream's lease").await.unwrap();
    assert!(neighbour.holds_read_lease() && !log.holds_read_lease());
    assert_deposed(log.take_barrier().await);
}
