//! Restores and checks of a backup over links on which large transfers are near their timeout.

use lantern_api::TenantOperation::*;
use lantern_bucket::{FaultProfile, MemoryBucket};
use serde_json::json;

use super::{TestTenant, read_objects};

/// A link of 10 Mbit/s.
const SLOW_LINK: FaultProfile =
    FaultProfile { shared_link_bytes_per_second: 1.25e6, ..FaultProfile::NONE };

async fn back_up_full_size_objects() -> (TestTenant, MemoryBucket) {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    for id in 0..128 {
        let words = (0..20_000).map(|_| format!("{:x}", tenant.cluster.runtime.random_u128()));
        tenant.upsert_row(&id.to_string(), &words.collect::<String>()).await;
    }
    tenant.call_operation(Compact, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    (tenant, backup)
}

#[lantern_virtual_time::test]
async fn restore_succeeds_over_a_link_on_which_concurrent_downloads_would_time_out() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    for index in 0..32 {
        let other = tenant.with_name(format!("tenant-{index}").leak());
        other.call_operation(PutSchema, json!({})).await;
        let words = (0..20_000).map(|_| format!("{:x}", tenant.cluster.runtime.random_u128()));
        for id in 0..8 {
            other.upsert_row(&id.to_string(), &words.clone().collect::<String>()).await;
        }
        other.call_operation(Compact, json!({})).await;
    }
    let size = tenant.write_backup(&backup).await.unwrap().uploaded_bytes;
    let shared_link_bytes_per_second = size as f64 / 45.0;
    backup.set_profile(FaultProfile { shared_link_bytes_per_second, ..FaultProfile::NONE });
    tenant.lose_bucket(&backup).await;
}

#[lantern_virtual_time::test]
async fn restore_of_full_size_objects_succeeds_over_a_link_of_10_megabits() {
    let (mut tenant, backup) = back_up_full_size_objects().await;
    backup.set_profile(SLOW_LINK);
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();
    let message = tenant.restore_backup(&backup, &[]).await.err();
    assert!(message.as_ref().is_none_or(|text| text.contains("timed out")), "{message:?}");
    assert_eq!(message, None, "full-size objects time out");
}

#[lantern_virtual_time::test]
async fn verify_names_a_full_size_object_of_another_size_over_a_link_of_10_megabits() {
    let (tenant, backup) = back_up_full_size_objects().await;
    backup.set_profile(SLOW_LINK);
    assert_eq!(tenant.list_damaged_keys(&backup).await, [""; 0]);
    let objects =
        read_objects(&backup, "runs/").into_iter().map(|(key, bytes)| (key, bytes.unwrap()));
    let (key, bytes) = objects.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    for content in [bytes.slice(..0), bytes.slice(..3 << 20), [&bytes[..], b"x"].concat().into()] {
        backup.overwrite_object(&key, Some(content));
        assert_eq!(tenant.list_damaged_keys(&backup).await, [key.as_str()]);
    }
}

#[lantern_virtual_time::test]
async fn restore_uploads_full_size_objects_over_a_link_of_10_megabits() {
    let (mut tenant, backup) = back_up_full_size_objects().await;
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::new(SLOW_LINK, 1);
    tenant.restore_backup(&backup, &[]).await.unwrap();
    let statistics = tenant.cluster.store.get_statistics();
    assert!(statistics.bytes_in < statistics.stored_bytes * 11 / 10, "{statistics:?}");
}
