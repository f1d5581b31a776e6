//! A takeover needs no listing, and a deletion does.

use std::sync::atomic::Ordering::Relaxed;

use lantern_bucket::{RequestKind, simulated::MemoryBucket};
use lantern_log::LogError;
use tokio::time::timeout;

use crate::{gate::Stage, harness::*, lost_objects::*};

#[lantern_virtual_time::test]
async fn takeover_finishes_while_listings_hang_or_fail() {
    for rejects_listings in [false, true] {
        let [old, new] = start_nodes(&MemoryBucket::default());
        let log = old.create_tenant("t").await;
        let expected = commit_records(&log, 10).await;
        new.backend.add_gate(RequestKind::List, "", Stage::BeforeEffect);
        new.backend.rejects_listings.store(rejects_listings, Relaxed);
        assert_eq!(timeout(SETTLE_TIME, new.take_over("t")).await.unwrap().1, expected);
        assert_deposed(commit_text(&log, "stale").await);
    }
}

/// The search for an index lists the packs once the newest ones are all missing.
#[lantern_virtual_time::test]
async fn long_tail_without_packs_is_recovered_while_listings_hang_or_fail() {
    for rejects_listings in [false, true] {
        let [old, new] = start_nodes(&MemoryBucket::default());
        let expected = commit_records(&old.create_tenant("t").await, 300).await;
        new.backend.add_gate(RequestKind::List, "", Stage::BeforeEffect);
        new.backend.rejects_listings.store(rejects_listings, Relaxed);
        assert_eq!(timeout(SETTLE_TIME, new.take_over("t")).await.unwrap().1, expected);
    }
}

#[lantern_virtual_time::test]
async fn takeover_without_listings_reports_a_gap_of_up_to_one_pipeline() {
    for length in 1..=64 {
        let bucket = MemoryBucket::default();
        let [mut old, new] = start_nodes(&bucket);
        old.stream = old.log.create_dedicated_stream();
        commit_records(&old.create_tenant("t").await, length + 3).await;
        bucket.overwrite_object(&old.stream.get_id().get_end_record_key(), None);
        (2..length + 2).for_each(|slot| bucket.overwrite_object(&old.get_slot_key(slot), None));
        new.backend.rejects_listings.store(true, Relaxed);
        let result = new.claim("t").await.recover().await.map(drop);
        // The replay passes a long gap with a listing.
        let is_unavailable = length >= 16 && matches!(result, Err(LogError::Bucket(_)));
        assert!(is_unavailable || matches!(result, Err(LogError::Corruption { .. })), "{length}");
    }
}

#[lantern_virtual_time::test]
async fn collector_reports_and_keeps_the_segments_that_a_takeover_has_missed() {
    let bucket = MemoryBucket::default();
    let [old, new, third] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 100).await;
    // The writers of earlier releases store no end record.
    bucket.overwrite_object(&old.stream.get_id().get_end_record_key(), None);
    (8..90).for_each(|slot| bucket.overwrite_object(&old.get_slot_key(slot), None));
    new.backend.rejects_listings.store(true, Relaxed);
    let (log, _) = new.take_over("t").await;
    write_and_trim_slots(&log, 100).await;
    let id = old.stream.get_id();
    let keys = bucket.inspect_keys(&format!("streams/{id}/"));
    assert!(matches!(new.log.collect_stream(id).await, Err(LogError::Bucket(_))));
    assert_eq!(bucket.inspect_keys(&format!("streams/{id}/")), keys);

    new.backend.rejects_listings.store(false, Relaxed);
    let count_later_segments =
        || (90..100).filter_map(|slot| bucket.inspect_object(&old.get_slot_key(slot))).count();
    for collector in [&new, &third] {
        let result = collector.log.collect_stream(id).await;
        assert!(matches!(result, Err(LogError::Corruption { .. })), "{result:?}");
        collect_stream(collector, &old).await;
        assert_eq!(count_later_segments(), 10);
    }
}
