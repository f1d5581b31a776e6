//! `lantern dev`, `query`, `status`, and the commands that find and undo a mistake.

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::{Value, json};

use crate::harness::{TestCluster, create_command, run_command, send_request};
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
    for (flags, expected, unexpected) in [
        (r#"--count --group-by year --filter {"body":{"$match":"seals"}}"#, "1999", "2021"),
        (r#"--vector-id a --filter {"year":1999}"#, "doors", "owls"),
        ("--vector-id a --offset 1 --snippets body --select year", "doors", "owls"),
        (
            r#"--text seal --limit 1 --boost {"field":"year","origin":1990,"half_life":1}"#,
            "doors",
            "logs",
        ),
    ] {
        let table = cluster.run_lantern(&format!("query --tenant t {flags}")).await.unwrap();
        assert!(table.contains(expected) && !table.contains(unexpected), "{table}");
    }
    let aggregate =
        json!({"type": "aggregate", "group_by": ["body"], "metrics": {"total": {"sum": "year"}}});
    let arguments = format!("query --tenant t {}", json!({"queries": [aggregate]}));
    let table = cluster.run_lantern(&arguments).await.unwrap();
    assert!(table.contains("total") && !table.contains("null"), "{table}");
    assert!(table.lines().any(|line| line.contains("owls") && line.contains("2021")), "{table}");
    let error = cluster.run_lantern(r#"query --tenant t {"querys":[]}"#).await.unwrap_err();
    assert!(error.contains("querys"), "{error}");

    let status = cluster.run_lantern("status").await.unwrap();
    assert!(
        status.contains(cluster.processes.get_node_url(0)) && status.contains("healthy"),
        "{status}"
    );
}

#[tokio::test]
async fn quota_refusals_are_counted_for_their_tenant_and_not_for_the_cluster() {
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 2, Vec::new()).await;
    cluster.call_route("PUT /v1/tenants/t", Value::Null).await;
    cluster.run_lantern("settings --tenant t --queries-per-second 0").await.unwrap();
    let query = json!({"queries": [{"type": "count"}]});
    let status = wait_until("another node reports the refusals", async || {
        let request = cluster.create_request(1, "POST /v1/tenants/t/query", &query);
        assert_eq!(send_request(request).await.0, 429);
        let (_, status) = cluster.call_route("GET /v1/cluster", Value::Null).await;
        (status["quota_refusals"][0]["tenant"] == "t").then_some(status)
    })
    .await;
    assert_eq!(status["quota_refusals"][0]["quota"], "queries_per_second");
    assert_eq!(status["verdict"]["level"], "healthy");
    for node in 0..2 {
        let reply =
            cluster.create_request(node, "GET /metrics", &Value::Null).send().await.unwrap();
        assert!(reply.text().await.unwrap().contains("\nlantern_overloaded_total 0"));
    }
}

#[tokio::test]
async fn deletions_are_found_and_undone_with_the_printed_commands() {
    let cluster =
        TestCluster::start_in(tempfile::tempdir().unwrap(), 1, vec!["--retention=1h".into()]).await;
    let run_lantern = async |arguments: &str| cluster.run_lantern(arguments).await.unwrap();
    let run_suggestion = async |output: &str| {
        run_lantern(&output.rsplit_once("lantern ").unwrap().1.replace('\'', "")).await
    };
    let count_rows = async |tenant: &str| {
        let usages = run_lantern("usage --all-tenants --json").await;
        serde_json::from_str::<Value>(&usages).unwrap()[tenant]["row_count"].as_u64()
    };
    cluster.write_file("rows.csv", "id\na\nb\nc\nd");
    run_lantern("import --tenant t rows.csv").await;
    for (request_id, operation) in [
        ("bad", json!({"op": "delete_where", "filter": {"$id": {"$lt": "d"}}})),
        ("small", json!({"op": "delete", "id": "d"})),
        ("later", json!({"op": "upsert", "id": "e"})),
    ] {
        let commit = json!({"request_id": request_id, "operations": [operation]});
        assert_eq!(cluster.call_route("POST /v1/tenants/t/commit", commit).await.0, 200);
    }
    let output = run_lantern("changes --tenant t --deletions 2 --limit 1 --since 1d").await;
    assert!(output.contains("rows deleted: 3") && !output.contains("small"), "{output}");
    run_suggestion(&format!("{output} --as before")).await;
    assert_eq!([count_rows("t").await, count_rows("before").await], [Some(1), Some(4)]);
    run_lantern("copy --tenant t --as broken").await;
    let output = run_suggestion(&output).await;
    let position = output.rsplit(' ').next().unwrap();
    for flags in ["broken".to_owned(), format!("t --at-position {position}")] {
        let reply = run_lantern(&format!("query --count --json --tenant {flags}")).await;
        assert_eq!(serde_json::from_str::<Value>(&reply).unwrap()["results"][0]["count"], 1);
    }
    cluster.call_route("DELETE /v1/tenants/broken?purge=true", Value::Null).await;
    assert_eq!(count_rows("t").await, Some(4));
    run_suggestion(&output).await;

    assert!(cluster.run_lantern("undelete --tenant t").await.unwrap_err().contains("not deleted"));
    cluster.call_route("DELETE /v1/tenants/t", Value::Null).await;
    cluster.call_route("DELETE /v1/tenants/before?purge=true", Value::Null).await;
    let output = run_lantern("tenants --deleted").await;
    assert!(output.contains(" t ") && !output.contains("before"), "{output}");
    assert!(
        cluster.run_lantern("usage --tenant t").await.unwrap_err().contains("lantern undelete")
    );
    run_lantern("undelete --tenant t").await;
    assert_eq!((run_lantern("tenants").await.as_str(), count_rows("t").await), ("t", Some(1)));
    assert!(run_lantern("changes --tenant t --until 0s").await.contains("bad"));
}
