//! A damaged object is reported, and never taken for the end of a log.

use bytes::Bytes;
use lantern_bucket::simulated::MemoryBucket;
use lantern_log::{LogError, get_manifest_key};

use crate::harness::*;

/// Writes "t" to slots 0, 2 and 4, and "u" to slots 1 and 3. Returns the writer and a successor.
async fn write_five_slots(bucket: &MemoryBucket) -> [TestNode; 2] {
    let nodes = start_nodes(bucket);
    let logs = [nodes[0].create_tenant("t").await, nodes[0].create_tenant("u").await];
    for index in 0..5 {
        commit_text(&logs[index % 2], &format!("record {index}")).await.unwrap();
    }
    nodes
}

fn flip_bit(bucket: &MemoryBucket, key: &str, index: usize) {
    let mut content = bucket.inspect_object(key).unwrap().to_vec();
    content[index] ^= 1;
    bucket.overwrite_object(key, Some(content.into()));
}

async fn assert_corruption(node: &TestNode, tenant: &str, expected_key: &str) {
    match node.claim(tenant).await.recover().await {
        Err(LogError::Corruption { key, .. }) => assert_eq!(key, expected_key),
        other => panic!("damage to {expected_key} gave {:?}", other.map(|r| r.records)),
    }
}

#[lantern_virtual_time::test]
async fn every_damaged_byte_of_the_last_segment_is_reported() {
    for index in 0.. {
        let bucket = MemoryBucket::default();
        let [old, new] = write_five_slots(&bucket).await;
        let key = old.get_slot_key(4);
        if index == bucket.inspect_object(&key).unwrap().len() {
            break;
        }
        flip_bit(&bucket, &key, index);
        assert_corruption(&new, "t", &key).await;
    }
}

#[lantern_virtual_time::test]
async fn damaged_payload_affects_only_its_tenant() {
    let bucket = MemoryBucket::default();
    let [old, new] = write_five_slots(&bucket).await;
    let key = old.get_slot_key(4);
    flip_bit(&bucket, &key, bucket.inspect_object(&key).unwrap().len() - 1);
    assert_corruption(&new, "t", &key).await;
    assert_eq!(new.take_over("u").await.1, ["record 1", "record 3"]);
}

#[lantern_virtual_time::test]
async fn missing_or_empty_segment_is_not_the_end() {
    for (slot, tenant, unaffected_tenant) in
        [(0, "t", "u"), (2, "t", "u"), (1, "u", "t"), (3, "u", "t")]
    {
        for content in [None, Some(Bytes::new())] {
            let bucket = MemoryBucket::default();
            let [old, new] = write_five_slots(&bucket).await;
            bucket.overwrite_object(&old.get_slot_key(slot), content.clone());
            assert_corruption(&new, tenant, &old.get_slot_key(slot)).await;
            if slot < 2 {
                assert!(new.take_over(unaffected_tenant).await.1.len() >= 2);
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn segment_lost_from_a_closed_extent_is_reported() {
    let bucket = MemoryBucket::default();
    let [old, new] = write_five_slots(&bucket).await;
    let _log = new.take_over("t").await;
    bucket.overwrite_object(&old.get_slot_key(4), None);
    let third = TestNode::start(&bucket, 3, Default::default());
    assert_corruption(&third, "t", &old.get_slot_key(4)).await;
}

#[lantern_virtual_time::test]
async fn damaged_blob_and_manifest_are_reported() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    commit_text(&old.create_tenant("t").await, &"x".repeat(1 << 20)).await.unwrap();
    flip_bit(&bucket, "blobs/t/1-1", 500);
    assert_corruption(&new, "t", "blobs/t/1-1").await;
    flip_bit(&bucket, &get_manifest_key(&parse_name("t")), 20);
    let result = new.log.read_manifest(&parse_name("t")).await;
    assert!(matches!(result, Err(LogError::Corruption { .. })), "{result:?}");
}
