//! A backup with three generations and a held copy, which the binary of Lantern 0.3.0 wrote.
//!
//! `format-4-generations` is the backup of the database `format-4-generations-source`:
//!
//! 1. The tenants `held` and `deleted` get chunk 1, and `backup --keep 7d` runs.
//! 2. `held` gets chunk 2, `deleted` is purged, and `backup` runs.
//! 3. `restore --tenant held` is refused, and stores a hold in the database.
//! 4. `held` gets chunk 3 and loses chunk 1, and `backup` runs.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::TenantOperation::{Describe, GetRequest, GetSettings};
use lantern_backup::{Database, RestoreOptions, restore_database};
use lantern_bucket::MemoryBucket;
use lantern_runtime::{Runtime, SimulatedProcess};
use serde_json::json;

use crate::{find_chunks, get_fixture_path, load_objects, send_request, start_node};

/// The end of each run, and the chunks of the tenant `held` at that time.
const GENERATIONS: [(u64, &[u32]); 3] =
    [(1_799_510_962_457, &[1]), (1_799_510_964_622, &[1, 2]), (1_799_510_966_893, &[2, 3])];

/// A simulated clock with this offset is after the last run, and before the expiry of the hold.
const CLOCK_OFFSET: Duration = Duration::from_hours(9 * 24);

fn load_backup() -> MemoryBucket {
    let (backup, root) = (MemoryBucket::default(), get_fixture_path("format-4-generations"));
    load_objects(&backup, &root, &root);
    backup
}

fn create_runtime() -> Runtime {
    let process = SimulatedProcess::new(1);
    process.set_unix_time(process.get_runtime().get_unix_time() + CLOCK_OFFSET);
    process.get_runtime()
}

/// Verifies `backup`, and restores each of [`GENERATIONS`] and the newest state into a new database.
async fn check_generations(backup: &MemoryBucket, runtime: &Runtime) {
    let (bucket, progress) = (backup.open_bucket(runtime), ProgressBar::hidden());
    let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
    assert!(report.damaged_objects.is_empty() && report.newer_objects.is_empty(), "{report}");
    let states = GENERATIONS.map(|(time_ms, chunks)| (Some(time_ms), chunks));
    for (time_ms, expected) in states.into_iter().chain([(None, GENERATIONS[2].1)]) {
        let store = MemoryBucket::default();
        let [source, target] =
            &[backup, &store].map(|store| Database::new(store.open_bucket(runtime), runtime));
        let options = RestoreOptions { time_ms, ..Default::default() };
        restore_database(source, target, &options, &progress).await.unwrap();
        let node = start_node(&store, CLOCK_OFFSET).await;
        assert_eq!(find_chunks(&node, "held", None, json!({"type": "scan"})).await, expected);
        let settings = send_request(&node, "held", GetSettings, json!({})).await;
        assert_eq!(settings["quotas"]["commits_per_second"], 700);
        let lookup = GetRequest { request_id: "write-1".into() };
        assert_eq!(send_request(&node, "held", lookup, json!({})).await["outcome"], "committed");
        let description = send_request(&node, "deleted", Describe, json!({})).await;
        match time_ms == Some(GENERATIONS[0].0) {
            true => assert_eq!(description["row_count"], 1),
            false => assert_eq!(description["error"]["code"], "tenant_not_found"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_generation_of_a_format_4_backup_is_restorable() {
    check_generations(&load_backup(), &create_runtime()).await;
}
