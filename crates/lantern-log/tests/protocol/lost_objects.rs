//! A lost segment or trim neither ends a stream nor gets an intact object deleted.

use std::{ops::Range, time::Duration};

use lantern_bucket::{FaultProfile, Priority, simulated::MemoryBucket};
use lantern_log::{LogError, LogOptions, TenantLog};
use tokio::time::sleep;

use crate::harness::*;

/// Every delayed sweep has run after this time.
const COLLECTION_TIME: Duration = Duration::from_secs(400);

/// No listing shows any object before the test has ended.
pub const EMPTY_LISTINGS: FaultProfile = FaultProfile { listing_lag_ms: 8e7, ..FaultProfile::NONE };

/// Commits `count` records, each in a segment of its own, and returns them.
pub async fn commit_records(log: &TenantLog, count: u64) -> Vec<String> {
    let texts = Vec::from_iter((0..count).map(|index| format!("record {index}")));
    commit_texts(log, &Vec::from_iter(texts.iter().map(String::as_str))).await;
    wait_until_settled().await;
    texts
}

/// Commits three records to a new stream, whose first segment is stored after the others.
pub async fn commit_with_slow_first_segment(node: &TestNode, log: &TenantLog) {
    let gates = node.hold_slot(0);
    for text in ["a", "b", "c"] {
        assert!(is_blocked(commit_text(log, text)).await);
    }
    gates.iter().for_each(|gate| gate.open());
    log.wait_confirmed(log.get_last_position()).await.unwrap();
}

pub async fn write_and_trim_slots(log: &TenantLog, slot_count: u64) {
    commit_records(log, slot_count).await;
    checkpoint_all(log).await;
    wait_until_settled().await;
}

pub async fn collect_stream(collector: &TestNode, writer: &TestNode) {
    for _ in 0..2 {
        drop(collector.log.collect_stream(writer.stream.get_id()).await);
        sleep(COLLECTION_TIME).await;
    }
}

/// Returns the records that a takeover finds, or `None` if it reports corruption.
pub async fn recover_records(node: &TestNode, tenant: &str) -> Option<Vec<String>> {
    match node.claim(tenant).await.recover().await {
        Err(LogError::Corruption { .. }) => None,
        result => {
            let records = result.unwrap().records.into_iter();
            Some(records.map(|(_, record)| String::from_utf8_lossy(&record).into()).collect())
        }
    }
}

/// Deletes `lost_slots` of a stream of `slot_count` segments, and puts them back after a collection
/// and a takeover. A seal may take a lost slot only if listings lag.
async fn check_lost_slots(
    profile: FaultProfile,
    is_dedicated: bool,
    slot_count: u64,
    lost_slots: Range<u64>,
) {
    // The writers of earlier releases store no end record.
    for has_end_record in [false, true] {
        let bucket = MemoryBucket::new(profile, 1);
        let [mut old, new] = start_nodes(&bucket);
        match is_dedicated {
            true => old.stream = old.log.create_dedicated_stream(),
            false => start_packing(&old.stream, 1),
        }
        let log = old.create_tenant("t").await;
        let expected = commit_records(&log, slot_count).await;
        old.process.kill();
        if !has_end_record {
            bucket.overwrite_object(&old.stream.get_id().get_end_record_key(), None);
        }
        let (original, context) = (copy_bucket(&bucket), format!("{is_dedicated} {lost_slots:?}"));
        let lost_keys = Vec::from_iter(lost_slots.clone().map(|slot| old.get_slot_key(slot)));
        new.bucket.delete_many(&lost_keys, Priority::Log).await.unwrap();

        collect_stream(&new, &old).await;
        let records = recover_records(&new, "t").await;
        assert!(
            records.as_ref().is_none_or(|records| *records == expected),
            "{context}: {records:?}"
        );
        for key in original.inspect_keys("streams/") {
            if !lost_keys.contains(&key) {
                assert_eq!(bucket.inspect_object(&key), original.inspect_object(&key), "{context}");
            } else if profile.listing_lag_ms == 0.0 {
                assert_eq!(bucket.inspect_object(&key), None, "{context}");
            }
        }
        lost_keys.iter().for_each(|key| bucket.overwrite_object(key, original.inspect_object(key)));
        sleep(Duration::from_secs(11)).await;
        assert_eq!(recover_records(&new, "t").await, Some(expected), "{context}");
        new.process.kill();
    }
}

