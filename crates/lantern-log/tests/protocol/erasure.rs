//! A tenant that cannot be recovered is deleted all the same.

use std::time::Duration;

use lantern_api::Epoch;
use lantern_bucket::simulated::MemoryBucket;
use lantern_log::{LogError, StoredManifest};
use tokio::time::sleep;

use crate::{harness::*, newer_formats::set_format_version};

const COLLECTION_TIME: Duration = Duration::from_secs(300);
const MANIFEST_KEY: &str = "tenants/t/manifest";

fn list_keys_with_secret(bucket: &MemoryBucket) -> Vec<String> {
    let mut keys = bucket.inspect_keys("");
    keys.retain(|key| {
        String::from_utf8_lossy(&bucket.inspect_object(key).unwrap()).contains("secret")
    });
    keys
}

async fn erase_damaged_manifest(node: &TestNode, owner: &TestNode) -> StoredManifest {
    let claim = node.log.claim_damaged_manifest(&parse_name("t")).await.unwrap();
    claim.erase_tenant(Epoch(0), [owner.stream.get_id()].into(), Default::default()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn erasure_fences_a_live_writer_whatever_is_damaged() {
    for index in 0..5 {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let log = old.create_tenant("t").await;
        commit_text(&log, "secret").await.unwrap();
        checkpoint_all(&log).await;
        wait_until_settled().await;
        commit_texts(&log, &[&"secret".repeat(100_000), "secret", "secret"]).await;
        let stream = old.stream.get_id();
        let keys = [
            MANIFEST_KEY,
            "blobs/t/1-2",
            &old.get_slot_key(1),
            &old.get_slot_key(3),
            &stream.get_trim_key(),
        ];
        bucket.overwrite_object(keys[index], Some("damaged secret".into()));

        let tombstone = match keys[index] {
            MANIFEST_KEY => erase_damaged_manifest(&new, &old).await,
            _ => new
                .log
                .erase_tenant(new.read_manifest("t").await, Default::default())
                .await
                .unwrap(),
        };
        assert!(!log.holds_read_lease());
        assert_deposed(commit_text(&log, "secret").await);
        assert!(tombstone.covers(log.get_last_position()) && tombstone.epoch > log.get_epoch());

        let recreated = new.create_tenant("t").await;
        commit_text(&recreated, "recreated").await.unwrap();
        drop(new.log.collect_stream(stream).await);
        sleep(COLLECTION_TIME).await;
        assert_eq!(list_keys_with_secret(&bucket), [""; 0], "{}", keys[index]);
        let third = TestNode::start(&bucket, 3, Default::default());
        assert_eq!(third.take_over("t").await.1, ["recreated"]);
    }
}

#[tokio::test(start_paused = true)]
async fn manifest_that_is_lost_repeatedly_never_repeats_a_position_or_an_epoch() {
    let bucket = MemoryBucket::default();
    let nodes: [_; 4] = start_nodes(&bucket);
    let mut previous = Default::default();
    for pair in nodes.windows(2) {
        let log = pair[0].create_tenant("t").await;
        let position = commit_text(&log, "record").await.unwrap();
        let (last_epoch, last_position) =
            std::mem::replace(&mut previous, (log.get_epoch(), position));
        assert!(log.get_epoch() > last_epoch && position > last_position);
        bucket.overwrite_object(MANIFEST_KEY, None);
        assert!(matches!(log.delete().await, Err(LogError::Corruption { .. })));
        erase_damaged_manifest(&pair[1], &pair[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_segment_stays_while_a_neighbour_needs_it() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    let [erased, neighbour] = [old.create_tenant("t").await, old.create_tenant("u").await];
    commit_text(&neighbour, "kept").await.unwrap();
    commit_texts(&erased, &["secret", "secret"]).await;
    let (key, original) = (old.get_slot_key(0), bucket.inspect_object(&old.get_slot_key(0)));
    bucket.overwrite_object(&key, Some("damaged".into()));
    new.log.erase_tenant(new.read_manifest("t").await, Default::default()).await.unwrap();
    assert!(new.log.collect_stream(old.stream.get_id()).await.is_err());
    sleep(COLLECTION_TIME).await;
    bucket.overwrite_object(&key, original);
    let third = TestNode::start(&bucket, 3, Default::default());
    assert_eq!(third.take_over("u").await.1, ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn intact_or_newer_manifest_is_not_claimed_as_damaged() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    old.create_tenant("t").await;
    for version in [2, 3] {
        set_format_version(&bucket, MANIFEST_KEY, version);
        let result = new.log.claim_damaged_manifest(&parse_name("t")).await;
        assert!(matches!(result, Err(LogError::Superseded { .. })));
    }
}
