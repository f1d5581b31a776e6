//! Request ids: pruning, expiry and size.

use lantern_api::Position;
use lantern_run::RequestKey;
use lantern_snapshot::{Change, Snapshot};

use crate::fixture::{Fixture, commit, count_downloads, create_request, format_uuid, put_row};

async fn log_requests(snapshot: &Snapshot, ids: impl Iterator<Item = String>) -> Snapshot {
    let create_change = |(position, id): (u64, String)| {
        let position = Position(position);
        Change { position, effects: Vec::new(), request: Some(create_request(&id, position)) }
    };
    let changes: Vec<_> = (snapshot.get_position().0 + 1..).zip(ids).map(create_change).collect();
    snapshot.apply(&changes).await.unwrap()
}

#[lantern_virtual_time::test]
async fn fresh_uuid_is_ruled_out_without_a_read() {
    let fixture = Fixture::new();
    let snapshot = log_requests(&fixture.create_snapshot(), (100..200).map(format_uuid)).await;
    let snapshot = fixture.reopen(&snapshot).await;
    for id in [format_uuid(200), format_uuid(99), "no timestamp".to_owned()] {
        assert!(!snapshot.may_contain_request(&RequestKey::new(&id)));
        assert_eq!(snapshot.find_request(&id).await.unwrap(), None);
    }
    assert_eq!(count_downloads(&snapshot), (0, 0));
}

#[lantern_virtual_time::test]
async fn horizon_is_the_newest_dropped_timestamp_and_survives_a_reopen() {
    let fixture = Fixture::new();
    let ids = [format_uuid(100), format_uuid(150), format_uuid(300), "permanent".to_owned()];
    let snapshot = log_requests(&fixture.create_snapshot(), ids.iter().cloned()).await;

    let snapshot = fixture.compact(&snapshot, 100).await;
    assert_eq!(snapshot.get_request_horizon_ms(), None);

    let snapshot = fixture.compact(&snapshot, 300).await;
    let snapshot = fixture.reopen(&fixture.compact(&snapshot, 0).await).await;
    assert_eq!(snapshot.get_request_horizon_ms(), Some(150));
    for (id, is_kept) in ids.iter().zip([false, false, true, true]) {
        assert_eq!(snapshot.find_request(id).await.unwrap().is_some(), is_kept, "{id}");
    }
}

#[lantern_virtual_time::test]
async fn merge_with_nothing_left_writes_no_object() {
    let fixture = Fixture::new();
    let snapshot = log_requests(&fixture.create_snapshot(), (1..9).map(format_uuid)).await;
    let snapshot = fixture.compact(&snapshot, 9).await;
    assert!(snapshot.get_part_statistics().is_empty());
    assert_eq!(snapshot.get_request_horizon_ms(), Some(8));
    assert!(fixture.bucket.inspect_keys("").is_empty());
}

#[lantern_virtual_time::test]
async fn large_request_table_finds_every_id_and_filters_the_others() {
    let fixture = Fixture::new();
    let format_id = |number: u32| format!("request-{number}");
    let ids = (0..200_000).step_by(2).map(format_id);
    let snapshot = fixture.reopen(&log_requests(&fixture.create_snapshot(), ids).await).await;
    for number in (1..200_000).step_by(198) {
        assert_eq!(snapshot.find_request(&format_id(number)).await.unwrap(), None);
    }
    // The header, four filters and at most one false positive, out of 160 table blocks.
    let metrics = snapshot.get_store().cache.get_metrics();
    assert!(metrics.miss_count + metrics.disk_hit_count <= 6, "{metrics:?}");
    for number in (0..200_000).step_by(2) {
        let record = snapshot.find_request(&format_id(number)).await.unwrap().unwrap();
        assert_eq!(record.position.0, u64::from(number / 2 + 1));
    }
}

#[lantern_virtual_time::test]
async fn many_request_ids_get_a_run_of_their_own() {
    let fixture = Fixture::new();
    let snapshot = log_requests(&fixture.create_snapshot(), (0..20_000).map(format_uuid)).await;
    let mut snapshot = commit(&snapshot, vec![put_row("a", "{}")]).await;
    for cutoff_ms in [10, 20] {
        snapshot = fixture.reopen(&fixture.compact(&snapshot, cutoff_ms).await).await;
        let parts = snapshot.get_part_statistics().into_iter();
        let counts: Vec<_> =
            parts.map(|part| (part.summary.row_count, part.summary.request_count)).collect();
        assert_eq!(counts, [(1, 0), (0, 20_000 - cutoff_ms as u32)]);
        assert_eq!(snapshot.get_request_horizon_ms(), Some(cutoff_ms - 1));
        assert!(snapshot.find_request(&format_uuid(cutoff_ms)).await.unwrap().is_some());
        assert!(snapshot.get_rows(&["a"], &[]).await.unwrap()[0].is_some());
    }
}