#[lantern_virtual_time::test]
async fn no_run_of_lost_segments_ends_a_stream() {
    for is_dedicated in [false, true] {
        for (start, end) in (1..28).flat_map(|end| (0..end).map(move |start| (start, end))) {
            check_lost_slots(FaultProfile::NONE, is_dedicated, 28, start..end).await;
        }
        check_lost_slots(FaultProfile::NONE, is_dedicated, 300, 8..299).await;
    }
}

#[lantern_virtual_time::test]
async fn probes_find_lost_segments_without_a_listing() {
    for length in 1..=64 {
        check_lost_slots(EMPTY_LISTINGS, false, length + 33, 32..length + 32).await;
    }
    check_lost_slots(EMPTY_LISTINGS, true, 16, 8..10).await;
}

#[lantern_virtual_time::test]
async fn lost_trim_loses_no_record() {
    for trimmed_slot_count in [40, 6000] {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let [busy_log, quiet_log] = [old.create_tenant("t").await, old.create_tenant("u").await];
        write_and_trim_slots(&busy_log, trimmed_slot_count).await;
        let expected = [commit_records(&busy_log, 20).await, commit_records(&quiet_log, 1).await];
        old.process.kill();
        bucket.overwrite_object(&old.stream.get_id().get_trim_key(), None);
        collect_stream(&new, &old).await;
        let records = [recover_records(&new, "t").await, recover_records(&new, "u").await];
        assert_eq!(records, expected.map(Some));
        // Three readers have passed the collected slots, each with one read-ahead of 2,048.
        assert!(new.bucket.get_metrics().requests.get < 7000);
    }
}

/// A seal in the binding's first slot would not fence the writer, which is further ahead.
#[lantern_virtual_time::test]
async fn lost_trim_of_a_stream_without_segments_is_reported() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let logs = [old.create_tenant("t").await, old.create_tenant("u").await];
    for log in &logs {
        write_and_trim_slots(log, 5).await;
    }
    let key = old.stream.get_id().get_trim_key();
    let trim = bucket.inspect_object(&key);
    bucket.overwrite_object(&key, None);
    assert_eq!(recover_records(&new, "t").await, None);
    bucket.overwrite_object(&key, trim);
    let _new_log = new.take_over("t").await;
    assert_deposed(commit_text(&logs[0], "stale").await);
}

#[lantern_virtual_time::test]
async fn binding_overrides_an_earlier_end_that_the_collector_has_found() {
    let bucket = MemoryBucket::new(EMPTY_LISTINGS, 1);
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    write_and_trim_slots(&log, 100).await;
    let expected = commit_records(&log, 3).await;
    let keys = [old.stream.get_id().get_trim_key(), old.stream.get_id().get_end_record_key()];
    new.bucket.delete_many(&keys, Priority::Log).await.unwrap();
    new.log.collect_stream(old.stream.get_id()).await.unwrap();
    assert_eq!(recover_records(&new, "t").await, Some(expected));
}

#[lantern_virtual_time::test]
async fn sweep_keeps_the_segments_that_are_listed_only_after_the_seal() {
    let profile = FaultProfile { listing_lag_ms: 60_000.0, ..FaultProfile::NONE };
    let [old, new] = start_nodes(&MemoryBucket::new(profile, 1));
    let [busy_log, quiet_log] = [old.create_tenant("t").await, old.create_tenant("u").await];
    write_and_trim_slots(&busy_log, 100).await;
    let expected = commit_records(&quiet_log, 3).await;
    let keys = [old.stream.get_id().get_trim_key(), old.stream.get_id().get_end_record_key()];
    new.bucket.delete_many(&keys, Priority::Log).await.unwrap();
    collect_stream(&new, &old).await;
    assert_eq!(recover_records(&new, "u").await, Some(expected));
}

#[lantern_virtual_time::test]
async fn segments_that_only_a_closed_extent_confirms_are_kept() {
    let bucket = MemoryBucket::default();
    let [old, second, third] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    old.hold_slot(3);
    commit_with_slow_first_segment(&old, &log).await;
    let _second_log = second.take_over("t").await;
    let segment = bucket.inspect_object(&old.get_slot_key(0));
    for slot in [0, 3] {
        bucket.overwrite_object(&old.get_slot_key(slot), None);
    }
    collect_stream(&third, &old).await;
    bucket.overwrite_object(&old.get_slot_key(0), segment);
    assert_eq!(recover_records(&third, "t").await.unwrap_or_default(), ["a", "b", "c"]);
}

