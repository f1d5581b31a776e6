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
use lantern_backup::{
    BackupOptions, Database, RestoreOptions, back_up_database, decode_legacy_generations,
    restore_database,
};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_node::{MemoryNetwork, Node};
use lantern_runtime::{Runtime, SimulatedProcess};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{find_chunks, get_fixture_path, load_fixture, load_objects, send_request};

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

fn create_process() -> SimulatedProcess {
    let process = SimulatedProcess::new(1);
    process.set_unix_time(process.get_runtime().get_unix_time() + CLOCK_OFFSET);
    process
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
        let (process, transport) = (create_process(), MemoryNetwork::new(1).get_transport("node"));
        let bucket = store.open_bucket(&process.get_runtime());
        let node = Node::start(Default::default(), process.get_runtime(), bucket, transport)
            .await
            .unwrap();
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
        process.kill();
    }
}

#[lantern_virtual_time::test]
async fn each_generation_of_a_format_4_backup_is_restorable() {
    check_generations(&load_backup(), &create_process().get_runtime()).await;
}

async fn run_backup(
    source: &MemoryBucket,
    backup: &MemoryBucket,
    runtime: &Runtime,
) -> Result<(), String> {
    let [source, target] =
        &[source, backup].map(|store| Database::new(store.open_bucket(runtime), runtime));
    let result =
        back_up_database(source, target, &Default::default(), &ProgressBar::hidden()).await;
    result.map(drop).map_err(|error| error.to_string())
}

#[lantern_virtual_time::test]
async fn format_4_backup_is_not_converted_until_its_hold_has_expired_or_is_deleted() {
    for is_deleted in [false, true] {
        let (source, backup) = (load_fixture("format-4-generations-source"), load_backup());
        let (runtime, keys) = (&create_process().get_runtime(), backup.inspect_keys(""));
        let [from, to] =
            &[&backup, &source].map(|store| Database::new(store.open_bucket(runtime), runtime));
        let options =
            RestoreOptions { tenants: vec!["held".parse().unwrap()], ..Default::default() };
        let refusal =
            restore_database(from, to, &options, &ProgressBar::hidden()).await.unwrap_err();
        for message in
            [run_backup(&source, &backup, runtime).await.unwrap_err(), refusal.to_string()]
        {
            assert!(message.contains("release 0.3.0 is unfinished"), "{message}");
        }
        assert_eq!(backup.inspect_keys(""), keys);
        assert_eq!(backup.inspect_object("cluster/members").unwrap()[4], 255);
        match is_deleted {
            true => source.overwrite_object("cluster/restores", None),
            false => sleep(Duration::from_hours(24)).await,
        }
        run_backup(&source, &backup, runtime).await.unwrap();
        sleep(Duration::from_hours(24)).await;
        run_backup(&source, &backup, runtime).await.unwrap();
        assert_eq!(backup.inspect_keys("runs/held/held-"), [""; 0]);
        check_generations(&backup, runtime).await;
    }
}

#[lantern_virtual_time::test]
async fn killed_conversion_of_a_format_4_backup_keeps_each_generation() {
    let (source, runtime) =
        (load_fixture("format-4-generations-source"), &create_process().get_runtime());
    source.overwrite_object("cluster/restores", None);
    for kill_delay_ms in (0..).step_by(50) {
        let backup = load_backup();
        backup.set_profile(FaultProfile::STANDARD);
        let run = run_backup(&source, &backup, runtime);
        let result = timeout(Duration::from_millis(kill_delay_ms), run).await;
        check_generations(&backup, runtime).await;
        run_backup(&source, &backup, runtime).await.unwrap();
        check_generations(&backup, runtime).await;
        for key in backup.inspect_keys("tenants/") {
            assert!(backup.inspect_object(&key).unwrap().starts_with(b"LNMF\x04"), "{key}");
        }
        let stub = backup.inspect_object("backup.json").unwrap();
        assert!(decode_legacy_generations(&stub).unwrap().is_empty());
        if result.map(Result::unwrap).is_ok() {
            break;
        }
    }
}

#[lantern_virtual_time::test]
async fn conversion_keeps_the_clock_range_of_a_format_4_generation() {
    let (source, backup) = (load_fixture("format-4-generations-source"), load_backup());
    source.overwrite_object("cluster/restores", None);
    let (runtime, time_ms) = (&create_process().get_runtime(), GENERATIONS[1].0);
    let ranges = json!({time_ms.to_string(): {"start": time_ms, "end": time_ms + 1000}});
    let versions = json!({"time_ms": time_ms, "tenants": {}, "time_ranges_ms": ranges});
    backup.overwrite_object("versions.json", Some(versions.to_string().into()));
    for _ in 0..2 {
        let [from, to] = &[&backup, &MemoryBucket::default()]
            .map(|store| Database::new(store.open_bucket(runtime), runtime));
        let options = RestoreOptions { time_ms: Some(time_ms + 500), ..Default::default() };
        let error = restore_database(from, to, &options, &ProgressBar::hidden()).await.unwrap_err();
        assert!(error.to_string().contains("clock differed"), "{error}");
        run_backup(&source, &backup, runtime).await.unwrap();
        backup.overwrite_object("versions.json", None);
    }
}

#[lantern_virtual_time::test]
async fn state_without_a_recorded_time_is_never_selected_before_it_was_written() {
    for write_delay_ms in [0, 450, 999] {
        let (runtime, backup) = (&create_process().get_runtime(), MemoryBucket::default());
        sleep(Duration::from_millis(write_delay_ms)).await;
        let root = get_fixture_path("format-3-backup");
        load_objects(&backup, &root, &root);
        for key in ["versions.json", "backup.json"].map(String::from) {
            backup.overwrite_object(&key, None);
        }
        for key in backup.inspect_keys("generations/") {
            backup.overwrite_object(&key, None);
        }
        let write_time_ms = runtime.get_unix_time().as_millis() as u64;
        sleep(Duration::from_secs(10)).await;
        let [source, target] = &[&load_fixture("format-3"), &backup]
            .map(|store| Database::new(store.open_bucket(runtime), runtime));
        let options = BackupOptions { adopts_target: true, ..Default::default() };
        back_up_database(source, target, &options, &ProgressBar::hidden()).await.unwrap();
        for (time_ms, is_selected) in [(write_time_ms - 1, false), (write_time_ms + 2000, true)] {
            let restored = Database::new(MemoryBucket::default().open_bucket(runtime), runtime);
            let options = RestoreOptions { time_ms: Some(time_ms), ..Default::default() };
            let result =
                restore_database(target, &restored, &options, &ProgressBar::hidden()).await;
            assert_eq!(result.is_ok(), is_selected, "{write_delay_ms} ms: {:?}", result.err());
        }
    }
}

#[lantern_virtual_time::test]
async fn each_flipped_bit_of_a_format_4_record_is_detected() {
    let original = load_backup().inspect_object("backup.json").unwrap();
    for bit_index in 0..8 * original.len() {
        let mut bytes = original.to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(decode_legacy_generations(&bytes).is_err(), "bit {bit_index}");
    }
}
