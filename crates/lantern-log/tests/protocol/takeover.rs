//! Takeovers that are stopped at each step, releases and deletes.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use lantern_api::{Epoch, Position};
use lantern_bucket::{
    RequestKind,
    simulated::{FaultProfile, MemoryBucket},
};
use lantern_log::{LogError, LogOptions, ManifestState};
use tokio::time::{Instant, sleep};

use crate::{gate::Stage, harness::*};

#[lantern_virtual_time::test]
async fn p1_acknowledged_records_survive_a_chain_of_crashes_without_checkpoints() {
    let nodes: [TestNode; 4] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, 1));
    let mut log = nodes[0].create_tenant("t").await;
    let mut expected = Vec::new();
    for (index, pair) in nodes.windows(2).enumerate() {
        expected.push(index.to_string());
        commit_text(&log, &index.to_string()).await.unwrap();
        pair[0].process.kill();
        let (next_log, texts) = pair[1].take_over("t").await;
        assert_eq!(texts, expected);
        log = next_log;
    }
    assert_eq!((log.get_epoch(), log.get_last_position()), (Epoch(4), Position(3)));
    assert_eq!(nodes[3].read_manifest("t").await.closed_extents.len(), 3);
    log.publish_checkpoint(Position(2), "state".into()).await.unwrap();
    let recovered = nodes[3].claim("t").await.recover().await.unwrap();
    assert_eq!(recovered.checkpoint_state, "state");
    assert_eq!(recovered.records, [(Position(3), Bytes::from("2"))]);
}

#[lantern_virtual_time::test]
async fn f1_p2_paused_writer_uploads_after_its_replacement_and_nothing_counts() {
    let [old, new, reader] = start_nodes(&MemoryBucket::default());
    let old_log = old.create_tenant("t").await;
    commit_text(&old_log, "a").await.unwrap();
    old.process.pause();
    let stale_position = append_text(&old_log, "stale");
    let (new_log, _) = new.take_over("t").await;
    assert_eq!(commit_text(&new_log, "b").await.unwrap(), stale_position);
    sleep(Duration::from_secs(30)).await;
    old.process.resume();
    assert_deposed(old_log.wait_confirmed(stale_position).await);
    assert_deposed(old_log.append(Bytes::new()));
    assert!(old.stream.is_stopped());
    assert_eq!(reader.take_over("t").await.1, ["a", "b"]);
}

#[lantern_virtual_time::test]
async fn segment_that_beat_the_seal_is_recovered_and_may_be_acknowledged_late() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let log = old.create_tenant("t").await;
    let response = old.backend.add_gate(RequestKind::Put, "streams/", Stage::AfterEffect);
    old.backend.add_gate(RequestKind::Get, "streams/", Stage::BeforeEffect);
    let position = append_text(&log, "a");
    response.wait_reached().await;
    assert_eq!(new.take_over("t").await.1, ["a"]);
    response.open();
    log.wait_confirmed(position).await.unwrap();
}

#[lantern_virtual_time::test]
async fn segment_after_a_hole_never_counts_for_any_successor() {
    let [old, first, second] = start_nodes(&MemoryBucket::default());
    let log = old.create_tenant("t").await;
    let gates = old.hold_slot(0);
    append_text(&log, "a");
    gates[0].wait_reached().await;
    let later_log = old.create_tenant("u").await;
    assert!(is_blocked(commit_text(&later_log, "b")).await);
    assert_eq!(first.take_over("t").await.1, [""; 0]);
    assert_eq!(second.take_over("u").await.1, [""; 0]);
    gates.iter().for_each(|gate| gate.open());
    assert_deposed(later_log.wait_confirmed(Position(1)).await);
}

#[lantern_virtual_time::test]
async fn successor_that_dies_after_any_poll_leaves_a_recoverable_tenant() {
    let mut observed_states = Vec::new();
    for poll_count in 0..120 {
        let [old, interrupted, new] =
            start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, poll_count));
        let old_log = old.create_tenant("t").await;
        commit_texts(&old_log, &["a", "b"]).await;
        interrupted.process.pause_after_polls(poll_count);
        let node = interrupted.clone();
        interrupted.runtime.spawn(async move { node.take_over("t").await });
        wait_until_settled().await;
        interrupted.process.kill();
        let manifest = new.read_manifest("t").await;
        observed_states.push((manifest.epoch.0, manifest.state));
        assert_eq!(new.take_over("t").await.1, ["a", "b"], "after {poll_count} polls");
        assert_deposed(commit_text(&old_log, "stale").await);
    }
    for state in
        [(1, ManifestState::Open), (2, ManifestState::Recovering), (2, ManifestState::Open)]
    {
        assert!(observed_states.contains(&state), "no successor stopped at {state:?}");
    }
}

