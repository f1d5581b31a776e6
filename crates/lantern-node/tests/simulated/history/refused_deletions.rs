//! Keys that the store refuses to delete keep no other tenant's data.

use lantern_api::TenantOperation::*;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
async fn undeletable_keys_block_no_other_erasure() {
    for held_key_count in [1, 2500] {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        let store = &tenant.cluster.store;
        store.set_deletion_filter(|key| !key.starts_with("runs/held/"));
        for (name, key_count) in [("held", held_key_count), ("other", 2500)] {
            let deleted = tenant.with_name(name);
            deleted.call_operation(PutSchema, json!({})).await;
            let keys = (0..key_count).map(|index| format!("runs/{name}/1-{index:016x}"));
            deleted.write_objects(keys.map(|key| (key, Some("run".into()))));
            deleted.call_operation(Delete, json!({"purge": true})).await;
            sleep_seconds(10).await;
        }
        // The second purge needs a collection that starts only when the first has ended.
        for id in ["q7Zk2Vx9Lm4Rt8Wb", "h3Jd8Np5Cs1Yf6Ue"] {
            tenant.commit_operations([json!({"op": "upsert", "id": id})]).await;
            // This stores the preceding records in an archive, which only a collection deletes.
            let fields = json!({"text": "x".repeat(100_000)});
            tenant.commit_operations([json!({"op": "upsert", "id": "a", "fields": fields})]).await;
            tenant.call_operation(Checkpoint, json!({})).await;
            tenant.commit_operations([json!({"op": "delete", "id": id})]).await;
            assert!(tenant.is_stored(id));
            tenant.call_operation(Purge, json!({})).await;
            tenant.commit_periodically(900).await;
            assert!(!tenant.is_stored(id), "{id}, {held_key_count} undeletable keys");
            assert_eq!(store.inspect_keys("runs/other/").len(), 0);
        }
        assert_eq!(store.inspect_keys("runs/held/").len(), held_key_count);
        store.set_deletion_filter(|_| true);
        sleep_seconds(120).await;
        assert_eq!(store.inspect_keys("runs/held/").len(), 0);
        tenant.cluster.kill_node(0);
    }
}
