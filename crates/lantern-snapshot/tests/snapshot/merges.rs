//! Writes that arrive while a merge runs, and the memory of a merge.

use std::sync::Arc;

use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_run::{BuildOptions, BulkPatch, CompactString, Direction, Row, RowPatch, TenantSchema};
use lantern_scheduler::{MemoryLedger, MemoryUse, TenantKey};
use lantern_snapshot::{Effect, Snapshot, get_state_write_version};
use serde_json::json;

use crate::fixture::{
    Fixture, commit, create_scan, delete_edges, list_part_ids, put_edge, put_row,
};

#[lantern_virtual_time::test]
async fn merge_decompresses_few_large_patched_rows_at_a_time() {
    let fixture = Fixture::new();
    let ids: Vec<CompactString> = (100..200).map(|index| index.to_string().into()).collect();
    let fields = json!({"text": "x".repeat(900_000)}).to_string();
    let rows = ids.iter().map(|id| put_row(id, &fields)).collect();
    let snapshot = fixture.compact(&commit(&fixture.create_snapshot(), rows).await, 0).await;
    let patch = Arc::new(RowPatch([("is_public".into(), Some("true".into()))].into()));
    let patch = BulkPatch { ids, version: snapshot.get_position().next(), patch };
    let snapshot = commit(&snapshot, vec![Effect::PatchRows(patch.into())]).await;
    // A read reserves its decompressed rows in the current account, and fails if they do not fit.
    let account = MemoryLedger::new(32 << 20).open_account(TenantKey::NODE, MemoryUse::Request);
    assert_eq!(account.attach_to(fixture.compact(&snapshot, 0)).await.get_row_count(), 100);
}

/// A run without edges once inherited pending deletions but got no newer ones, and a later merge
/// took its stale chain for the complete one.
#[lantern_virtual_time::test]
async fn edge_deleted_during_a_merge_with_an_edgeless_run_stays_deleted() {
    let fixture = Fixture::new();
    let options = || fixture.create_build_options(0);
    let scan = create_scan(Direction::Outgoing, None, 10);

    // The only edge of the first part is dead, so its run has none.
    let mut checkpoint =
        commit(&fixture.create_snapshot(), vec![put_row("a", "{}"), put_edge("a", "x", "b")]).await;
    let first_ids = list_part_ids(&checkpoint);
    let _reservation = checkpoint.reserve_parts(&first_ids).unwrap();
    checkpoint =
        commit(&checkpoint, vec![delete_edges(Some("a"), None), put_edge("c", "x", "d")]).await;
    let mut second_ids = list_part_ids(&checkpoint);
    second_ids.retain(|id| !first_ids.contains(id));

    let mut live = checkpoint.clone();
    let mut merges = Vec::new();
    for part_ids in [first_ids, second_ids] {
        merges.push(checkpoint.merge_parts(&part_ids, &options()).await.unwrap());
    }
    for _ in 0..6 {
        live = commit(&live, vec![delete_edges(Some("unrelated"), None)]).await;
    }
    for merge in &merges {
        (checkpoint, live) =
            (checkpoint.replace_parts(merge).unwrap(), live.replace_parts(merge).unwrap());
    }
    // The scan resolves the long chain of the second run, which then gets one new batch.
    assert_eq!(live.scan_edges(&scan).await.unwrap().len(), 1);
    live = commit(&live, vec![delete_edges(Some("c"), None)]).await;

    let merge = checkpoint.merge_parts(&list_part_ids(&checkpoint), &options()).await.unwrap();
    let merged = live.replace_parts(&merge).unwrap();
    assert_eq!(merged.scan_edges(&scan).await.unwrap().len(), 0);
}

