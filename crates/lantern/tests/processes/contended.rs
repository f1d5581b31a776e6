//! `lantern bench --fault contended`, on a local cluster and with an agent for each machine.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::join_all;
use lantern_bench::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tokio::process::Command;

use crate::{
    faults::{read_report, run_lantern},
    harness::{EXECUTABLE, lock_machine},
};

const FLAGS: &str = "--tenants 12 --preload 600 --rate 60 --seed 4 --warm-up 1 --duration 40 \
    --request-timeout 120 --fault contended --fault-at 2 --fault-duration 32";

/// Checks the report of a run in which `crashed_url` crashed, and returns the last verdict on that node.
fn find_crash_verdict(report: &Value, crashed_url: &str) -> Value {
    let summary = &report["summary"]["fault_recoveries"][0]["contention"];
    assert_eq!(summary["failed_commit_count"], 0, "{summary}");
    assert!(summary["taken_over_tenant_count"].as_u64().unwrap() > 0, "{summary}");
    let verdicts = report["verdicts"].as_array().unwrap();
    let verdict = verdicts.iter().rfind(|verdict| verdict["node"] == crashed_url);
    verdict.unwrap_or_else(|| panic!("{crashed_url} is not in {verdicts:?}")).clone()
}

#[tokio::test]
async fn local_cluster_keeps_a_clean_history() {
    let _machine = lock_machine().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("report.json");
    let output = run_lantern(&format!("bench --nodes 3 {FLAGS} --json {}", path.display())).await;
    assert!(output.contains("Verdicts on live nodes: "), "{output}");
    let report = read_report(&path);
    find_crash_verdict(&report, report["faults"][0]["nodes"][0].as_str().unwrap());
}

/// An agent keeps the cores of its node busy, so all nodes share one core. Size 0 has no pause, which
/// could move the largest tenant while the agents look up its owner.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn agents_agree_on_the_one_node_that_crashes() {
    let _machine = lock_machine().await;
    let directory = tempfile::tempdir().unwrap();
    let cores = rustix::thread::sched_getaffinity(None).unwrap();
    let node_cpus = Vec::from_iter(
        (0..).filter(|core| cores.is_set(*core)).take(1).map(|core| core.to_string()),
    );
    let options = ClusterOptions { node_cpus, ..ClusterOptions::new(EXECUTABLE, directory.path()) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let description = cluster.get_description();
    let start_time =
        (SystemTime::now() + Duration::from_secs(30)).duration_since(UNIX_EPOCH).unwrap();
    let flags = format!(
        "bench {FLAGS} --fault-size 0 --url {} --start-at {}",
        cluster.get_node_urls().join(","),
        start_time.as_secs()
    );
    let run_host_agent = async |index: usize| {
        let mut command = Command::new(EXECUTABLE);
        command.args(flags.split_whitespace()).kill_on_drop(true);
        command.args(["--contend-host", &index.to_string()]);
        command.args(["--node-pid", &description.nodes[index].pid.to_string()]);
        // The test needs no new node, which would outlive it.
        let output = command.args(["--restart-command", "echo restarted"]).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().lines().any(|line| line == "restarted")
    };
    let path = directory.path().join("report.json");
    let generator_flags = format!("{flags} --json {}", path.display());
    let bucket_agent_flags = format!("{flags} --contend-bucket {}", description.bucket.url);
    let (restarts, ..) = tokio::join!(
        join_all((0..3).map(run_host_agent)),
        run_lantern(&generator_flags),
        run_lantern(&bucket_agent_flags),
    );
    let crashed_indexes = Vec::from_iter((0..3).filter(|index| restarts[*index]));
    assert_eq!(crashed_indexes.len(), 1, "{restarts:?}");
    let verdict = find_crash_verdict(&read_report(&path), cluster.get_node_url(crashed_indexes[0]));
    assert_eq!(verdict["was_alive"], false, "{verdict}");
}
