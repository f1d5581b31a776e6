//! `lantern dev`, `query` and `status`.

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;

use crate::harness::{TestCluster, create_command, run_command};
use crate::support::wait_until;

#[tokio::test]
async fn dev_keeps_its_data_and_stops_its_processes() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("rows.jsonl"), r#"{"id": "a"}"#).unwrap();
    for (arguments, expected_output) in
        [("import rows.jsonl", "imported 1 rows"), ("query --count", "count 1")]
    {
        let flags = "dev --nodes 2 --port 0 --profile none --data-dir data -- --cores 2";
        let mut dev = create_command(directory.path(), flags).spawn().unwrap();
        let description: Value = wait_until("cluster.json exists", async || {
            serde_json::from_slice(&std::fs::read(directory.path().join("data/cluster.json")).ok()?)
                .ok()
        })
        .await;
        let url = description["nodes"][1]["url"].as_str().unwrap();
        let arguments = format!("{arguments} --tenant t --timeout 2m --url {url}");
        let output = run_command(&mut create_command(directory.path(), &arguments)).await.unwrap();
        assert!(output.starts_with(expected_output), "{output}");

        kill_process(Pid::from_raw(dev.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        assert!(dev.wait().await.unwrap().success());
        for process in [&description["bucket"], &description["nodes"][0], &description["nodes"][1]]
        {
            let pid = Pid::from_raw(process["pid"].as_i64().unwrap() as i32).unwrap();
            assert!(test_kill_process(pid).is_err(), "{process} still runs");
        }
    }
}

#[tokio::test]
async fn query_and_status_print_tables_and_json() {
    let cluster = TestCluster::start().await;
    let rows = "id,body,v,year\na,sealing logs,\"[1,0]\",2020\nb,sealed \u{1b}[2Jdoors,\"[0,1]\",1999\nc,owls,\"[1,1]\",2021";
    cluster.write_file("rows.csv", rows);
    cluster.run_lantern("import --tenant t --text body --vector v:2 rows.csv").await.unwrap();

    let table = cluster.run_lantern("query --tenant t --text seal").await.unwrap();
    assert!(
        table.contains("sealing logs") && table.contains("doors") && !table.contains("owls"),
        "{table}"
    );
    assert!(!table.contains('\u{1b}'));
    let arguments =
        r#"query --tenant t --text seal --vector [1,0] --filter {"year":{"$gt":2000}} --json"#;
    let reply: Value =
        serde_json::from_str(&cluster.run_lantern(arguments).await.unwrap()).unwrap();
    let ids: Vec<_> =
        reply["results"][0]["rows"].as_array().unwrap().iter().map(|row| &row["id"]).collect();
    assert_eq!(ids, ["a", "c"]);
    let error = cluster.run_lantern(r#"query --tenant t {"querys":[]}"#).await.unwrap_err();
    assert!(error.contains("querys"), "{error}");

    let status = cluster.run_lantern("status").await.unwrap();
    assert!(
        status.contains(cluster.processes.get_node_url(0)) && status.contains("healthy"),
        "{status}"
    );
}
