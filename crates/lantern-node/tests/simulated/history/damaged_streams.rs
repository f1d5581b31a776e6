//! A tenant that cannot be opened keeps no other tenant's erased data in their shared stream.

use std::{cell::RefCell, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use lantern_api::TenantOperation::*;
use lantern_bucket::FaultProfile;
use lantern_log::{LogOptions, parse_slot_key};
use serde_json::json;
use tokio::time::sleep;

use super::{TestTenant, reused_names::ERASURE_SECONDS};
use crate::{
    harness::{create_commit, sleep_seconds},
    tenants::lost_manifests::verify_tenants,
};

const DAMAGED_ID: &str = "h3Jd8Np5Cs1Yf6Ue";
const ERASED_ID: &str = "q7Zk2Vx9Lm4Rt8Wb";

thread_local! {
    /// The keys whose writes the store refuses.
    static BLOCKED_KEYS: RefCell<Vec<String>> = RefCell::default();
}

/// Returns the offset of `text` in `object`.
fn find_text(object: &[u8], text: &str) -> Option<usize> {
    object.windows(text.len()).position(|window| window == text.as_bytes())
}

/// Returns the keys of the objects that contain [`ERASED_ID`].
fn list_erased_row_keys(tenant: &TestTenant) -> Vec<String> {
    let (store, mut keys) = (&tenant.cluster.store, tenant.cluster.store.inspect_keys(""));
    keys.retain(|key| find_text(&store.inspect_object(key).unwrap(), ERASED_ID).is_some());
    keys
}

/// Purges `tenant` and kills the node. Then changes a byte of [`DAMAGED_ID`] in each object of the
/// stream, or with `damages_directory` one of that object's directory. Returns the original objects.
async fn purge_and_damage(
    tenant: &TestTenant,
    damages_directory: bool,
) -> Vec<(String, Option<Bytes>)> {
    let (store, mut originals) = (&tenant.cluster.store, Vec::new());
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.cluster.kill_node(0);
    for key in store.inspect_keys("streams/") {
        let original = store.inspect_object(&key).unwrap();
        if let Some(offset) = find_text(&original, DAMAGED_ID) {
            let mut object = original.to_vec();
            object[if damages_directory { 55 } else { offset }] ^= 1;
            store.overwrite_object(&key, Some(object.into()));
            originals.push((key, Some(original)));
        }
    }
    tenant.cluster.start_nodes([0]).await;
    originals
}

#[lantern_virtual_time::test]
async fn damaged_batch_keeps_no_segment_of_another_tenant() {
    // Forty rounds fill packs, and most of their segments have a batch of each tenant.
    for (round_count, damages_directory) in [(0, false), (40, false), (40, true)] {
        let tenant = TestTenant::start(0).await;
        let neighbour = tenant.with_name("neighbour");
        neighbour.call_operation(PutSchema, json!({})).await;
        for index in 0..round_count {
            let ids = [index.to_string(), format!("{ERASED_ID}{index}")];
            tokio::join!(neighbour.upsert_row(&ids[0], "text"), tenant.upsert_row(&ids[1], "text"));
        }
        // The next pack must not reach the damaged batch, since it would be damaged too.
        let get_last_slot = || {
            let keys = tenant.cluster.store.inspect_keys("streams/");
            keys.iter().filter_map(|key| parse_slot_key(key)).max().map_or(0, |slot| slot.0)
        };
        sleep_seconds(1).await;
        while get_last_slot() % LogOptions::default().pack_slot_count > 8 {
            neighbour.upsert_row(&format!("slot{}", get_last_slot()), "text").await;
        }
        for id in ["first", DAMAGED_ID, "last"] {
            neighbour.upsert_row(id, "text").await;
        }
        let expected = neighbour.list_ids(json!({})).await;
        tenant.upsert_row(ERASED_ID, "text").await;
        let originals = purge_and_damage(&tenant, damages_directory).await;
        let keys = tenant.cluster.store.inspect_keys("streams/");
        assert_eq!(keys.iter().any(|key| key.contains("/packs/")), round_count > 0);
        assert_eq!(neighbour.get_error_code(Describe, json!({})).await, "corruption");
        sleep_seconds(ERASURE_SECONDS).await;
        let damaged_keys = Vec::from_iter(originals.iter().map(|(key, _)| key));
        assert_eq!(list_erased_row_keys(&tenant), [""; 0], "damaged: {damaged_keys:?}");
        let report = verify_tenants(&tenant.cluster, &[]).await;
        assert!(report.damaged_objects.keys().all(|key| damaged_keys.contains(&key)), "{report:?}");

        // Without the packs, the repaired tenant needs every redacted segment.
        if damages_directory {
            let packs = keys.into_iter().filter(|key| key.contains("/packs/"));
            tenant.write_objects(packs.map(|key| (key, None)));
        }
        tenant.write_objects(originals);
        tenant.crash_node().await;
        assert_eq!(neighbour.list_ids(json!({})).await, expected);
    }
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: a damaged segment is never rewritten")]
async fn damaged_segment_keeps_no_batch_of_another_tenant() {
    let tenant = TestTenant::start(0).await;
    let neighbour = tenant.with_name("neighbour");
    neighbour.call_operation(PutSchema, json!({})).await;
    // The first commit takes a segment of its own, and the others share the next one.
    tokio::join!(
        biased;
        tenant.upsert_row("first", "text"),
        neighbour.upsert_row(DAMAGED_ID, "text"),
        tenant.upsert_row(ERASED_ID, "text")
    );
    let originals = purge_and_damage(&tenant, false).await;
    sleep_seconds(ERASURE_SECONDS).await;
    let keys = list_erased_row_keys(&tenant);
    let is_damaged = |key: &String| originals.iter().any(|(other, _)| other == key);
    assert!(keys.iter().all(|key| is_damaged(key) && parse_slot_key(key).is_some()), "{keys:?}");
    assert!(keys.is_empty(), "known issue: a damaged segment is never rewritten");
}

#[lantern_virtual_time::test]
async fn damaged_tenant_keeps_no_erased_row_after_the_end_of_its_stream() {
    for has_late_batches in [false, true] {
        let tenant = TestTenant::start(0).await;
        let (cluster, neighbour) = (&tenant.cluster, tenant.with_name("neighbour"));
        let store = &cluster.store;
        neighbour.call_operation(PutSchema, json!({})).await;
        neighbour.upsert_row("first", "text").await;
        sleep_seconds(1).await;
        // The uploads of these commits land up to 40 s after the crash, so most are after the fence.
        let (held_write_probability, max_hold_ms) = (1.0, 40_000.0);
        let profile = FaultProfile::STANDARD;
        store.set_profile(FaultProfile { held_write_probability, max_hold_ms, ..profile });
        let commits = (0..20).map(async |index| {
            sleep(Duration::from_millis(30 * index)).await;
            let (name, id) = match has_late_batches && index % 2 == 1 {
                true => (neighbour.name, index.to_string()),
                false => (tenant.name, format!("{ERASED_ID}{index}")),
            };
            cluster.send_request(0, name, Commit, &create_commit(&id)).await
        });
        tokio::join!(join_all(commits), async {
            sleep(Duration::from_millis(600)).await;
            cluster.kill_node(0);
        });
        store.set_profile(profile);
        let originals =
            tenant.replace_objects("tenants/neighbour/manifest", Some("damaged".into()));
        cluster.start_nodes([0]).await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        sleep_seconds(45).await;
        assert!(!list_erased_row_keys(&tenant).is_empty());
        sleep_seconds(ERASURE_SECONDS).await;
        assert_eq!(list_erased_row_keys(&tenant), [""; 0], "has_late_batches: {has_late_batches}");
        let report = verify_tenants(cluster, &[]).await;
        assert_eq!(Vec::from_iter(report.damaged_objects.keys()), [&originals[0].0]);

        // The redacted segments prevent neither the repair nor the collection of their stream.
        tenant.write_objects(originals);
        tenant.crash_node().await;
        assert!(neighbour.list_ids(json!({})).await.as_array().unwrap().contains(&"first".into()));
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(!tenant.is_stored("REDACTED"));
    }
}

/// The store ignores `If-Match` on a missing key, as MinIO does.
#[lantern_virtual_time::test]
async fn redaction_that_a_trim_overtakes_leaves_no_recreated_segment() {
    let tenant = TestTenant::start(0).await;
    let store = &tenant.cluster.store;
    let [intact, later] = ["intact", "later"].map(|name| tenant.with_name(name));
    for other in [&intact, &later] {
        other.call_operation(PutSchema, json!({})).await;
    }
    tenant.upsert_row(DAMAGED_ID, "text").await;
    for index in 0..3 {
        sleep_seconds(1).await;
        let ids = [format!("first{index}"), format!("{ERASED_ID}{index}"), index.to_string()];
        // The first commit takes a segment of its own, and the others share the next one.
        tokio::join!(
            biased;
            intact.upsert_row(&ids[0], "text"),
            tenant.upsert_row(&ids[1], "text"),
            intact.upsert_row(&ids[2], "text")
        );
    }
    sleep_seconds(1).await;
    later.upsert_row(DAMAGED_ID, "text").await;
    purge_and_damage(&intact, false).await;
    assert_eq!(tenant.get_error_code(Describe, json!({})).await, "corruption");
    store.set_profile(FaultProfile { ignored_if_match_probability: 1.0, ..FaultProfile::STANDARD });
    // Only a redaction writes a segment of the sealed stream.
    let stream_keys = list_erased_row_keys(&tenant);
    BLOCKED_KEYS.set(stream_keys.clone());
    store.set_write_filter(|key| {
        BLOCKED_KEYS.with_borrow(|keys| !keys.iter().any(|blocked_key| blocked_key == key))
    });
    sleep_seconds(300).await;

    tenant.call_operation(Delete, json!({"purge": true})).await;
    for _ in 0..ERASURE_SECONDS * 10 {
        if list_erased_row_keys(&tenant).is_empty() {
            break;
        }
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(list_erased_row_keys(&tenant), [""; 0]);
    BLOCKED_KEYS.take();
    sleep_seconds(10).await;
    assert!(!list_erased_row_keys(&tenant).is_empty(), "no write has recreated {stream_keys:?}");
    sleep_seconds(ERASURE_SECONDS).await;
    assert_eq!(list_erased_row_keys(&tenant), [""; 0]);
}
