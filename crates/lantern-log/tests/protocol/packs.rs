//! Packs save reads, and never change what a recovery finds.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lantern_api::Position;
use lantern_bucket::{FaultProfile, RequestKind, simulated::MemoryBucket};
use lantern_log::{Collection, LogOptions, Slot, TenantLog};
use tokio::time::sleep;

use crate::{gate::Stage, harness::*};

/// Starts a node whose packs end at every fourth slot.
fn start_node(bucket: &MemoryBucket, instance_id: u64) -> TestNode {
    let options = LogOptions { pack_slot_count: 4, ..LogOptions::default() };
    let node = TestNode::start(bucket, instance_id, options);
    start_packing(&node.stream, 1);
    node
}

fn list_packs(bucket: &MemoryBucket, node: &TestNode) -> Vec<String> {
    bucket.inspect_keys(&node.stream.get_id().get_pack_prefix())
}

/// Commits `round_count` records to each log, in a segment each. Returns the records of each log.
async fn commit_in_turn(logs: &[TenantLog], round_count: usize) -> Vec<Vec<String>> {
    let mut texts = vec![Vec::new(); logs.len()];
    for _ in 0..round_count {
        for (log, texts) in logs.iter().zip(&mut texts) {
            let text = format!("{} {}", log.get_tenant(), log.get_last_position().next());
            commit_text(log, &text).await.unwrap();
            texts.push(text);
        }
    }
    wait_until_settled().await;
    texts
}

#[lantern_virtual_time::test]
async fn fourteen_successors_recover_a_full_tail_in_few_reads() {
    let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1);
    let [old, successors @ ..] = start_nodes::<15>(&bucket);
    start_packing(&old.stream, 14);
    let names: Vec<String> = (0..200).map(|index| format!("t{index}")).collect();
    let logs = join_all(names.iter().map(|name| old.create_tenant(name))).await;
    while old.log.get_counters().segment_count < 4800 {
        let log = &logs[old.runtime.random_u64() as usize % logs.len()];
        append_text(log, &format!("{} {}", log.get_tenant(), log.get_last_position().next()));
        sleep(Duration::from_millis(5)).await;
    }
    let estimated_end = old.stream.get_tail().first_unconfirmed_slot;
    old.process.kill();
    let take_over = async |node: &TestNode, log: &TenantLog| {
        node.log.seal_stream(old.stream.get_id(), estimated_end).await.unwrap();
        let (_, texts) = node.take_over(log.get_tenant().as_str()).await;
        assert!(texts.len() as u64 >= log.get_confirmed_position().0);
        let expected = (1..=texts.len()).map(|position| format!("{} {position}", log.get_tenant()));
        assert_eq!(texts, Vec::from_iter(expected));
    };
    let find_successor = |log: &TenantLog| &successors[choose_group(log.get_tenant(), 14) as usize];
    join_all(logs.iter().map(|log| take_over(find_successor(log), log))).await;
    let read_count: u64 =
        successors.iter().map(|node| node.bucket.get_metrics().requests.get).sum();
    assert!(read_count <= 1500, "{read_count}");
}

#[lantern_virtual_time::test]
async fn missing_or_damaged_pack_changes_no_record() {
    let original = MemoryBucket::default();
    let old = start_node(&original, 1);
    let logs = [old.create_tenant("t").await, old.create_tenant("u").await];
    let expected = commit_in_turn(&logs, 4).await;
    old.process.kill();
    let keys = list_packs(&original, &old);
    assert_eq!(keys.len(), 2);
    for (key, other_key) in keys.iter().zip(keys.iter().rev()) {
        let content = original.inspect_object(key).unwrap();
        let mut versions = vec![None, original.inspect_object(other_key)];
        for index in 0..content.len() {
            let mut changed = content.to_vec();
            changed[index] ^= 1;
            versions.extend([Some(Bytes::from(changed)), Some(content.slice(..index))]);
        }
        for version in versions {
            let bucket = copy_bucket(&original);
            bucket.overwrite_object(key, version);
            let new = start_node(&bucket, 2);
            assert_eq!([new.take_over("t").await.1, new.take_over("u").await.1], *expected);
            new.process.kill();
        }
    }
}

