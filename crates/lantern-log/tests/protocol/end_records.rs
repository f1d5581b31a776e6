//! The losses that only an end record or a binding record makes harmless.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use lantern_bucket::{Priority, RequestKind, simulated::MemoryBucket};
use lantern_log::{
    LogError, Slot,
    format::{EndRecord, decode_end_record, encode_end_record},
};
use tokio::time::{sleep, timeout};

use crate::{gate::Stage, harness::*, lost_objects::*};

/// Later objects are neither listed nor near, so only the end record reveals them.
#[lantern_virtual_time::test]
async fn long_gap_before_unlisted_segments_is_found() {
    let bucket = MemoryBucket::new(EMPTY_LISTINGS, 1);
    let [old, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 100).await;
    let lost_keys = Vec::from_iter((8..90).map(|slot| old.get_slot_key(slot)));
    new.bucket.delete_many(&lost_keys, Priority::Log).await.unwrap();
    let records = recover_records(&new, "t").await;
    assert_eq!(records, None);
}

/// The stream has no object left under its prefix, and the binding starts at slot 0.
#[lantern_virtual_time::test]
async fn writer_of_a_stream_that_has_lost_its_only_object_is_fenced() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let [busy_log, quiet_log] = [old.create_tenant("t").await, old.create_tenant("u").await];
    write_and_trim_slots(&busy_log, 5).await;
    bucket.overwrite_object(&old.stream.get_id().get_trim_key(), None);
    let is_safe = recover_records(&new, "u").await.is_none()
        || commit_text(&quiet_log, "stale").await.is_err();
    assert!(is_safe);
}

#[lantern_virtual_time::test]
async fn writer_stays_fenced_after_the_loss_of_its_seal() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    let gates = old.hold_slot(0);
    let position = append_text(&log, "stale");
    gates[0].wait_reached().await;
    assert_eq!(new.take_over("t").await.1, [""; 0]);
    bucket.overwrite_object(&old.get_slot_key(0), None);
    gates.iter().for_each(|gate| gate.open());
    assert!(log.wait_confirmed(position).await.is_err());
}

/// No listed segment leads to this stream, so only the binding record does.
#[lantern_virtual_time::test]
async fn erasure_without_a_manifest_fences_a_fully_trimmed_dedicated_stream() {
    let bucket = MemoryBucket::default();
    let [mut old, new] = start_nodes(&bucket);
    old.stream = old.log.create_dedicated_stream();
    let log = old.create_tenant("t").await;
    write_and_trim_slots(&log, 3).await;
    bucket.overwrite_object("tenants/t/manifest", Some("damaged".into()));
    let claim = new.log.claim_damaged_manifest(log.get_tenant()).await.unwrap();
    claim.erase_tenant(Default::default(), [].into(), Default::default()).await.unwrap();
    assert!(commit_text(&log, "stale").await.is_err());
}

#[lantern_virtual_time::test]
async fn long_gap_is_found_while_listings_fail() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 100).await;
    (8..90).for_each(|slot| bucket.overwrite_object(&old.get_slot_key(slot), None));
    new.backend.rejects_listings.store(true, Relaxed);
    let is_reported = new.claim("t").await.recover().await.is_err();
    assert!(is_reported);
}

/// No header counts the slow segment as confirmed.
#[lantern_virtual_time::test]
async fn loss_of_a_slow_segment_is_found_if_its_writer_crashed_at_once() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    old.hold_slot(3);
    commit_with_slow_first_segment(&old, &log).await;
    old.process.kill();
    wait_until_settled().await;
    bucket.overwrite_object(&old.get_slot_key(0), None);
    let records = recover_records(&new, "t").await;
    assert_eq!(records, None);
}

/// The second successor finds a later end, which must not let the writer confirm the first one's.
#[lantern_virtual_time::test]
async fn writer_stays_fenced_if_a_second_successor_passes_its_lost_seal() {
    let bucket = MemoryBucket::default();
    let [old, first, second] = start_nodes(&bucket);
    let [log, _neighbour] = [old.create_tenant("t").await, old.create_tenant("u").await];
    let _new_log = first.take_over("t").await;
    bucket.overwrite_object(&old.get_slot_key(0), None);
    let record_read = old.backend.add_gate(RequestKind::Get, "ends/", Stage::BeforeEffect);
    let position = append_text(&log, "stale");
    wait_until_settled().await;
    let _new_neighbour = second.take_over("u").await;
    record_read.open();
    assert_deposed(log.wait_confirmed(position).await);
}

