//! Expected failures of `verify`.

use lantern_api::TenantOperation::PutSchema;
use lantern_log::{
    format::{SlotObject, StoredRecord},
    parse_slot_key,
};
use serde_json::json;

use super::{TestTenant, read_objects};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: verify does not check cluster/id")]
async fn verify_reports_a_lost_or_damaged_database_id() {
    for content in [None, Some("damaged".into())] {
        let tenant = TestTenant::start(0).await;
        tenant.cluster.store.overwrite_object("cluster/id", content);
        let keys = tenant.list_damaged_keys(&tenant.cluster.store).await;
        assert_eq!(keys, ["cluster/id"], "known issue: verify does not check cluster/id");
    }
}

/// Build `f51facf` reports an unknown record type inside type 4 as damage.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: type 4 wraps a type that format 2 lacks")]
async fn record_of_write_version_3_is_a_newer_format_for_format_2() {
    let tenant = TestTenant::start_at_version(3).await;
    tenant.call_operation(PutSchema, json!({})).await;
    tenant.upsert_row("row", "text").await;
    tenant.call_operation(PutSchema, json!({"text": {"body": {"language": "english"}}})).await;
    for (key, object) in read_objects(&tenant.cluster.store, "streams/") {
        let Some(slot) = parse_slot_key(&key) else { continue };
        let stream = key.split('/').nth(1).unwrap().parse().unwrap();
        let SlotObject::Segment(segment) =
            SlotObject::decode(stream, slot, &object.unwrap()).unwrap()
        else {
            continue;
        };
        for (_, record) in segment.batches.iter().flat_map(|batch| batch.decode_records().unwrap())
        {
            let StoredRecord::Inline(record) = record else { continue };
            assert!(
                record[0] != 4 || record[9] <= 4,
                "known issue: type 4 wraps a type that format 2 lacks"
            );
        }
    }
}