#[lantern_virtual_time::test]
async fn pack_that_the_store_never_returns_changes_no_record() {
    let bucket = MemoryBucket::default();
    let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
    let logs = [old.create_tenant("t").await, old.create_tenant("u").await];
    let expected = commit_in_turn(&logs, 4).await;
    old.process.kill();
    assert_eq!(list_packs(&bucket, &old).len(), 2);
    bucket.set_read_filter(|key| !key.contains("/packs/"));
    let start_time = tokio::time::Instant::now();
    assert_eq!([new.take_over("t").await.1, new.take_over("u").await.1], *expected);
    assert!(start_time.elapsed().as_secs() < 20, "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn merged_fragments_and_closed_extents_are_read_from_packs_alone() {
    let bucket = MemoryBucket::default();
    let [old, second, third] = [1, 2, 3].map(|id| start_node(&bucket, id));
    let logs = [old.create_tenant("t").await, old.create_tenant("u").await];
    let mut expected = commit_in_turn(&logs, 25).await.remove(1).split_off(3);
    logs[1].publish_checkpoint(Position(3), Bytes::new()).await.unwrap();
    expected.extend(commit_in_turn(&logs, 75).await.remove(1));
    old.process.kill();
    (0..190).for_each(|slot| bucket.overwrite_object(&old.get_slot_key(slot), Some(Bytes::new())));
    assert_eq!(second.take_over("u").await.1, expected);
    assert_eq!(third.take_over("u").await.1, expected);
}

#[lantern_virtual_time::test]
async fn earlier_pack_is_found_when_the_newest_ones_never_land() {
    let bucket = MemoryBucket::default();
    let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
    let held_key = old.stream.get_id().get_pack_key(Slot(404));
    old.backend.add_gate(RequestKind::Put, &held_key, Stage::BeforeEffect);
    let logs = [old.create_tenant("t").await];
    let expected = commit_in_turn(&logs, 440).await;
    assert_eq!(old.stream.get_tail().tenants[0].unpacked_segment_count, 40);
    assert_eq!(new.take_over("t").await.1, expected[0]);
    assert!(new.bucket.get_metrics().requests.get < 200);
}

#[lantern_virtual_time::test]
async fn no_pack_spans_an_unconfirmed_slot() {
    let bucket = MemoryBucket::default();
    let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
    let logs = [old.create_tenant("t").await];
    let expected = commit_in_turn(&logs, 6).await;
    old.hold_slot(6);
    for _ in 0..8 {
        append_text(&logs[0], "unconfirmed");
        sleep(Duration::from_millis(60)).await;
    }
    wait_until_settled().await;
    assert!(bucket.inspect_object(&old.get_slot_key(7)).is_some());
    assert_eq!(list_packs(&bucket, &old), [old.stream.get_id().get_pack_key(Slot(4))]);
    assert_eq!(new.take_over("t").await.1, expected[0]);
}

#[lantern_virtual_time::test]
async fn pack_lists_a_tenant_whose_release_has_not_landed() {
    let bucket = MemoryBucket::default();
    let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
    let (log, neighbour) = (old.create_tenant("t").await, old.create_tenant("u").await);
    let position = commit_text(&log, "a").await.unwrap();
    old.backend.add_gate(RequestKind::Put, "tenants/t/", Stage::BeforeEffect);
    assert!(is_blocked(log.release(position, Bytes::new())).await);
    commit_in_turn(std::slice::from_ref(&neighbour), 40).await;
    assert!(!list_packs(&bucket, &old).is_empty());
    assert_eq!(new.take_over("t").await.1, ["a"]);
}

#[lantern_virtual_time::test]
async fn tenant_that_fills_the_segments_is_not_copied() {
    let bucket = MemoryBucket::default();
    let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
    let log = old.create_tenant("t").await;
    let texts = [1, 300 << 10, 1].map(|length| vec!["x".repeat(length); 4]).concat();
    commit_texts(&log, &Vec::from_iter(texts.iter().map(String::as_str))).await;
    wait_until_settled().await;
    let counters = old.log.get_counters();
    assert!(counters.pack_count == 3 && counters.pack_bytes < 1000, "{counters:?}");
    assert!(new.take_over("t").await.1 == texts);
}

#[lantern_virtual_time::test]
async fn writer_and_collector_delete_packs_with_their_slots() {
    let bucket = MemoryBucket::default();
    let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
    let logs = [old.create_tenant("t").await, old.create_tenant("u").await];
    commit_in_turn(&logs, 6).await;
    logs[0].delete().await.unwrap();
    logs[1].publish_checkpoint(Position(3), Bytes::new()).await.unwrap();
    wait_until_settled().await;
    let id = old.stream.get_id();
    assert_eq!(list_packs(&bucket, &old), [8, 12].map(|slot| id.get_pack_key(Slot(slot))));
    old.process.kill();
    assert_eq!(
        new.log.collect_stream(id).await.unwrap(),
        Collection::Pinned(vec![parse_name("u")])
    );
    let (log, texts) = new.take_over("u").await;
    assert_eq!(texts, ["u 4", "u 5", "u 6"]);
    checkpoint_all(&log).await;
    assert_eq!(new.log.collect_stream(id).await.unwrap(), Collection::Finished);
    assert_eq!(list_packs(&bucket, &old), [""; 0]);
}

/// With a damaged trim, a seal can take a collected slot below the packs that remain.
#[lantern_virtual_time::test]
async fn collector_deletes_a_pack_that_ends_after_the_seal() {
    let bucket = MemoryBucket::default();
    let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
    commit_in_turn(&[old.create_tenant("t").await], 4).await;
    old.process.kill();
    let id = old.stream.get_id();
    let pack = bucket.inspect_object(&id.get_pack_key(Slot(4)));
    bucket.overwrite_object(&id.get_pack_key(Slot(40)), pack);
    assert_eq!(list_packs(&bucket, &old).len(), 2);
    checkpoint_all(&new.take_over("t").await.0).await;
    assert_eq!(new.log.collect_stream(id).await.unwrap(), Collection::Finished);
    assert_eq!(list_packs(&bucket, &old), [""; 0]);
}

#[lantern_virtual_time::test]
async fn pack_that_lands_after_its_tenant_was_deleted_is_swept() {
    let bucket = MemoryBucket::default();
    let node = start_node(&bucket, 1);
    let gate = node.backend.add_gate(RequestKind::Put, "/packs/", Stage::BeforeEffect);
    let logs = [node.create_tenant("t").await];
    commit_in_turn(&logs, 4).await;
    logs[0].delete().await.unwrap();
    wait_until_settled().await;
    gate.open();
    wait_until_settled().await;
    assert_eq!(list_packs(&bucket, &node).len(), 1);
    sleep(Duration::from_secs(300)).await;
    assert_eq!(list_packs(&bucket, &node), [""; 0]);
}

/// Probes would use up the reads that the recoveries need.
#[lantern_virtual_time::test]
async fn writer_sends_few_probes_while_reads_are_throttled() {
    let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1);
    let mut options = LogOptions::default();
    options.shared_policy.max_repeat_count = 0;
    let node = TestNode::start(&bucket, 1, options);
    let log = node.create_tenant("t").await;
    bucket.set_profile(FaultProfile { max_reads_per_second: 5.0, ..FaultProfile::STANDARD });
    commit_texts(&log, &["a"; 1000]).await;
    let counters = node.log.get_counters();
    assert!(counters.probe_count < counters.segment_count, "{counters:?}");
}