#[lantern_virtual_time::test]
async fn outraced_claimant_cannot_open() {
    let [old, slow, fast] = start_nodes(&MemoryBucket::default());
    commit_text(&old.create_tenant("t").await, "a").await.unwrap();
    let stale_manifest = slow.read_manifest("t").await;
    let recovered = slow.claim("t").await.recover().await.unwrap();
    let (log, _) = fast.take_over("t").await;
    commit_text(&log, "b").await.unwrap();
    assert!(matches!(recovered.open(&slow.stream).await, Err(LogError::Superseded { .. })));
    assert!(matches!(slow.log.claim(stale_manifest).await, Err(LogError::Superseded { .. })));
    assert_eq!(slow.take_over("t").await.1, ["a", "b"]);
}

#[lantern_virtual_time::test]
async fn claimant_whose_records_were_collected_is_superseded_not_corrupt() {
    let [old, slow, fast] = start_nodes(&MemoryBucket::default());
    let old_log = old.create_tenant("t").await;
    commit_text(&old_log, &"x".repeat(1 << 20)).await.unwrap();
    let claim = slow.claim("t").await;
    checkpoint_all(&fast.take_over("t").await.0).await;
    wait_until_settled().await;
    assert!(matches!(claim.recover().await, Err(LogError::Superseded { .. })));
}

#[lantern_virtual_time::test]
async fn claimed_owner_cannot_checkpoint_and_stops_the_stream_that_it_cannot_trim() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let log = old.create_tenant("t").await;
    new.backend.add_gate(RequestKind::Put, "streams/", Stage::BeforeEffect);
    let _claim = new.claim("t").await;
    let position = commit_text(&log, "a").await.unwrap();
    assert_deposed(log.publish_checkpoint(position, Bytes::new()).await);
    assert!(log.is_deposed() && old.stream.is_stopped());
}

#[lantern_virtual_time::test]
async fn sealer_outruns_a_writer_at_full_speed() {
    for seed in 0..5 {
        let [old, new] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, seed));
        let log = old.create_tenant("t").await;
        let writer_log = log.clone();
        old.runtime.spawn(async move {
            while writer_log.append(Bytes::from(vec![0; 90_000])).is_ok() {
                sleep(Duration::from_millis(1)).await;
            }
        });
        sleep(Duration::from_millis(500)).await;
        let start_position = log.get_confirmed_position();
        sleep(Duration::from_millis(500)).await;
        assert!(log.get_confirmed_position().0 > start_position.0 + 250);
        let recovered = new.claim("t").await.recover().await.unwrap();
        assert!(recovered.times.seal < Duration::from_millis(1500), "{:?}", recovered.times);
        log.wait_deposed().await;
        assert!(recovered.records.len() as u64 >= log.get_confirmed_position().0);
    }
}

#[lantern_virtual_time::test]
async fn f2_two_hundred_tenants_share_one_tail_read_and_open_within_two_seconds() {
    for seed in 0..3 {
        let [old, new] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, seed));
        let names: Vec<String> = (0..200).map(|index| format!("t{index}")).collect();
        let logs = join_all(names.iter().map(|name| old.create_tenant(name))).await;
        while old.stream.get_tail().segment_count < 1200 {
            append_text(&logs[old.runtime.random_u64() as usize % 200], "record");
            sleep(Duration::from_millis(2)).await;
        }
        old.process.kill();
        let start_time = Instant::now();
        let results = join_all(names.iter().map(|name| new.take_over(name))).await;
        let (elapsed, requests) = (start_time.elapsed(), new.bucket.get_metrics().requests);
        println!("seed {seed}: {elapsed:?}, {requests:?}");
        assert!(elapsed < Duration::from_secs(2), "{elapsed:?}");
        assert!(requests.get < 1200 + 200 + 200, "{requests:?}");
        for (old_log, (new_log, _)) in logs.iter().zip(results) {
            assert!(new_log.get_last_position() >= old_log.get_confirmed_position());
        }
    }
}

