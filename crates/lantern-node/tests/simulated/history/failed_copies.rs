//! The objects of a failed copy are erased although a new tenant has taken the target's name.

use bytes::Bytes;
use lantern_api::TenantOperation::*;
use lantern_bucket::FaultProfile;
use serde_json::json;

use super::TestTenant;
use crate::harness::sleep_seconds;

impl TestTenant {
    /// Returns a tenant whose creation has made a copy fail, and the objects of that copy.
    pub(super) async fn create_during_copy() -> (Self, Vec<(String, Option<Bytes>)>) {
        let source = Self::start(0).await;
        let text =
            String::from_iter((0..20_000).map(|_| source.cluster.runtime.random_u64().to_string()));
        source.upsert_row("row", &text).await;
        source.call_operation(Checkpoint, json!({})).await;
        let (target, store) = (source.with_name("target"), &source.cluster.store);
        // The copy needs seconds for this row, so the creation always overtakes it.
        store.set_profile(FaultProfile { link_bytes_per_second: 200e3, ..FaultProfile::STANDARD });
        let request = json!({"request_id": "copy", "target": target.name});
        let copy =
            target.get_error_code(CopyFrom { source: source.name.parse().unwrap() }, request);
        let create = async {
            while store.inspect_object("tenants/target/manifest").is_none() {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            target.call_operation(PutSchema, json!({})).await
        };
        assert_eq!(tokio::join!(copy, create).0, "tenant_exists");
        store.set_profile(FaultProfile::STANDARD);
        let keys = store.inspect_keys("runs/target/");
        assert!(!keys.is_empty());
        (target, keys.iter().map(|key| (key.clone(), store.inspect_object(key))).collect())
    }

    /// Commits every 10 s for `seconds`, so that no new epoch starts a collection.
    pub(super) async fn commit_periodically(&self, seconds: u64) {
        for _ in 0..seconds / 10 {
            let commit = self.commit_operations([json!({"op": "upsert", "id": "periodic"})]);
            tokio::join!(commit, sleep_seconds(10));
        }
    }

    pub(super) fn has_any_object(&self, objects: &[(String, Option<Bytes>)]) -> bool {
        objects.iter().any(|(key, _)| self.cluster.store.inspect_object(key).is_some())
    }
}

#[lantern_virtual_time::test]
async fn first_tenant_of_a_name_erases_the_objects_of_a_failed_copy() {
    let (target, objects) = TestTenant::create_during_copy().await;
    target.upsert_row("kept", "text").await;
    target.call_operation(Checkpoint, json!({})).await;
    target.commit_periodically(900).await;
    assert!(!target.has_any_object(&objects));
    target.crash_node().await;
    assert_eq!(target.list_ids(json!({})).await, json!(["kept", "periodic"]));
}

#[lantern_virtual_time::test]
async fn late_object_of_a_failed_copy_is_erased_under_an_open_tenant() {
    let is_erased = async |delay_seconds| {
        let (target, objects) = TestTenant::create_during_copy().await;
        target.replace_objects("runs/target/", None);
        target.commit_periodically(delay_seconds).await;
        target.write_objects(objects.clone());
        target.commit_periodically(900).await;
        target.cluster.kill_node(0);
        !target.has_any_object(&objects)
    };
    assert!(is_erased(10).await);
    assert!(is_erased(300).await, "a late object of a failed copy stays under an open tenant");
}

#[lantern_virtual_time::test]
async fn copy_that_resolve_has_aborted_fails_although_its_source_is_recreated() {
    let source = TestTenant::start(super::DAY_SECONDS).await;
    let text =
        String::from_iter((0..200_000).map(|_| source.cluster.runtime.random_u64().to_string()));
    for (index, text) in text.as_bytes().chunks(400_000).enumerate() {
        source.upsert_row(&index.to_string(), str::from_utf8(text).unwrap()).await;
    }
    source.call_operation(Checkpoint, json!({})).await;
    let (target, store) = (source.with_name("target"), &source.cluster.store);
    // The copy needs seconds for these rows, so the source is recreated before it ends.
    store.set_profile(FaultProfile { link_bytes_per_second: 300e3, ..FaultProfile::STANDARD });
    let request = json!({"request_id": "copy", "target": target.name});
    let copy = target.get_error_code(CopyFrom { source: source.name.parse().unwrap() }, request);
    let recreate = async {
        while store.inspect_object("tenants/target/manifest").is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        let reply = source.call_operation(Resolve, json!({"request_id": "copy"})).await;
        assert!(reply.to_string().contains("aborted"), "{reply}");
        source.call_operation(Delete, json!({})).await;
        source.call_operation(PutSchema, json!({})).await;
        assert_eq!(target.list_ids(json!({})).await, "tenant_not_found");
    };
    assert_eq!(tokio::join!(copy, recreate).0, "tenant_not_found");
    assert_eq!(target.list_ids(json!({})).await, "tenant_not_found");
}
