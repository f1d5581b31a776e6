//! The losses of objects that still lose records. Each test asserts the promised behaviour.

use lantern_bucket::simulated::MemoryBucket;
use lantern_log::{Slot, format::encode_seal};

use crate::{harness::*, lost_objects::*};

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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the newest segment leaves no trace")]
async fn loss_of_a_segment_that_was_acknowledged_just_before_a_crash_is_found() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 10).await;
    bucket.overwrite_object(&old.get_slot_key(9), None);
    let records = recover_records(&new, "t").await;
    assert_eq!(records, None, "known issue: the newest segment leaves no trace");
}