#[lantern_virtual_time::test]
async fn failed_tail_reads_neither_fail_nor_slow_the_next_recovery() {
    let [old, new] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, 1));
    let log = old.create_tenant("t").await;
    while old.stream.get_tail().segment_count < 600 {
        append_text(&log, "record");
        sleep(Duration::from_millis(5)).await;
    }
    old.process.kill();
    new.backend.rejects_slot_reads.store(true, Relaxed);
    assert!(matches!(new.claim("t").await.recover().await, Err(LogError::Bucket(_))));
    sleep(Duration::from_millis(500)).await;
    new.backend.rejects_slot_reads.store(false, Relaxed);
    let start_time = Instant::now();
    let (new_log, _) = new.take_over("t").await;
    assert!(new_log.get_last_position() >= log.get_confirmed_position());
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn tail_that_takes_longer_than_its_retention_is_read_once() {
    let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1);
    let [old, new] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    while old.stream.get_tail().segment_count < 600 {
        append_text(&log, &"record".repeat(200));
        sleep(Duration::from_millis(5)).await;
    }
    old.process.kill();
    let link_bytes_per_second = old.stream.get_tail().bytes as f64 / 30.0;
    bucket.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    let takeover = tokio::time::timeout(Duration::from_secs(60), new.take_over("t"));
    let (new_log, _) = takeover.await.unwrap();
    assert!(new_log.get_last_position() >= log.get_confirmed_position());
    let requests = new.bucket.get_metrics().requests;
    assert!(requests.get < 600 + 200, "{requests:?}");
}

#[lantern_virtual_time::test]
async fn released_tenant_moves_with_one_write_and_no_seal() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let (log, neighbour) = (old.create_tenant("t").await, old.create_tenant("u").await);
    append_text(&log, "a");
    let position = log.close_admission();
    assert!(matches!(log.append(Bytes::new()), Err(LogError::Closing { .. })));
    log.release(position, "state".into()).await.unwrap();
    let start_time = Instant::now();
    let (new_log, texts) = new.take_over("t").await;
    assert_eq!((start_time.elapsed(), new.bucket.get_metrics().requests.put), (Duration::ZERO, 1));
    assert_eq!((new_log.get_epoch(), new_log.get_last_position()), (Epoch(2), Position(1)));
    assert!(texts.is_empty() && log.is_deposed());
    commit_text(&neighbour, "b").await.unwrap();
}

#[lantern_virtual_time::test]
async fn recreated_tenant_continues_the_epochs_and_positions_but_not_the_records() {
    let bucket = MemoryBucket::default();
    let [node, successor] = [1, 2].map(|id| TestNode::start(&bucket, id, LogOptions::default()));
    let (log, neighbour) = (node.create_tenant("t").await, node.create_tenant("u").await);
    commit_text(&neighbour, "pins the tail").await.unwrap();
    append_text(&log, "old");
    log.delete().await.unwrap();
    let tombstone = node.read_manifest("t").await;
    assert_eq!(tombstone.state, ManifestState::Deleted);
    assert!(matches!(node.log.claim(tombstone).await, Err(LogError::InvalidArgument { .. })));
    let log = node.create_tenant("t").await;
    assert_eq!(log.get_incarnation(), Epoch(2));
    assert_eq!(commit_text(&log, "new").await.unwrap(), Position(3));
    assert_eq!(successor.take_over("t").await.1, ["new"]);
}

#[lantern_virtual_time::test]
async fn second_creation_is_superseded_and_a_stopped_stream_is_refused() {
    let [first, second] = start_nodes(&MemoryBucket::default());
    let _log = first.create_tenant("t").await;
    let name = parse_name("t");
    let create_tenant = || second.log.create_tenant(&name, None, Bytes::new(), &second.stream);
    assert!(matches!(create_tenant().await, Err(LogError::Superseded { .. })));
    second.stream.abandon();
    assert!(matches!(create_tenant().await, Err(LogError::StreamStopped { .. })));
}

/// Quadratic work would take this many tenants hours.
#[lantern_virtual_time::test]
async fn every_tenant_of_a_large_stream_can_be_abandoned() {
    let [node] = start_nodes(&MemoryBucket::default());
    let mut logs = Vec::new();
    for index in 0..20_000 {
        logs.push(node.create_tenant(&format!("t{index}")).await);
    }
    node.hold_slot(0);
    let positions: Vec<_> = logs.iter().map(|log| append_text(log, "a")).collect();
    wait_until_settled().await;
    for (log, position) in logs.iter().zip(positions) {
        log.abandon();
        assert_deposed(log.wait_confirmed(position).await);
    }
    assert!(node.stream.is_stopped());
}

#[lantern_virtual_time::test]
async fn writer_finds_its_seal_without_a_resend_if_connections_close_after_412() {
    let profile = FaultProfile { close_after_412_probability: 1.0, ..FaultProfile::NONE };
    let [old, new] = start_nodes(&MemoryBucket::new(profile, 1));
    let log = old.create_tenant("t").await;
    new.take_over("t").await;
    assert_deposed(commit_text(&log, "stale").await);
    assert_eq!(old.log.get_counters().retry_count, 0);
}