#[lantern_virtual_time::test]
async fn records_are_not_deferred_past_a_damaged_segment() {
    for is_damaged in [false, true] {
        let bucket = MemoryBucket::default();
        let options =
            LogOptions { pack_slot_count: 4, hash_key: |_| Some([0; 4]), ..LogOptions::default() };
        let [old, new] = [1, 2].map(|id| TestNode::start(&bucket, id, options.clone()));
        start_packing(&old.stream, 1);
        let logs = [old.create_tenant("t").await];
        commit_in_turn(&logs, 9).await;
        if is_damaged {
            let key = old.get_slot_key(8);
            bucket
                .overwrite_object(&key, bucket.inspect_object(&key).map(|bytes| bytes.slice(..60)));
        }
        let first_pack = old.stream.get_id().get_pack_key(Slot(4));
        let gate = new.backend.add_gate(RequestKind::Get, &first_pack, Stage::BeforeEffect);
        new.runtime.spawn(async move {
            sleep(Duration::from_millis(1500)).await;
            gate.open();
        });
        match new.claim("t").await.recover_or_defer().await {
            Ok(mut recovered) if !is_damaged => {
                let deferred = recovered.deferred_records.take().unwrap();
                assert_eq!(deferred.summaries.len(), 9);
                let log = recovered.open(&new.stream).await.unwrap();
                assert_eq!(deferred.wait_for_download(&log).await.unwrap().len(), 9);
            }
            Err(lantern_log::LogError::Corruption { .. }) if is_damaged => {}
            result => panic!("is_damaged is {is_damaged}, and the error {:?}", result.err()),
        }
    }
}

#[lantern_virtual_time::test]
async fn second_takeover_uses_the_pack_that_ends_after_its_closed_extent() {
    let bucket = MemoryBucket::default();
    let [old, first, second] = [1, 2, 3].map(|id| start_node(&bucket, id));
    let logs = [old.create_tenant("t").await, old.create_tenant("u").await];
    let expected = commit_in_turn(&logs, 4).await;
    bucket.overwrite_object(&old.get_slot_key(4), None);
    let (_log, texts) = first.take_over("t").await;
    assert_eq!(texts, expected[0]);
    assert_eq!(second.take_over("t").await.1, expected[0]);
}

