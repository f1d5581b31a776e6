//! A tenant that cannot be recovered is deleted all the same.

use std::time::Duration;

use lantern_api::{Epoch, Position};
use lantern_bucket::{Priority, simulated::MemoryBucket};
use lantern_log::{Log, LogError, Manifest, StoredManifest, TenantLog};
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

#[lantern_virtual_time::test]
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

#[lantern_virtual_time::test]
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

#[lantern_virtual_time::test]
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

#[lantern_virtual_time::test]
async fn intact_or_newer_manifest_is_not_claimed_as_damaged() {
    let bucket = MemoryBucket::default();
    let [old, new] = start_nodes(&bucket);
    old.create_tenant("t").await;
    for version in [5, 6] {
        set_format_version(&bucket, MANIFEST_KEY, version);
        let result = new.log.claim_damaged_manifest(&parse_name("t")).await;
        assert!(matches!(result, Err(LogError::Superseded { .. })));
    }
}

/// Erases the tenant of `log`, and checks that the tombstone is above its position and its epoch.
async fn erase_tenant(node: &TestNode, log: &TenantLog, has_manifest: bool) -> StoredManifest {
    let tombstone = if has_manifest {
        node.log.erase_tenant(node.read_manifest("t").await, Default::default()).await
    } else {
        let object = node.bucket.get(MANIFEST_KEY, Priority::Log).await.unwrap().unwrap();
        let (etag, damage) = (Some(&object.etag), "damaged".into());
        node.bucket.compare_and_swap(MANIFEST_KEY, etag, damage, Priority::Log).await.unwrap();
        let claim = node.log.claim_damaged_manifest(log.get_tenant()).await.unwrap();
        claim.erase_tenant(Epoch(0), [log.get_stream().get_id()].into(), Default::default()).await
    };
    let tombstone = tombstone.unwrap();
    assert!(tombstone.covers(log.get_last_position()) && tombstone.epoch > log.get_epoch());
    tombstone
}

#[lantern_virtual_time::test]
async fn repeated_erasures_of_a_restored_name_stay_behind_the_clock() {
    let nodes: [_; 5] = start_nodes(&MemoryBucket::default());
    let (position, epoch) = nodes[0].log.get_recovery_origin();
    nodes[0].log.reserve_name(&parse_name("t"), None, position, epoch).await.unwrap();
    for (pair, has_manifest) in nodes.windows(2).zip([true, false, false, true]) {
        let log = pair[0].create_tenant("t").await;
        commit_text(&log, "record").await.unwrap();
        // This bucket has no latency, so the creation and the commit were faster than the clock.
        sleep(Duration::from_millis(50)).await;
        let tombstone = erase_tenant(&pair[1], &log, has_manifest).await;
        let (position, epoch) = pair[1].log.get_recovery_origin();
        assert!(tombstone.checkpoint_position <= position && tombstone.epoch <= epoch);
    }
}

/// A restore by a host with a wrong clock has put the name ahead, or the clock has stepped back.
#[lantern_virtual_time::test]
async fn name_ahead_of_the_clock_repeats_no_position_and_gains_no_lead() {
    for lead in [3_600_000_000, 3 * Log::POSITIONS_PER_ERA] {
        let [old, new] = start_nodes(&MemoryBucket::default());
        let position = old.log.get_recovery_origin().0.0 + lead;
        let epoch = Epoch(position / Log::POSITIONS_PER_EPOCH);
        old.log.reserve_name(&parse_name("t"), None, Position(position), epoch).await.unwrap();
        let tombstone = erase_tenant(&new, &old.create_tenant("t").await, false).await;
        assert!(tombstone.checkpoint_position.0 <= new.log.get_recovery_origin().0.0 + lead);
    }
}

/// Writes a tombstone without a position record, as an earlier release does.
async fn write_unrecorded_tombstone(node: &TestNode, position: u64) {
    let reserved =
        node.log.reserve_name(&parse_name("t"), None, Position(0), Epoch(0)).await.unwrap();
    let (checkpoint_position, epoch) =
        (Position(position), Epoch(position / Log::POSITIONS_PER_EPOCH));
    let tombstone = Manifest { checkpoint_position, epoch, ..Manifest::clone(&reserved) };
    node.log.write_unowned_manifest(Some(&reserved), tombstone).await.unwrap();
}

#[lantern_virtual_time::test]
async fn erasure_passes_the_eras_that_an_earlier_release_has_entered() {
    for era_count in 1..=3 {
        let bucket = MemoryBucket::default();
        let [old, new] = start_nodes(&bucket);
        let clock_era = old.log.get_recovery_origin().0.0 / Log::POSITIONS_PER_ERA;
        for era in clock_era + 1..=clock_era + era_count {
            bucket.overwrite_object(&format!("eras/t/{era}"), Some(Default::default()));
        }
        let era_start = (clock_era + era_count) * Log::POSITIONS_PER_ERA;
        write_unrecorded_tombstone(&old, era_start + Log::POSITIONS_PER_ERA / 2).await;
        erase_tenant(&new, &old.create_tenant("t").await, false).await;
    }
}

#[lantern_virtual_time::test]
async fn checkpoint_that_passes_a_multiple_of_five_million_is_recorded() {
    let [old, new] = start_nodes(&MemoryBucket::default());
    let position = (old.log.get_recovery_origin().0.0 + 3_600_000_000).next_multiple_of(5_000_000);
    write_unrecorded_tombstone(&old, position - 2).await;
    let log = old.create_tenant("t").await;
    commit_text(&log, "record").await.unwrap();
    checkpoint_all(&log).await;
    erase_tenant(&new, &log, false).await;
}
