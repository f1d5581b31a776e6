//! An object of a later release is reported as such, and nothing passes over it.

use lantern_bucket::simulated::MemoryBucket;
use lantern_log::{Collection, LogError, format::encode_backup_manifest};

use crate::harness::*;

/// Rewrites the envelope of `key` as a release that writes `version` would.
pub fn set_format_version(bucket: &MemoryBucket, key: &str, version: u32) {
    let mut content = bucket.inspect_object(key).unwrap().to_vec();
    let read_u32 = |offset: usize| u32::from_le_bytes(content[offset..][..4].try_into().unwrap());
    let compute_mask = |version: u32| (version - 1).wrapping_mul(0x9e37_79b1);
    let checksum = read_u32(8) ^ compute_mask(read_u32(4)) ^ compute_mask(version);
    content[4..12].copy_from_slice(&[version.to_le_bytes(), checksum.to_le_bytes()].concat());
    bucket.overwrite_object(key, Some(content.into()));
}

#[track_caller]
fn assert_newer_format<T>(result: Result<T, LogError>, expected_key: &str) {
    let error = result.map(drop).unwrap_err();
    assert!(matches!(&error, LogError::NewerFormat { key, .. } if key == expected_key), "{error}");
    assert!(error.to_string().contains("needs a newer Lantern"), "{error}");
}

#[lantern_virtual_time::test]
async fn newer_segment_is_neither_skipped_nor_trimmed() {
    for slot in 0..3 {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let logs = [old.create_tenant("t").await, old.create_tenant("u").await];
        for index in 0..3 {
            commit_text(&logs[index % 2], "record").await.unwrap();
        }
        let key = old.get_slot_key(slot);
        set_format_version(&bucket, &key, 9);
        assert_newer_format(new.claim("t").await.recover().await, &key);
        assert_newer_format(new.log.collect_stream(old.stream.get_id()).await, &key);
        assert!(bucket.inspect_object(&key).is_some());
    }
}

#[lantern_virtual_time::test]
async fn newer_blob_and_trim_are_reported() {
    let bucket = MemoryBucket::default();
    let [old, new, third] = start_nodes(&bucket);
    let log = old.create_tenant("t").await;
    commit_text(&log, "covered").await.unwrap();
    checkpoint_all(&log).await;
    wait_until_settled().await;
    commit_text(&log, &"x".repeat(1 << 20)).await.unwrap();
    for (node, key) in [(new, "blobs/t/1-2"), (third, &old.stream.get_id().get_trim_key())] {
        set_format_version(&bucket, key, 2);
        assert_newer_format(node.claim("t").await.recover().await, key);
    }
}

#[lantern_virtual_time::test]
async fn manifests_are_written_in_version_5_and_a_newer_one_covers_nothing() {
    let bucket = MemoryBucket::default();
    let ([old, new], key) = (start_nodes(&bucket), "tenants/t/manifest");
    commit_text(&old.create_tenant("t").await, "record").await.unwrap();
    let manifest = old.read_manifest("t").await;
    bucket.overwrite_object(key, Some(encode_backup_manifest(&manifest)));
    set_format_version(&bucket, key, 1);
    checkpoint_all(&new.take_over("t").await.0).await;
    assert_eq!(bucket.inspect_object(key).unwrap()[4..8], [5, 0, 0, 0]);

    set_format_version(&bucket, key, 6);
    assert_newer_format(new.log.read_manifest(&parse_name("t")).await, key);
    let collection = new.log.collect_stream(old.stream.get_id()).await.unwrap();
    assert_eq!(collection, Collection::Pinned(vec![parse_name("t")]));
}
