//! The losses of objects that Lantern does not detect, because every response that it gets could come from
//! an intact bucket. Each test asserts the outcome that `docs/guarantees.md` states.

use lantern_api::Position;
use lantern_bucket::simulated::MemoryBucket;
use lantern_log::{Slot, format::encode_seal};

use crate::{harness::*, lost_objects::*};

/// The intact bucket belongs to a writer that crashed before its last PUT had landed.
#[lantern_virtual_time::test]
async fn loss_of_the_newest_segment_without_a_report_leaves_the_earlier_records() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let records = commit_records(&old.create_tenant("t").await, 10).await;
    old.process.kill();
    bucket.overwrite_object(&old.get_slot_key(9), None);
    assert_eq!(recover_records(&new, "t").await.unwrap(), records[..9]);
}

/// In the intact bucket, that seal is a surplus one, which landed before the seal in slot 9.
#[lantern_virtual_time::test]
async fn loss_of_the_segment_before_a_seal_of_release_0_2_leaves_the_earlier_records() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let records = commit_records(&old.create_tenant("t").await, 10).await;
    let seal = encode_seal(old.stream.get_id(), Slot(10), Slot(0));
    bucket.overwrite_object(&old.get_slot_key(10), Some(seal));
    bucket.overwrite_object(&old.get_slot_key(9), None);
    assert_eq!(recover_records(&new, "t").await.unwrap(), records[..9]);
}

/// The writer gets the same responses as one that was never replaced.
#[lantern_virtual_time::test]
async fn writer_without_either_fence_acknowledges_records_that_its_successors_never_show() {
    for stops_clocks in [false, true] {
        let bucket = MemoryBucket::default();
        let [old, new, third] = start_nodes(&bucket);
        let log = old.create_tenant("t").await;
        commit_text(&log, "a").await.unwrap();
        let pause_unix_time = old.process.get_runtime().get_unix_time();
        if stops_clocks {
            old.process.pause_with_stopped_clock()
        } else {
            old.process.pause()
        }
        let (new_log, _) = new.take_over("t").await;
        commit_text(&new_log, "b").await.unwrap();
        bucket.overwrite_object(&old.get_slot_key(1), None);
        if stops_clocks {
            old.process.set_unix_time(pause_unix_time);
        } else {
            bucket.overwrite_object(&old.stream.get_id().get_end_record_key(), None);
        }
        old.process.resume();
        assert_eq!(commit_text(&log, "lost").await.unwrap(), Position(2));
        assert_deposed(log.publish_checkpoint(Position(2), Default::default()).await);
        assert_eq!(third.take_over("t").await.1, ["a", "b"]);
    }
}

/// Unlike above, the wall clock shows the pause.
#[lantern_virtual_time::test]
async fn writer_whose_monotonic_clock_stopped_acknowledges_nothing_after_the_loss_of_its_seal() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    commit_text(&log, "a").await.unwrap();
    old.process.pause_with_stopped_clock();
    new.take_over("t").await;
    bucket.overwrite_object(&old.get_slot_key(1), None);
    old.process.resume();
    assert_deposed(commit_text(&log, "lost").await);
}

#[lantern_virtual_time::test]
async fn new_tenant_without_its_manifest_and_version_record_is_absent_until_its_stream_is_collected()
 {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    commit_text(&old.create_tenant("t").await, "a").await.unwrap();
    old.process.kill();
    bucket.overwrite_object("tenants/t/manifest", None);
    bucket.overwrite_object("versions/t/manifest", None);
    assert!(new.log.read_manifest(&parse_name("t")).await.unwrap().is_none());
    collect_stream(&new, &old).await;
    let result = new.log.read_manifest(&parse_name("t")).await;
    assert!(matches!(result, Err(lantern_log::LogError::Corruption { .. })));
}
