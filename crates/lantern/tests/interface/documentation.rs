//! The manual's commands run, and its metric names exist.

use std::{collections::BTreeSet, path::Path};

use serde_json::Value;
use tokio::process::Command;

use crate::harness::{EXECUTABLE, TestCluster, run_command};

/// Runs the first `block_count` blocks of shell commands in `page` against `cluster`.
async fn run_shell_blocks(cluster: &TestCluster, page: &str, block_count: usize) -> String {
    let blocks = page.split("```sh\n").skip(1).map(|block| block.split("```").next().unwrap());
    let executable_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let mut command = Command::new("bash");
    command
        .args(["-euc", &blocks.take(block_count).collect::<String>()])
        .current_dir(cluster.directory.path())
        .env("PATH", format!("{executable_directory}:{}", std::env::var("PATH").unwrap()))
        .env("XDG_STATE_HOME", cluster.directory.path())
        .env("LANTERN_URL", cluster.processes.get_node_url(0));
    run_command(&mut command).await.unwrap()
}

#[tokio::test]
async fn the_quick_start_and_the_token_commands_run() {
    let cluster = TestCluster::start().await;
    let output =
        run_shell_blocks(&cluster, include_str!("../../../../docs/quick-start.md"), usize::MAX)
            .await;
    assert!(output.contains("imported 3 rows and 1 edges"), "{output}");
    assert!(output.contains(r#""path":["epochs","fencing","leases"]"#), "{output}");
    let output = run_shell_blocks(&cluster, include_str!("../../../../docs/access.md"), 1).await;
    assert_eq!(output.lines().filter(|line| line.starts_with("eyJ")).count(), 3, "{output}");
}

#[tokio::test]
async fn the_readme_finds_the_row_that_it_commits() {
    let cluster = TestCluster::start().await;
    let (_, sample) =
        include_str!("../../../../README.md").split_once("With a local cluster").unwrap();
    let output = run_shell_blocks(&cluster, sample, 1).await;
    assert!(output.contains(r#""rows":[{"id":"epochs""#), "{output}");
}

#[tokio::test]
async fn metrics_alerts_and_the_runbook_agree() {
    let cluster = TestCluster::start().await;
    cluster.call_route("GET /v1/tenants/secret-name", Value::Null).await;
    let response = cluster.create_request(0, "GET /metrics", &Value::Null).send().await.unwrap();
    let metrics = response.text().await.unwrap();
    assert!(!metrics.contains("secret-name"));
    let find_names = |text: &'_ str| -> BTreeSet<String> {
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        words.filter_map(|word| word.strip_prefix("lantern_")).map(str::to_owned).collect()
    };
    let samples: Vec<&str> = metrics.lines().filter(|line| !line.starts_with('#')).collect();
    let exported_names = find_names(&samples.join("\n"));

    let manual = include_str!("../../../../docs/operations.md");
    for name in exported_names.iter().filter(|name| !name.contains("duration_seconds_")) {
        assert!(manual.contains(&format!("`{name}")), "the manual lacks the metric {name}");
    }
    let alerts = include_str!("../../../../deploy/alerts.yml");
    assert_eq!(find_names(alerts).difference(&exported_names).next(), None);
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(manual.contains(alert), "the runbook lacks {alert}");
    }
}
