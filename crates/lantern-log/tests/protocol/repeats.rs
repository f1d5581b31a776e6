//! Segments that repeat earlier sections, and the fence of three slots that stops their writer.

use std::time::Duration;

use bytes::Bytes;
use lantern_bucket::{FaultProfile, RequestKind, simulated::MemoryBucket};
use lantern_log::{LogError, LogOptions, TenantLog};
use tokio::time::{sleep, timeout};

use crate::{gate::Stage, harness::*, lost_objects::*};

/// Creates the tenant `t`, whose stream has an end record and no uncovered record. Also returns
/// the next slot.
async fn create_repeating_tenant(node: &TestNode) -> (TenantLog, u64) {
    let log = node.create_tenant("t").await;
    write_and_trim_slots(&log, 16).await;
    (log, node.log.get_counters().segment_count)
}

/// Appends three records, each to a section of its own, and returns whether the first is acknowledged.
async fn is_any_commit_acknowledged(log: &TenantLog) -> bool {
    let position = append_text(log, "stale");
    for _ in 0..2 {
        sleep(Duration::from_millis(50)).await;
        let _position_or_deposed = log.append("stale".into());
    }
    matches!(timeout(SETTLE_TIME, log.wait_confirmed(position)).await, Ok(Ok(())))
}

#[lantern_virtual_time::test]
async fn section_is_confirmed_and_replayed_from_either_of_the_next_two_segments() {
    for held_count in 1..=3 {
        let [old, new] = start_nodes(&MemoryBucket::default());
        let (log, slot) = create_repeating_tenant(&old).await;
        (slot..slot + held_count).for_each(|slot| drop(old.hold_slot(slot)));
        assert_eq!(is_any_commit_acknowledged(&log).await, held_count < 3);
        let expected_count = if held_count < 3 { 3 } else { 0 };
        assert_eq!(new.take_over("t").await.1.len(), expected_count);
    }
}

#[lantern_virtual_time::test]
async fn lone_commit_is_hedged_by_one_segment() {
    let [node] = start_nodes(&MemoryBucket::default());
    let (log, slot) = create_repeating_tenant(&node).await;
    node.hold_slot(slot);
    timeout(Duration::from_millis(5), commit_texts(&log, &["a"])).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let counters = node.log.get_counters();
    assert_eq!((counters.segment_count, counters.hedge_count), (slot + 2, 0));
}

#[lantern_virtual_time::test]
async fn segment_that_beats_a_later_seal_of_the_fence_counts() {
    for offset in [1, 2] {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let (log, slot) = create_repeating_tenant(&old).await;
        (slot..slot + offset).for_each(|slot| drop(old.hold_slot(slot)));
        let key = old.get_slot_key(slot + offset);
        let seal = new.backend.add_gate(RequestKind::Put, &key, Stage::BeforeEffect);
        let claim = new.claim("t").await;
        let arrival = tokio::time::timeout(Duration::from_secs(60), seal.wait_reached()).await;
        assert!(arrival.is_ok(), "the fence has no seal at offset {offset}");
        sleep(Duration::from_millis(1)).await;
        assert!(bucket.inspect_object(&old.get_slot_key(slot)).is_some());
        append_text(&log, "a");
        sleep(Duration::from_millis(1)).await;
        let position = append_text(&log, "b");
        sleep(Duration::from_millis(5)).await;
        let acknowledged_count = 2 - (position.0 - log.get_confirmed_position().0) as usize;
        seal.open();
        let recovered = claim.recover().await.unwrap();
        assert!(acknowledged_count > 0 && recovered.records.len() >= acknowledged_count);
        recovered.open(&new.stream).await.unwrap();
    }
}

/// The end record is removed, since it would stop the writer too.
#[lantern_virtual_time::test]
async fn fence_stops_a_writer_that_finds_none_of_its_seals_also_after_a_collection() {
    for (held_count, is_collected) in [(1, false), (2, false), (1, true), (2, true)] {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let (log, slot) = create_repeating_tenant(&old).await;
        let _new_log = new.take_over("t").await;
        if is_collected {
            collect_stream(&new, &old).await;
        }
        bucket.overwrite_object(&old.stream.get_id().get_end_record_key(), None);
        (slot..slot + held_count).for_each(|slot| drop(old.hold_slot(slot)));
        assert!(!is_any_commit_acknowledged(&log).await, "{held_count} {is_collected}");
    }
}