#[lantern_virtual_time::test]
async fn takeover_starts_again_if_its_seal_is_lost_within_the_append_lease() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    commit_text(&log, "a").await.unwrap();
    let recovered = new.claim("t").await.recover().await.unwrap();
    bucket.overwrite_object(&old.get_slot_key(1), None);
    commit_text(&log, "b").await.unwrap();
    assert!(matches!(recovered.open(&new.stream).await, Err(LogError::Superseded { .. })));
    assert_eq!(new.take_over("t").await.1, ["a", "b"]);
    assert_deposed(commit_text(&log, "stale").await);
}

#[lantern_virtual_time::test]
async fn busy_writer_waits_for_no_request_on_its_end_record() {
    let [node] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    commit_text(&log, "first").await.unwrap();
    for kind in [RequestKind::Get, RequestKind::Put] {
        node.backend.add_gate(kind, "ends/", Stage::BeforeEffect);
    }
    for _ in 0..200 {
        sleep(Duration::from_millis(400)).await;
        assert!(!is_blocked(commit_texts(&log, &["next"])).await);
    }
}

#[lantern_virtual_time::test]
async fn quiet_writer_waits_for_no_stalled_read_of_its_end_record() {
    let [node] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    node.backend.add_gate(RequestKind::Get, "ends/", Stage::BeforeEffect);
    for _ in 0..50 {
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_millis(500), commit_texts(&log, &["next"])).await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn missing_or_damaged_end_record_fails_no_request_and_is_replaced() {
    for content in [None, Some(Bytes::from("damaged"))] {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let (id, log) = (old.stream.get_id(), old.create_tenant("t").await);
        let key = id.get_end_record_key();
        let read_record = || decode_end_record(id, &bucket.inspect_object(&key).unwrap());
        for min_end in [Slot(16), Slot(32)] {
            commit_records(&log, 16).await;
            assert_eq!(
                read_record(),
                Ok(EndRecord { min_end, is_sealed: false, allows_repeats: true })
            );
            bucket.overwrite_object(&key, content.clone());
        }
        assert_eq!(new.take_over("t").await.1.len(), 32);
        assert_eq!(
            read_record(),
            Ok(EndRecord { min_end: Slot(32), is_sealed: true, allows_repeats: true })
        );
    }
}

#[test]
fn end_record_of_version_1_keeps_its_bytes() {
    let id = "00000000000000010000000000000002".parse().unwrap();
    let (record, payload) = (
        EndRecord { min_end: Slot(300), is_sealed: true, allows_repeats: false },
        [1, 2, 0xac, 2, 1],
    );
    let checksum = crc_fast::crc32_iscsi(&payload).to_le_bytes();
    let object = [&b"LNER\x01\0\0\0"[..], &checksum, &payload].concat();
    assert_eq!(encode_end_record(id, record), object);
    assert_eq!(decode_end_record(id, &object), Ok(record));
}

#[lantern_virtual_time::test]
async fn open_that_loses_its_race_keeps_the_winner_in_the_binding_record() {
    let bucket = MemoryBucket::new(EMPTY_LISTINGS, 1);
    let [mut winner, loser] = start_nodes(&bucket);
    let log = loser.create_tenant("t").await;
    log.release(log.get_last_position(), Bytes::new()).await.unwrap();
    let recovered = loser.claim("t").await.recover().await.unwrap();
    winner.stream = winner.log.create_dedicated_stream();
    let (log, _) = winner.take_over("t").await;
    assert!(recovered.open(&loser.log.create_dedicated_stream()).await.is_err());
    bucket.overwrite_object("tenants/t/manifest", Some("damaged".into()));
    let claim = loser.log.claim_damaged_manifest(log.get_tenant()).await.unwrap();
    claim.erase_tenant(Default::default(), [].into(), Default::default()).await.unwrap();
    assert_deposed(commit_text(&log, "stale").await);
}

#[lantern_virtual_time::test]
async fn loss_of_the_last_segment_of_an_idle_stream_is_found() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 10).await;
    sleep(Duration::from_secs(11)).await;
    bucket.overwrite_object(&old.get_slot_key(9), None);
    assert_eq!(recover_records(&new, "t").await, None);
}
