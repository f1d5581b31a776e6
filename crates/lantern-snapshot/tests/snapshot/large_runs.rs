//! What operations read from runs that are too large to be downloaded whole.

use lantern_api::RELEASE_0_5_WRITE_VERSION;
use lantern_bucket::Priority;
use lantern_run::{Direction, EdgeScan};
use lantern_snapshot::{BaseOptions, Effect, MarksBase, Snapshot, list_state_objects};

use crate::fixture::{
    Fixture, commit, count_downloads, create_scan, delete_edges, list_part_ids, put_edge, put_row,
};

/// Returns distinct ids without long common prefixes.
fn format_id(number: u32) -> String {
    format!("{:016x}", u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

async fn count_edges(snapshot: &Snapshot, direction: Direction, node: &str) -> usize {
    snapshot.scan_edges(&create_scan(direction, Some(node), usize::MAX)).await.unwrap().len()
}

#[lantern_virtual_time::test]
async fn hub_costs_only_what_is_taken_of_it() {
    const DEGREE: u32 = 1_000_000;
    let fixture = Fixture::new();
    let mut effects: Vec<_> =
        (0..DEGREE).map(|number| put_edge(&format_id(number), "x", "hub")).collect();
    effects.push(put_edge("leaf", "x", "other"));
    let stored = fixture.compact(&commit(&fixture.create_snapshot(), effects).await, 0).await;
    assert!(stored.get_object_keys().len() > 1);

    let snapshot = fixture.reopen(&stored).await;
    let scan = EdgeScan {
        after: Some(["hub", "x", "8"]),
        ..create_scan(Direction::Incoming, Some("hub"), 10)
    };
    let page = snapshot.scan_edges(&scan).await.unwrap();
    assert!(page.len() == 10 && page.iter().all(|edge| edge.source.starts_with("8000")));
    assert!(count_downloads(&snapshot).1 < 500_000, "{:?}", count_downloads(&snapshot));

    let snapshot = fixture.reopen(&stored).await;
    let deleted = commit(&snapshot, vec![delete_edges(None, Some("hub"))]).await;
    assert_eq!(count_downloads(&deleted), (0, 0));
    assert_eq!(count_edges(&snapshot, Direction::Outgoing, &format_id(5)).await, 1);
    assert_eq!(count_edges(&deleted, Direction::Outgoing, &format_id(5)).await, 0);
    assert_eq!(count_edges(&deleted, Direction::Incoming, "hub").await, 0);
    assert!(count_downloads(&deleted).1 < 500_000, "{:?}", count_downloads(&deleted));

    let snapshot = fixture.reopen(&deleted).await;
    assert_eq!(snapshot.get_part_statistics()[0].dead_edge_count, DEGREE);
    assert_eq!(count_edges(&snapshot, Direction::Incoming, "hub").await, 0);
    assert_eq!(count_edges(&snapshot, Direction::Incoming, "other").await, 1);
    assert!(count_downloads(&snapshot).1 < 500_000, "{:?}", count_downloads(&snapshot));
}

#[lantern_virtual_time::test]
async fn large_marks_are_stored_apart_and_read_on_first_use() {
    const ROW_COUNT: u32 = 300_000;
    let fixture = Fixture::new();
    let ids: Vec<String> = (0..ROW_COUNT).map(format_id).collect();
    let effects = ids.iter().flat_map(|id| [put_row(id, "{}"), put_edge(id, "x", "")]).collect();
    let snapshot = fixture.compact(&commit(&fixture.create_snapshot(), effects).await, 0).await;
    let delete_row = |id: &String| [Effect::DeleteRow(id.into()), delete_edges(Some(id), None)];
    let snapshot = commit(&snapshot, ids.iter().step_by(3).flat_map(delete_row).collect()).await;

    let state = fixture.checkpoint(&snapshot).await;
    let open_state = |state: &bytes::Bytes| {
        assert!(state.len() < 1000);
        let opened =
            Snapshot::open(fixture.create_store(), snapshot.get_position(), state).unwrap();
        assert_eq!(opened.get_row_count(), 200_000);
        assert_eq!(count_downloads(&opened), (0, 0));
        opened
    };
    let tagged = open_state(&state);
    let second_state = fixture.encode_state(&tagged).await;
    let reopened = open_state(&second_state);

    let ids: Vec<&str> = ids.iter().map(String::as_str).collect();
    for snapshot in [tagged.clone(), reopened, fixture.compact(&tagged, 0).await] {
        let locations = snapshot.locate_rows(&ids).await.unwrap();
        assert!(locations.iter().enumerate().all(|(index, row)| row.is_some() == (index % 3 != 0)));
        assert_eq!(count_edges(&snapshot, Direction::Incoming, "").await, 200_000);
    }
}

#[lantern_virtual_time::test]
async fn successive_checkpoints_store_deltas_of_large_marks() {
    const ROW_COUNT: u32 = 400_000;
    let fixture = Fixture::new();
    let ids: Vec<String> = (0..ROW_COUNT).map(format_id).collect();
    let put_edges = |id| ["a", "b", "c", "d", "e"].map(|label| put_edge(id, label, ""));
    let effects = ids.iter().flat_map(|id| put_edges(id).into_iter().chain([put_row(id, "{}")]));
    let mut snapshot = commit(&fixture.create_snapshot(), effects.collect()).await;
    snapshot = fixture.compact(&snapshot, 0).await;
    let encode_state = async |snapshot: &Snapshot, previous: Option<MarksBase>| {
        let (key, options) =
            (fixture.create_key(), BaseOptions { previous, new_key: fixture.create_key() });
        let state = snapshot.encode_state(
            &key,
            Some(options),
            RELEASE_0_5_WRITE_VERSION,
            Priority::Checkpoint,
        );
        state.await.unwrap()
    };
    let (mut base, mut base_keys, mut uploaded_bytes) = (None, Vec::new(), 0);
    let (mut dead_count, mut snapshots) = (0, Vec::new());
    for round in 0..40 {
        let deleted_ids = &ids[dead_count..][..if round == 0 { 100_000 } else { 300 }];
        dead_count += deleted_ids.len();
        let delete_row = |id: &String| [Effect::DeleteRow(id.into()), delete_edges(Some(id), None)];
        snapshot = commit(&snapshot, deleted_ids.iter().flat_map(delete_row).collect()).await;
        snapshots.push((snapshot.clone(), dead_count));
        let start_bytes = fixture.bucket.get_statistics().bytes_in;
        let state = encode_state(&snapshot, base).await;
        uploaded_bytes +=
            fixture.bucket.get_statistics().bytes_in - start_bytes + state.bytes.len() as u64;
        base = state.marks_base;
        base_keys.push(base.as_ref().unwrap().get_key().to_owned());
    }
    let base_bytes = fixture.bucket.inspect_object(&base_keys[0]).unwrap().len() as u64;
    base_keys.dedup();
    assert!((2..6).contains(&base_keys.len()), "{base_keys:?}");
    assert!(uploaded_bytes < 10 * base_bytes, "{uploaded_bytes} for a base of {base_bytes}");

    // A restore makes rows live again that are dead in the base.
    for (snapshot, dead_count) in [&snapshots[39], &snapshots[1]] {
        let state = encode_state(snapshot, base.clone()).await;
        let objects = list_state_objects(&state.bytes).unwrap();
        assert!(objects.iter().map(|object| object.handle.get_key()).eq(&state.object_keys));
        let opened =
            Snapshot::open(fixture.create_store(), snapshot.get_position(), &state.bytes).unwrap();
        let locations =
            opened.locate_rows(&Vec::from_iter(ids.iter().map(String::as_str))).await.unwrap();
        assert!(
            locations
                .iter()
                .enumerate()
                .all(|(index, row)| row.is_some() == (index >= *dead_count))
        );
        assert_eq!(
            count_edges(&opened, Direction::Incoming, "").await,
            5 * (ids.len() - dead_count)
        );
    }
    assert!(encode_state(&fixture.compact(&snapshot, 0).await, base).await.marks_base.is_none());
}

#[lantern_virtual_time::test]
async fn written_run_is_read_from_the_cache() {
    let fixture = Fixture::new();
    let snapshot = commit(&fixture.create_snapshot(), vec![put_row("a", "{}")]).await;
    let snapshot = fixture.compact(&snapshot, 0).await;
    assert!(snapshot.get_memory_usage().header_bytes > 0);
    snapshot.release_headers();
    assert_eq!(snapshot.get_memory_usage().get_total_bytes(), 0);
    assert!(snapshot.get_rows(&["a"], &[]).await.unwrap()[0].is_some());
    assert_eq!(count_downloads(&snapshot), (0, 0));
}

#[lantern_virtual_time::test]
async fn many_small_applies_keep_few_parts_and_free_their_pending_deletions() {
    let fixture = Fixture::new();
    let snapshot = commit(&fixture.create_snapshot(), vec![put_edge("a", "x", "b")]).await;
    let mut snapshot = fixture.compact(&snapshot, 0).await;
    let stored_ids = list_part_ids(&snapshot);
    let reservation = snapshot.reserve_parts(&stored_ids).unwrap();
    assert!(snapshot.reserve_parts(&stored_ids).is_none());
    drop(reservation);
    assert!(snapshot.reserve_parts(&stored_ids).is_some());
    // Freeing a chain of this length recursively would overflow the stack.
    for id in (0..50_000).map(format_id) {
        snapshot = commit(&snapshot, vec![put_row(&id, "{}"), delete_edges(Some(&id), None)]).await;
        assert!(list_part_ids(&snapshot).len() <= 24);
    }
    assert_eq!(snapshot.get_row_count(), 50_000);
}

#[lantern_virtual_time::test]
async fn large_batch_is_divided_into_parts() {
    let fields = format!(r#"{{"text":"{}"}}"#, "x".repeat(1 << 19));
    let mut effects: Vec<Effect> = (0..40).map(|id| put_row(&format_id(id), &fields)).collect();
    effects.push(put_edge("a", "cites", "b"));
    let snapshot = commit(&Fixture::new().create_snapshot(), effects).await;
    let parts = snapshot.get_part_statistics();
    assert_eq!(parts.iter().map(|part| part.summary.row_count).collect::<Vec<_>>(), [16, 16, 8]);
    assert_eq!(count_edges(&snapshot, Direction::Outgoing, "a").await, 1);
}

#[lantern_virtual_time::test]
async fn short_scans_leave_edge_deletions_to_the_checkpoint() {
    let fixture = Fixture::new();
    let ids: Vec<String> = (0..300).map(format_id).collect();
    let effects = ids.iter().map(|id| put_edge(id, "x", "target")).collect();
    let mut snapshot = fixture.compact(&commit(&fixture.create_snapshot(), effects).await, 0).await;
    let mut checkpointed = snapshot.clone();
    for (index, [id, next_id]) in ids.array_windows().enumerate() {
        snapshot = commit(&snapshot, vec![delete_edges(Some(id), None)]).await;
        for (node, expected_count) in [(&ids[index / 2], 0), (id, 0), (next_id, 1)] {
            assert_eq!(count_edges(&snapshot, Direction::Outgoing, node).await, expected_count);
        }
        if index == 99 {
            checkpointed = snapshot.clone();
        }
    }
    assert_eq!(snapshot.get_part_statistics()[0].dead_edge_count, 0);

    let options = fixture.create_build_options(0);
    let merge = checkpointed.merge_parts(&list_part_ids(&checkpointed), &options).await.unwrap();
    let snapshot = snapshot.replace_parts(&merge).unwrap();
    assert_eq!(count_edges(&snapshot, Direction::Incoming, "target").await, 1);
    assert_eq!(fixture.reopen(&snapshot).await.get_part_statistics()[0].dead_edge_count, 199);
}