#[lantern_virtual_time::test]
async fn state_has_its_row_files_and_its_write_version() {
    for write_version in [5, 6] {
        let fixture = Fixture::new();
        let fields = json!({"text": "x".repeat(600_000)}).to_string();
        let rows = vec![put_row("a", &fields), put_row("b", &fields)];
        let snapshot = commit(&fixture.create_snapshot(), rows).await;
        let options = BuildOptions { write_version, ..fixture.create_build_options(0) };
        let merge = snapshot.merge_parts(&list_part_ids(&snapshot), &options).await.unwrap();
        let snapshot = snapshot.replace_parts(&merge).unwrap();
        let state = snapshot
            .encode_state("marks", None, write_version, Priority::Checkpoint)
            .await
            .unwrap();
        assert_eq!(get_state_write_version(&state.bytes), write_version);
        assert!(state.object_keys.iter().any(|key| key.ends_with(".rows")));
        let reopened =
            Snapshot::open(fixture.create_store(), snapshot.get_position(), &state.bytes).unwrap();
        let row = reopened.get_rows(&["b"], &[]).await.unwrap().remove(0).unwrap();
        assert_eq!(row.fields, fields);
    }
}

#[lantern_virtual_time::test]
async fn output_of_a_merge_counts_the_edges_that_were_deleted_and_resolved_meanwhile() {
    let fixture = Fixture::new();
    let edges = vec![put_edge("a", "x", "b"), put_edge("c", "x", "d")];
    let snapshot = fixture.compact(&commit(&fixture.create_snapshot(), edges).await, 0).await;
    let part_ids = list_part_ids(&snapshot);
    let merge = snapshot.merge_parts(&part_ids, &fixture.create_build_options(0)).await.unwrap();
    let snapshot = commit(&snapshot, vec![delete_edges(Some("a"), None)]).await;
    snapshot.resolve_edge_deletions(part_ids[0], Priority::Checkpoint).await.unwrap();
    let parts = snapshot.replace_parts(&merge).unwrap().get_part_statistics();
    assert_eq!(parts.iter().map(|part| part.dead_edge_count).sum::<u32>(), 1);
}

/// A merge that has waited for memory has a snapshot from before the end of a compaction.
#[lantern_virtual_time::test]
async fn merge_inherits_no_quantizer_of_a_run_that_a_later_snapshot_has_replaced() {
    let fixture = Fixture::new();
    let additions = json!({"vectors": {"vector": {"dimensions": 8, "metric": "euclidean"}}});
    let schema = TenantSchema::default()
        .add_fields(&serde_json::from_value(additions).unwrap(), &[])
        .unwrap();
    let field_id = schema.vectors["vector"].id;
    let create_rows = |prefix: &str| {
        Vec::from_iter((0..500).map(|index| {
            let values = (1..=8).map(|factor| ((index * factor) as f32).sin());
            let vector = Vec::from_iter(values.flat_map(f32::to_le_bytes)).into();
            let (id, vectors) = (format!("{prefix}{index}"), [(field_id, vector)].into());
            Effect::PutRow(Arc::new(Row::new(id.as_str(), Position(1), "{}".into(), vectors)))
        }))
    };
    let snapshot = commit(&fixture.create_snapshot(), vec![Effect::SetSchema(schema.into())]).await;
    let snapshot = fixture.compact(&commit(&snapshot, create_rows("old")).await, 0).await;
    let old_ids = list_part_ids(&snapshot);
    let snapshot = commit(&snapshot, create_rows("new")).await;
    snapshot.prefetch_headers().await.unwrap();
    let mut new_ids = list_part_ids(&snapshot);
    new_ids.retain(|id| !old_ids.contains(id));
    let inherits_quantizer = async || {
        let options =
            BuildOptions { max_dead_file_fraction: Some(0.3), ..fixture.create_build_options(0) };
        let merge = snapshot.merge_parts(&new_ids, &options).await.unwrap();
        merge.list_runs().any(|run| run.get_reference().summary.has_inherited_quantizer)
    };
    assert!(inherits_quantizer().await);
    let reservation = snapshot.reserve_parts(&old_ids).unwrap();
    let merge = snapshot.merge_parts(&old_ids, &fixture.create_build_options(0)).await.unwrap();
    snapshot.replace_parts(&merge).unwrap();
    drop(reservation);
    assert!(!inherits_quantizer().await);
}