#[lantern_virtual_time::test]
async fn tenant_does_not_open_with_a_key_hash_from_a_damaged_blob() {
    for is_damaged in [false, true] {
        let bucket = MemoryBucket::default();
        let hash_key = |record: &[u8]| record.first_chunk().copied();
        let options = LogOptions { pack_slot_count: 4, hash_key, ..LogOptions::default() };
        // Like a segment of release 0.2.0, the last one has no hash of its blob.
        let hash_key = |record: &[u8]| record.first_chunk().copied().filter(|key| key != b"yyyy");
        let old = TestNode::start(&bucket, 1, LogOptions { hash_key, ..options.clone() });
        let new = TestNode::start(&bucket, 2, options);
        start_packing(&old.stream, 1);
        let logs = [old.create_tenant("t").await];
        commit_texts(&logs[0], &["x".repeat(1 << 20).as_str(); 4]).await;
        commit_texts(&logs[0], &[&"y".repeat(1 << 20)]).await;
        wait_until_settled().await;
        let mut blob = bucket.inspect_object("blobs/t/1-5").unwrap().to_vec();
        blob[12] ^= u8::from(is_damaged);
        bucket.overwrite_object("blobs/t/1-5", Some(blob.into()));
        new.backend.add_gate(RequestKind::Get, "blobs/t/1-1", Stage::BeforeEffect);
        // The full recovery stops here, before it reads any blob.
        let claim = new.claim("t").await;
        new.log.seal_stream(old.stream.get_id(), Slot(0)).await.unwrap();
        new.backend.add_gate(RequestKind::Get, "/packs/", Stage::BeforeEffect);
        let result = tokio::time::timeout(SETTLE_TIME, claim.recover_or_defer()).await;
        assert_eq!(matches!(result, Ok(Ok(_))), !is_damaged);
    }
}

#[lantern_virtual_time::test]
async fn segment_gives_the_key_hashes_of_its_blobs_and_the_download_finds_their_damage() {
    for is_damaged in [false, true] {
        let bucket = MemoryBucket::default();
        let hash_key = |record: &[u8]| record.first_chunk().copied();
        let options = LogOptions { hash_key, ..LogOptions::default() };
        let [old, new] = [1, 2].map(|id| TestNode::start(&bucket, id, options.clone()));
        let log = old.create_tenant("t").await;
        commit_texts(&log, &[&"x".repeat(1 << 20), "small", &"y".repeat(1 << 20)]).await;
        let mut blob = bucket.inspect_object("blobs/t/1-3").unwrap().to_vec();
        blob[12] ^= u8::from(is_damaged);
        bucket.overwrite_object("blobs/t/1-3", Some(blob.into()));
        bucket.set_profile(FaultProfile { link_bytes_per_second: 1e5, ..FaultProfile::STANDARD });
        let mut recovered = new.claim("t").await.recover_or_defer().await.unwrap();
        let deferred = recovered.deferred_records.take().unwrap();
        let hashes = deferred.summaries.iter().map(|summary| match summary {
            lantern_log::RecordSummary::Deferred(hash) => Some(*hash),
            lantern_log::RecordSummary::Loaded(_) => None,
        });
        assert_eq!(Vec::from_iter(hashes), [Some(*b"xxxx"), None, Some(*b"yyyy")]);
        let log = recovered.open(&new.stream).await.unwrap();
        let record_count = deferred.wait_for_download(&log).await.map(|records| records.len());
        assert_eq!(record_count.ok(), (!is_damaged).then_some(3));
        bucket.set_profile(FaultProfile::STANDARD);
        let successor = TestNode::start(&bucket, 3, options);
        let error = successor.claim("t").await.recover_or_defer().await.err();
        let is_corrupt = matches!(error, Some(lantern_log::LogError::Corruption { .. }));
        assert_eq!(is_corrupt, is_damaged, "{error:?}");
    }
}

#[lantern_virtual_time::test]
async fn tenant_with_most_of_the_bytes_is_not_copied_from_half_the_size() {
    for (neighbour_bytes, is_copied) in [(10 << 10, false), (100 << 10, true)] {
        let bucket = MemoryBucket::default();
        let [old, new] = [1, 2].map(|id| start_node(&bucket, id));
        let (log, neighbour) = (old.create_tenant("t").await, old.create_tenant("u").await);
        let text = "x".repeat(80 << 10);
        for _ in 0..4 {
            append_text(&neighbour, &"y".repeat(neighbour_bytes));
            commit_text(&log, &text).await.unwrap();
        }
        wait_until_settled().await;
        let pack_bytes = old.log.get_counters().pack_bytes as usize;
        assert_eq!(pack_bytes > 4 * text.len(), is_copied, "{pack_bytes} bytes");
        assert!(new.take_over("t").await.1 == [text.as_str(); 4]);
    }
}
