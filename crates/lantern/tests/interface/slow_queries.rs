//! The slow-query log.

use serde_json::Value;

use crate::harness::TestCluster;

#[tokio::test]
async fn slow_query_is_logged_with_the_figures_of_explain_and_no_row_data() {
    let flags = vec!["--slow-query-threshold=0s".to_owned()];
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 1, flags).await;
    cluster.write_file("rows.csv", "id,secret_field\nsecret_id,secret words");
    cluster.run_lantern("import --tenant t --text secret_field rows.csv").await.unwrap();
    let reply =
        cluster.run_lantern("query --tenant t --text secret --explain --json").await.unwrap();
    let explanation = &serde_json::from_str::<Value>(&reply).unwrap()["explain"];

    let log = std::fs::read_to_string(cluster.processes.get_log_path(0)).unwrap();
    assert!(!log.contains("secret"), "{log}");
    let line: Value =
        serde_json::from_str(log.lines().rfind(|line| line.contains("slow query")).unwrap())
            .unwrap();
    assert_eq!([&line["tenant"], &line["queries"], &line["outcome"]], ["t", "search", "answered"]);
    assert_eq!((&line["queue_ms"], &line["rows_read"]), (&explanation["queue_ms"], &1.into()));
    assert_eq!(line["stages_ms"], explanation["stages_ms"].to_string());
    for (name, count) in explanation["counts"].as_object().unwrap() {
        assert_eq!(&line[name], count, "{name}");
    }
}
