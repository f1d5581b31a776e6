//! Group commit, the confirmed prefix, ambiguous uploads and blobs.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::Position;
use lantern_bucket::{
    RequestKind,
    simulated::{Connectivity, FaultProfile, MemoryBucket},
};
use lantern_log::{LogError, LogOptions};
use tokio::time::{Instant, sleep};

use crate::{gate::Stage, harness::*};

#[lantern_virtual_time::test]
async fn lone_commit_is_sent_at_once_and_an_idle_stream_sends_nothing() {
    let [node] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    let start_time = Instant::now();
    assert_eq!(commit_text(&log, "a").await.unwrap(), Position(1));
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    let mut request_counts = node.bucket.get_metrics().requests;
    // The end record follows the commit once.
    request_counts.put += 1;
    for seconds in [11, 3600] {
        sleep(Duration::from_secs(seconds)).await;
        assert_eq!(node.bucket.get_metrics().requests, request_counts);
    }
}

#[lantern_virtual_time::test]
async fn one_segment_carries_the_records_of_many_tenants() {
    let [node, successor] = start_nodes(&MemoryBucket::default());
    let logs = [node.create_tenant("t").await, node.create_tenant("u").await];
    for index in 0..100 {
        append_text(&logs[index % 2], &index.to_string());
    }
    logs[0].wait_confirmed(Position(50)).await.unwrap();
    assert_eq!(logs[1].get_confirmed_position(), Position(50));
    assert_eq!(node.log.get_counters().segment_count, 1);
    let expected: Vec<String> = (1..100).step_by(2).map(|index| index.to_string()).collect();
    assert_eq!(successor.take_over("u").await.1, expected);
}

#[lantern_virtual_time::test]
async fn stored_segment_is_not_acknowledged_before_an_earlier_one() {
    let bucket = MemoryBucket::default();
    let [node] = start_nodes(&bucket);
    let (first, second) = (node.create_tenant("t").await, node.create_tenant("u").await);
    let [upload, _] = node.hold_slot(0);
    append_text(&first, "a");
    upload.wait_reached().await;
    assert!(is_blocked(commit_text(&second, "b")).await);
    assert!(bucket.inspect_object(&node.get_slot_key(1)).is_some());
    assert_eq!(second.get_confirmed_position(), Position(0));
    upload.open();
    second.wait_confirmed(Position(1)).await.unwrap();
}

#[lantern_virtual_time::test]
async fn segment_whose_response_is_lost_is_confirmed_by_a_probe() {
    let [node] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    node.backend.add_gate(RequestKind::Put, "streams/", Stage::AfterEffect);
    assert_eq!(commit_text(&log, "a").await.unwrap(), Position(1));
    assert!(node.log.get_counters().probe_count > 0);
}

#[lantern_virtual_time::test]
async fn f3_ambiguous_and_retried_uploads_commit_each_record_once() {
    let bucket = MemoryBucket::new(FaultProfile::HOSTILE, 7);
    let [node, successor] = start_nodes(&bucket);
    let log = node.create_tenant("t").await;
    let expected: Vec<String> = (0..2000).map(|index| index.to_string()).collect();
    for text in &expected {
        append_text(&log, text);
        sleep(Duration::from_millis(5)).await;
    }
    log.wait_confirmed(Position(2000)).await.unwrap();
    assert!(node.log.get_counters().retry_count > 0);
    assert_eq!(successor.take_over("t").await.1, expected);
}

#[lantern_virtual_time::test]
async fn conflicts_are_retried_while_earlier_copies_hang() {
    let profile = FaultProfile {
        held_write_probability: 0.1,
        conflict_probability: 0.7,
        ..FaultProfile::STANDARD
    };
    let bucket = MemoryBucket::default();
    let [node] = start_nodes(&bucket);
    let log = node.create_tenant("t").await;
    bucket.set_profile(profile);
    for _ in 0..1000 {
        assert!(!is_blocked(commit_text(&log, "a")).await);
    }
}