#[lantern_virtual_time::test]
async fn repeated_section_needs_the_append_lease_of_its_own_slot() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let (log, slot) = create_repeating_tenant(&old).await;
    let _new_log = new.take_over("t").await;
    bucket.overwrite_object(&old.get_slot_key(slot + 1), None);
    old.hold_slot(slot);
    old.backend.add_gate(RequestKind::Get, "ends/", Stage::BeforeEffect);
    assert!(!is_any_commit_acknowledged(&log).await);
}

#[lantern_virtual_time::test]
async fn takeover_starts_again_if_its_second_seal_is_lost_within_the_append_lease() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let (log, _) = create_repeating_tenant(&old).await;
    commit_text(&log, "a").await.unwrap();
    let slot = old.log.get_counters().segment_count;
    let recovered = new.claim("t").await.recover().await.unwrap();
    bucket.overwrite_object(&old.get_slot_key(slot + 1), None);
    old.hold_slot(slot);
    commit_text(&log, "b").await.unwrap();
    assert!(matches!(recovered.open(&new.stream).await, Err(LogError::Superseded { .. })));
    assert_eq!(new.take_over("t").await.1, ["a", "b"]);
}

/// Release 0.3.0 reads only version 1 of each object, and ends a stream with one seal.
#[lantern_virtual_time::test]
async fn no_section_is_repeated_while_an_old_release_could_seal_the_stream() {
    for (is_record_held, repeats) in [(true, false), (false, true)] {
        let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1);
        let [node] = start_nodes(&bucket);
        if is_record_held {
            node.backend.add_gate(RequestKind::Put, "ends/", Stage::BeforeEffect);
        }
        let log = node.create_tenant("t").await;
        for _ in 0..300 {
            append_text(&log, "a");
            sleep(Duration::from_millis(10)).await;
        }
        for prefix in ["ends/", "streams/"] {
            let mut keys = bucket.inspect_keys(prefix).into_iter();
            assert_eq!(keys.any(|key| bucket.inspect_object(&key).unwrap()[4] == 2), repeats);
        }
    }
}

#[lantern_virtual_time::test]
async fn damaged_or_lost_copy_of_a_section_affects_no_tenant() {
    let bucket = MemoryBucket::default();
    let [old] = start_nodes(&bucket);
    let (log, slot) = create_repeating_tenant(&old).await;
    old.backend.add_gate(RequestKind::Put, &old.get_slot_key(slot), Stage::AfterEffect);
    commit_texts(&log, &["a"]).await;
    old.process.kill();
    for key in [slot, slot + 1].map(|slot| old.get_slot_key(slot)) {
        let mut object = bucket.inspect_object(&key).unwrap().to_vec();
        *object.last_mut().unwrap() ^= 1;
        for content in [None, Some(Bytes::from(object))] {
            let bucket = copy_bucket(&bucket);
            bucket.overwrite_object(&key, content);
            let new = TestNode::start(&bucket, 2, LogOptions::default());
            assert_eq!(new.take_over("t").await.1, ["a"]);
        }
    }
}

#[lantern_virtual_time::test]
async fn takeover_downloads_little_more_than_one_copy_of_each_section() {
    let (bucket, record_count, record_bytes) =
        (MemoryBucket::new(FaultProfile::STANDARD, 1), 2000, 10_000);
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    for _ in 0..record_count {
        log.append(vec![0; record_bytes].into()).unwrap();
        sleep(Duration::from_millis(5)).await;
    }
    log.wait_confirmed(log.get_last_position()).await.unwrap();
    assert_eq!(new.take_over("t").await.1.len(), record_count);
    let statistics = bucket.get_statistics();
    let [upload_ratio, download_ratio] = [statistics.bytes_in, statistics.bytes_out]
        .map(|bytes| bytes as f64 / (record_count * record_bytes) as f64);
    assert!(upload_ratio > 2.2 && download_ratio < 1.5, "{upload_ratio} {download_ratio}");
}
