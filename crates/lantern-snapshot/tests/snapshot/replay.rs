//! The work of applying a log's tail is linear in its length, and its round trips are constant.

use std::sync::Arc;
use std::time::Duration;

use lantern_api::Position;
use lantern_bucket::FaultProfile;
use lantern_run::{BulkPatch, RowPatch, TenantSchema};
use lantern_snapshot::{Change, Effect, RowLocation, Snapshot};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::allocations::count_allocated_bytes;
use crate::fixture::{Fixture, commit, delete_edges, put_edge, put_row};

/// Returns a patch at `position` that sets the field `name` to that number.
fn patch_rows(ids: impl IntoIterator<Item = String>, name: &str, position: u64) -> Effect {
    let patch = Arc::new(RowPatch([(name.into(), Some(position.to_string().into()))].into()));
    let ids = ids.into_iter().map(Into::into).collect();
    Effect::PatchRows(Arc::new(BulkPatch { ids, version: Position(position), patch }))
}

fn drop_field(schema: &mut TenantSchema, name: &str) -> Effect {
    *schema = schema.drop_field(name);
    Effect::SetSchema(Arc::new(schema.clone()))
}

/// Returns `change_count` changes, from position 2 on.
fn create_tail(change_count: u64, mut get_effects: impl FnMut(u64) -> Vec<Effect>) -> Vec<Change> {
    let create_change =
        |number| Change { position: Position(number), effects: get_effects(number), request: None };
    (2..change_count + 2).map(create_change).collect()
}

/// Returns ascending ids that prefix compression does not shorten much.
fn format_id(number: u64) -> String {
    format!("{number:06}{}", "x".repeat(200))
}

async fn read_fields(snapshot: &Snapshot, number: u64) -> Value {
    let rows = snapshot.get_rows(&[&format_id(number)], &[]).await.unwrap();
    lantern_api::parse_json(&rows[0].as_ref().unwrap().fields).unwrap()
}

/// Checks that four times the `size` takes less than six times the work.
async fn assert_linear_work(size: u64, measure_work: impl AsyncFn(u64) -> usize) {
    let (small_work, large_work) = (measure_work(size).await, measure_work(4 * size).await);
    assert!(large_work < 6 * small_work, "the work rose from {small_work} to {large_work}");
}

#[lantern_virtual_time::test]
async fn bulk_patches_between_edge_writes_take_linear_work() {
    assert_linear_work(200, async |change_count| {
        let rows = (0..10).map(|number| put_row(&format_id(number), "{}")).collect();
        let snapshot = commit(&Fixture::new().create_snapshot(), rows).await;
        let tail = create_tail(change_count, |position| {
            let patch = patch_rows((0..10).map(format_id), "n", position);
            vec![patch, put_edge(&position.to_string(), "x", "target")]
        });
        let (snapshot, byte_count) = count_allocated_bytes(snapshot.apply(&tail)).await;
        assert_eq!(read_fields(&snapshot.unwrap(), 3).await, json!({"n": change_count + 1}));
        byte_count
    })
    .await;
}

#[lantern_virtual_time::test]
async fn field_drops_between_row_writes_take_linear_work() {
    assert_linear_work(100, async |change_count| {
        let (snapshot, mut schema) = (Fixture::new().create_snapshot(), TenantSchema::default());
        let tail = create_tail(change_count, |position| {
            vec![put_row(&format_id(position), r#"{"a":1,"b":2}"#), drop_field(&mut schema, "a")]
        });
        let (snapshot, byte_count) = count_allocated_bytes(snapshot.apply(&tail)).await;
        assert_eq!(read_fields(&snapshot.unwrap(), change_count + 1).await, json!({"b": 2}));
        byte_count
    })
    .await;
}

#[lantern_virtual_time::test]
async fn edge_deletions_without_a_label_take_linear_work() {
    assert_linear_work(500, async |deletion_count| {
        let fixture = Fixture::new();
        let edges = (0..10 * deletion_count).map(|number| put_edge("hub", "x", &format_id(number)));
        let snapshot = commit(&fixture.create_snapshot(), edges.collect()).await;
        let deletions = (0..deletion_count)
            .map(|number| delete_edges(Some("hub"), Some(&format_id(7 * number))));
        let snapshot = commit(&fixture.compact(&snapshot, 0).await, deletions.collect()).await;
        let (usage, byte_count) = count_allocated_bytes(snapshot.measure_usage()).await;
        assert_eq!(usage.unwrap().edge_count, 9 * deletion_count);
        byte_count
    })
    .await;
}

#[lantern_virtual_time::test]
async fn bulk_patches_and_schema_changes_share_their_round_trips() {
    let fixture = Fixture::new();
    let rows = (0..130_000).map(|number| put_row(&format_id(number), "{}")).collect();
    let stored = fixture.compact(&commit(&fixture.create_snapshot(), rows).await, 0).await;
    fixture.bucket.set_profile(FaultProfile::STANDARD);
    let mut schema = TenantSchema::default();
    let patches =
        create_tail(128, |position| vec![patch_rows([format_id(1000 * position)], "n", position)]);
    let overwrites = create_tail(128, |position| {
        let row = put_row(&format_id(1000 * position), &json!({"n": position}).to_string());
        vec![row, drop_field(&mut schema, "other")]
    });
    for tail in [patches, overwrites] {
        let (snapshot, start_time) = (fixture.reopen(&stored).await, Instant::now());
        let snapshot = snapshot.apply(&tail).await.unwrap();
        let virtual_duration = start_time.elapsed();
        assert!(virtual_duration < Duration::from_secs(1), "{virtual_duration:?}");
        assert_eq!(read_fields(&snapshot, 5000).await, json!({"n": 5}));
        assert_eq!(snapshot.get_row_count(), 130_000);
    }
}

#[lantern_virtual_time::test]
async fn large_rows_among_small_ones_do_not_enlarge_a_batch() {
    let (fixture, large_fields) = (Fixture::new(), json!({"a": "x".repeat(100_000)}).to_string());
    let get_fields = |number| if (9000..9800).contains(&number) { &large_fields[..] } else { "{}" };
    let rows = (0..100_000).map(|number| put_row(&format!("{number:06}"), get_fields(number)));
    let snapshot = commit(&fixture.create_snapshot(), rows.collect()).await;
    let snapshot = fixture.compact(&snapshot, 0).await;
    let locations = (0..20_000).map(|ordinal| RowLocation { part_index: 0, ordinal });
    let mut reader = snapshot.create_row_reader(locations, &[]);
    let (mut ids, mut batch_count) = (Vec::new(), 0);
    while let Some(batch) = reader.read_batch().await.unwrap() {
        let batch_bytes: usize = batch.iter().map(|(_, row)| row.get_byte_count()).sum();
        assert!(batch_bytes <= 32 << 20, "{batch_bytes}");
        ids.extend(batch.iter().map(|(_, row)| row.id.parse::<u32>().unwrap()));
        batch_count += 1;
    }
    assert!(ids.into_iter().eq(0..20_000) && batch_count < 20, "{batch_count} batches");
}
