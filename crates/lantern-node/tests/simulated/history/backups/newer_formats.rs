//! The `verify` of an earlier release tells a newer format from damage.

use lantern_api::TenantOperation::PutSchema;
use lantern_log::{
    format::{SlotObject, StoredRecord},
    parse_slot_key,
};
use serde_json::json;

use super::{TestTenant, read_objects};

/// Build `f51facf` reports an unknown record type inside type 4 as damage.
#[tokio::test(start_paused = true)]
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
            assert!(record[0] != 4 || record[9] <= 4, "type 4 wraps a type that format 2 lacks");
        }
    }
}