#[lantern_virtual_time::test]
async fn request_rate_follows_the_budget_and_falls_under_throttling() {
    let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1);
    let [node] = start_nodes(&bucket);
    let log = node.create_tenant("t").await;
    let count_puts_in_ten_seconds = async || {
        let start_count = node.bucket.get_metrics().requests.put;
        for _ in 0..10_000 {
            append_text(&log, "a");
            append_text(&log, "b");
            sleep(Duration::from_millis(1)).await;
        }
        node.bucket.get_metrics().requests.put - start_count
    };
    let normal_count = count_puts_in_ten_seconds().await;
    assert!((450..580).contains(&normal_count), "{normal_count}");
    bucket.set_profile(FaultProfile { throttle_probability: 0.6, ..FaultProfile::STANDARD });
    let throttled_count = count_puts_in_ten_seconds().await;
    assert!(throttled_count < normal_count * 3 / 4, "{throttled_count}");
    log.wait_confirmed(log.get_last_position()).await.unwrap();
}

#[lantern_virtual_time::test]
async fn writer_resumes_soon_after_a_long_partition() {
    let [node] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, 1));
    let log = node.create_tenant("t").await;
    node.backend.bucket.set_connectivity(Connectivity::Unreachable);
    for _ in 0..600 {
        append_text(&log, "a");
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(log.get_confirmed_position(), Position(0));
    node.backend.bucket.set_connectivity(Connectivity::Connected);
    assert!(!is_blocked(log.wait_confirmed(Position(600))).await);
    assert_eq!(log.get_confirmed_position(), Position(600));
}

#[lantern_virtual_time::test]
async fn large_record_delays_only_its_own_tenant() {
    let bucket = MemoryBucket::default();
    let [node, successor] = start_nodes(&bucket);
    let (large, neighbour) = (node.create_tenant("t").await, node.create_tenant("u").await);
    let upload = node.backend.add_gate(RequestKind::Put, "blobs/", Stage::BeforeEffect);
    let large_text = "x".repeat(2 << 20);
    for text in ["before", &large_text, "after"] {
        append_text(&large, text);
    }
    commit_text(&neighbour, "b").await.unwrap();
    wait_until_settled().await;
    assert_eq!(large.get_confirmed_position(), Position(1));
    upload.open();
    large.wait_confirmed(Position(3)).await.unwrap();

    let (log, texts) = successor.take_over("t").await;
    assert!(texts == ["before", &large_text, "after"]);
    checkpoint_all(&log).await;
    wait_until_settled().await;
    assert_eq!(bucket.inspect_keys("blobs/"), [""; 0]);
}

#[lantern_virtual_time::test]
async fn backlog_is_refused_without_a_position_and_spares_the_neighbours() {
    let options = LogOptions { max_tenant_unconfirmed_bytes: 10, ..LogOptions::default() };
    let node = TestNode::start(&MemoryBucket::default(), 1, options);
    let (log, neighbour) = (node.create_tenant("t").await, node.create_tenant("u").await);
    append_text(&log, "0123456789");
    assert!(matches!(log.append(Bytes::new()), Err(LogError::Overloaded { .. })));
    commit_text(&neighbour, "b").await.unwrap();
    assert_eq!(commit_text(&log, "a").await.unwrap(), Position(2));
    assert_eq!(node.stream.get_tail().unconfirmed_bytes, 0);
}

#[lantern_virtual_time::test]
async fn checkpoint_waits_for_its_position_to_be_confirmed() {
    let [node, successor] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    node.hold_slot(0);
    let position = append_text(&log, "a");
    assert!(is_blocked(log.publish_checkpoint(position, Bytes::new())).await);
    assert_eq!(successor.take_over("t").await.0.get_last_position(), Position(0));
}

#[lantern_virtual_time::test]
async fn invalid_positions_are_rejected() {
    let [node] = start_nodes(&MemoryBucket::default());
    let log = node.create_tenant("t").await;
    commit_texts(&log, &["a", "b"]).await;
    checkpoint_all(&log).await;
    for result in [
        log.wait_confirmed(Position(3)).await,
        log.publish_checkpoint(Position(1), Bytes::new()).await,
        log.release(Position(1), Bytes::new()).await,
    ] {
        assert!(matches!(result, Err(LogError::InvalidArgument { .. })), "{result:?}");
    }
}
