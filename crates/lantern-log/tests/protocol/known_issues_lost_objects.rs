//! The losses of objects that still lose records. Each test asserts the promised behaviour.

use std::sync::atomic::Ordering::Relaxed;

use lantern_bucket::{Priority, simulated::MemoryBucket};
use lantern_log::{Slot, format::encode_seal};

use crate::{harness::*, lost_objects::*};

/// Later objects are neither listed nor near, so the stream cannot be told from one that has ended.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a long gap before unlisted segments ends the stream")]
async fn long_gap_before_unlisted_segments_is_found() {
    let bucket = MemoryBucket::new(EMPTY_LISTINGS, 1);
    let [old, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 100).await;
    let lost_keys = Vec::from_iter((8..90).map(|slot| old.get_slot_key(slot)));
    new.bucket.delete_many(&lost_keys, Priority::Log).await.unwrap();
    let records = recover_records(&new, "t").await;
    assert_eq!(records, None, "known issue: a long gap before unlisted segments ends the stream");
}

/// The stream has no object left and the binding starts at slot 0, so it looks unused.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a stream that has lost its only object is not fenced")]
async fn writer_of_a_stream_that_has_lost_its_only_object_is_fenced() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let [busy_log, quiet_log] = [old.create_tenant("t").await, old.create_tenant("u").await];
    write_and_trim_slots(&busy_log, 5).await;
    bucket.overwrite_object(&old.stream.get_id().get_trim_key(), None);
    let is_safe = recover_records(&new, "u").await.is_none()
        || commit_text(&quiet_log, "stale").await.is_err();
    assert!(is_safe, "known issue: a stream that has lost its only object is not fenced");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a writer whose seal is lost acknowledges a lost record")]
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
    assert!(
        log.wait_confirmed(position).await.is_err(),
        "known issue: a writer whose seal is lost acknowledges a lost record"
    );
}

/// Only the membership lease stops this writer in a node, and that depends on its clocks.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an erasure seals no dedicated stream without segments")]
async fn erasure_without_a_manifest_fences_a_fully_trimmed_dedicated_stream() {
    let bucket = MemoryBucket::default();
    let [mut old, new] = start_nodes(&bucket);
    old.stream = old.log.create_dedicated_stream();
    let log = old.create_tenant("t").await;
    write_and_trim_slots(&log, 3).await;
    bucket.overwrite_object("tenants/t/manifest", Some("damaged".into()));
    let claim = new.log.claim_damaged_manifest(log.get_tenant()).await.unwrap();
    claim.erase_tenant(Default::default(), [].into(), Default::default()).await.unwrap();
    assert!(
        commit_text(&log, "stale").await.is_err(),
        "known issue: an erasure seals no dedicated stream without segments"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a long gap ends the stream while listings fail")]
async fn long_gap_is_found_while_listings_fail() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 100).await;
    (8..90).for_each(|slot| bucket.overwrite_object(&old.get_slot_key(slot), None));
    new.backend.rejects_listings.store(true, Relaxed);
    let is_reported = new.claim("t").await.recover().await.is_err();
    assert!(is_reported, "known issue: a long gap ends the stream while listings fail");
}

/// The bucket then equals one in which the slow segment has never landed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a lost segment that no header confirms ends the stream")]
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
    assert_eq!(
        records, None,
        "known issue: a lost segment that no header confirms ends the stream"
    );
}

/// Such a seal may also be a surplus one, which landed before the seal in the slot below it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a seal of an earlier release reveals no loss")]
async fn seal_of_an_earlier_release_reveals_the_loss_of_the_last_segment() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 10).await;
    let seal = encode_seal(old.stream.get_id(), Slot(10), Slot(0));
    bucket.overwrite_object(&old.get_slot_key(10), Some(seal));
    bucket.overwrite_object(&old.get_slot_key(9), None);
    let records = recover_records(&new, "t").await;
    assert_eq!(records, None, "known issue: a seal of an earlier release reveals no loss");
}
