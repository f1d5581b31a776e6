//! `lantern demo` and `lantern bench` as users run them.

use std::process::Stdio;

use lantern_bench::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tokio::process::Command;

use crate::harness::{EXECUTABLE, lock_machine};

/// Runs `lantern` with `arguments`, which must succeed, and returns its standard output.
pub async fn run_lantern(arguments: &str) -> String {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split_whitespace()).stdin(Stdio::null()).kill_on_drop(true);
    let output = command.output().await.unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "lantern {arguments}\n{stderr}\n{stdout}");
    stdout
}

pub fn read_report(path: &std::path::Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[tokio::test]
async fn the_demo_prints_a_takeover_time_and_a_clean_audit() {
    let _machine = lock_machine().await;
    let output = run_lantern("demo").await;
    assert!(output.contains("Takeover time of the worst tenant"), "{output}");
    assert!(output.contains("Audit    clean, from empty caches: 0 violations"), "{output}");
}

#[tokio::test]
async fn f2_a_fault_schedule_under_load_leaves_a_clean_history() {
    let _machine = lock_machine().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("report.json");
    run_lantern(&format!(
        "bench --nodes 3 --tenants 60 --preload 2000 --rate 150 --seed 1 --warm-up 1 --duration 50 \
         --request-timeout 120 --audit-rows 0 --fault kill,pause,partition,retry-storm \
         --victim hottest --fault-at 2 --fault-duration 6 --fault-gap 3 --json {}",
        path.display()
    ))
    .await;
    let report = read_report(&path);
    assert_eq!(report["summary"]["commits"]["failed_count"], 0);
    let [query_count, largest_tenant_count] = ["queries", "largest_tenant_queries"]
        .map(|name| report["summary"][name]["success_count"].as_u64().unwrap());
    assert!((query_count / 10..query_count / 3).contains(&largest_tenant_count));
    assert!(report["check"]["committed_count"].as_u64().unwrap() > 7_000);
    let first_commits = &report["faults"][0]["first_commits"];
    assert!(
        first_commits["success_count"].as_u64().unwrap() > 0 && first_commits["failed_count"] == 0
    );
}

#[tokio::test]
async fn documents_workload_survives_a_kill_with_exact_answers() {
    let _machine = lock_machine().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("report.json");
    run_lantern(&format!(
        "bench documents --nodes 2 --tenants 4 --preload 2000 --bulk-rows 1000 --rate 30 --seed 3 \
         --warm-up 0 --duration 8 --request-timeout 120 --audit-rows 0 --fault kill --fault-at 3 \
         --profile-settings {{\"max_reads_per_second\":5500}} --json {}",
        path.display()
    ))
    .await;
    let report = read_report(&path);
    assert_eq!(report["summary"]["failed_request_count"], 0);
    assert!(report["summary"]["largest_tenant_commits"]["success_count"].as_u64() > Some(0));
    assert!(report["check"]["aborted_count"].as_u64() > Some(0));
}

#[tokio::test]
async fn two_generators_share_a_running_cluster_and_their_reports_merge() {
    let _machine = lock_machine().await;
    let directory = tempfile::tempdir().unwrap();
    let cluster =
        LocalCluster::start(ClusterOptions::new(EXECUTABLE, directory.path())).await.unwrap();
    let flags = format!(
        "bench --url {} --bucket-url {} --tenants 10 --preload 300 --rate 100 --seed 2 --warm-up 0 --duration 3",
        cluster.get_node_urls().join(","),
        cluster.get_bucket().url,
    );
    let paths = ["first", "second", "merged", "whole"].map(|name| directory.path().join(name));
    let [first, second, merged, whole] = paths.each_ref().map(|path| path.display());
    let generators = [(0, &first), (1, &second)].map(|(index, path)| {
        format!("{flags} --generator-count 2 --generator-index {index} --json {path}")
    });
    tokio::join!(run_lantern(&generators[0]), run_lantern(&generators[1]));
    run_lantern(&format!("bench --merge {second} {first} --json {merged}")).await;
    run_lantern(&format!("{flags} --reuse-data --json {whole}")).await;

    let [partial_space, _, merged_space, whole_space] =
        paths.each_ref().map(|path| read_report(path)["summary"]["space"].clone());
    assert!(partial_space["stored_under_load"].is_null());
    assert!(partial_space["upload_under_load"].is_null());
    for space in [merged_space, whole_space] {
        let upload = &space["upload_under_load"];
        let [ratio, ratio_with_hedges] = ["per_committed_byte", "per_committed_byte_with_hedges"]
            .map(|name| upload[name].as_f64().unwrap());
        assert!(0.0 < ratio && ratio <= ratio_with_hedges, "{space}");
        assert!(space["stored_under_load"]["per_live_byte"].as_f64().unwrap() > 1.0, "{space}");
    }

    let [first, second, merged, whole] = paths
        .map(|path| read_report(&path)["summary"]["commits"]["success_count"].as_u64().unwrap());
    assert!(first > 0 && second > 0);
    assert_eq!((merged, whole), (first + second, first + second));
}