#[lantern_virtual_time::test]
async fn seal_reveals_the_loss_of_the_last_segments() {
    let bucket = MemoryBucket::default();
    let [old, second, third] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 6).await;
    collect_stream(&second, &old).await;
    (3..6).for_each(|slot| bucket.overwrite_object(&old.get_slot_key(slot), None));
    assert_eq!(recover_records(&third, "t").await, None);
}

#[lantern_virtual_time::test]
async fn last_segments_count_again_if_they_replace_the_seal_before_a_takeover() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let expected = commit_records(&old.create_tenant("t").await, 6).await;
    let (original, keys) = (copy_bucket(&bucket), [4, 5].map(|slot| old.get_slot_key(slot)));
    keys.iter().for_each(|key| bucket.overwrite_object(key, None));
    collect_stream(&new, &old).await;
    keys.iter().for_each(|key| bucket.overwrite_object(key, original.inspect_object(key)));
    assert_eq!(recover_records(&new, "t").await, Some(expected));
}

#[lantern_virtual_time::test]
async fn damaged_stream_is_kept_for_a_tenant_whose_manifest_is_not_listed() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let _other_log = new.create_tenant("other").await;
    let expected = commit_records(&old.create_tenant("t").await, 3).await;
    let original = copy_bucket(&bucket);
    let keys = ["tenants/t/manifest".to_owned(), old.get_slot_key(2)];
    bucket.overwrite_object(&keys[0], None);
    bucket.overwrite_object(&keys[1], Some("damaged".into()));
    collect_stream(&new, &old).await;
    keys.iter().for_each(|key| bucket.overwrite_object(key, original.inspect_object(key)));
    let third = TestNode::start(&bucket, 3, LogOptions::default());
    assert_eq!(recover_records(&third, "t").await, Some(expected));
}

#[lantern_virtual_time::test]
async fn last_segment_of_a_deleted_database_damages_no_name() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    commit_records(&log, 40).await;
    bucket.inspect_keys("").iter().for_each(|key| bucket.overwrite_object(key, None));
    commit_records(&log, 1).await;
    old.process.kill();
    let _other_log = new.create_tenant("other").await;
    collect_stream(&new, &old).await;
    assert_eq!(bucket.inspect_keys("tenants/"), ["tenants/other/manifest"]);
    let _new_log = new.create_tenant("t").await;
    collect_stream(&new, &old).await;
    assert_eq!(bucket.inspect_object(&old.get_slot_key(40)), None);
}

#[lantern_virtual_time::test]
async fn one_idle_segment_reveals_the_loss_of_a_slow_segment() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    commit_with_slow_first_segment(&old, &log).await;
    wait_until_settled().await;
    old.process.kill();
    let segment = bucket.inspect_object(&old.get_slot_key(0));
    bucket.overwrite_object(&old.get_slot_key(0), None);
    assert_eq!(recover_records(&new, "t").await, None);
    collect_stream(&new, &old).await;
    bucket.overwrite_object(&old.get_slot_key(0), segment);
    assert_eq!(recover_records(&new, "t").await.unwrap(), ["a", "b", "c"]);
    assert_eq!(old.log.get_counters().segment_count, 4);
}

#[lantern_virtual_time::test]
async fn reported_slot_reveals_a_lost_newest_segment_and_never_an_intact_one() {
    for (reported_slot, is_lost) in [(10, true), (10, false), (7, false), (2, false)] {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let log = old.create_tenant("t").await;
        write_and_trim_slots(&log, 5).await;
        let records = commit_records(&log, 5).await;
        old.process.kill();
        bucket.overwrite_object(&old.stream.get_id().get_end_record_key(), None);
        if is_lost {
            bucket.overwrite_object(&old.get_slot_key(9), None);
        }
        new.log.use_reported_slots(move |_| lantern_log::Slot(reported_slot));
        assert_eq!(recover_records(&new, "t").await, (!is_lost).then_some(records));
    }
}
