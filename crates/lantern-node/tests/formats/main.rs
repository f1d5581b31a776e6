//! Opens the buckets that released versions wrote, so that no change breaks a stored format.
//!
//! A fixture is never regenerated. A new format adds one beside it, with the example
//! `write_format_fixture`; `docs/testing.md` has the commands.

mod backup_generations;
mod cluster_state;
mod recorded;
mod release_0_4_1;
mod time_ranges;

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use lantern_api::{TenantName, TenantOperation};
use lantern_bucket::MemoryBucket;
use lantern_node::{MemoryNetwork, Node, NodeOptions, NodeRequest};
use lantern_runtime::SimulatedProcess;
use serde_json::{Value, json};

const ARCHIVES: [&str; 6] = [
    "0.1-archive",
    "format-2-archive",
    "format-3-archive",
    "format-4-archive",
    "format-5-archive",
    "0.4.1-archive",
];

fn load_objects(store: &MemoryBucket, root: &Path, directory: &Path) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            load_objects(store, root, &path);
        } else {
            let key = path.strip_prefix(root).unwrap().to_str().unwrap();
            store.overwrite_object(key, Some(fs::read(&path).unwrap().into()));
        }
    }
}

async fn send_request(node: &Node, tenant: &str, operation: TenantOperation, body: Value) -> Value {
    let (tenant, body) = (TenantName::new(tenant).unwrap(), body.to_string().into());
    let mut request = NodeRequest::new(tenant, operation, body);
    request.conditions.is_operator = true;
    let reply = node.handle_request(request).await;
    lantern_api::parse_json(&reply.body).unwrap()
}

/// Returns the numbers of the chunks that `query` finds.
async fn find_chunks(node: &Node, tenant: &str, position: Option<u64>, query: Value) -> Vec<u32> {
    let request = json!({"at_position": position, "queries": [query]});
    let reply = send_request(node, tenant, TenantOperation::Query, request).await;
    let rows = reply["results"][0]["rows"].as_array().unwrap_or_else(|| panic!("{reply}"));
    rows.iter().map(|row| row["id"].as_str().unwrap()["chunk:".len()..].parse().unwrap()).collect()
}

async fn check_library(node: &Node) {
    let find = async |query| find_chunks(node, "library", None, query).await;
    let years = json!({"type": "scan", "filter": {"year": {"$in": [2002, 2003, 2004, 2021]}}});
    assert_eq!(find(years.clone()).await, [2, 4, 21]);
    assert_eq!(find_chunks(node, "library", Some(20), years).await, [2, 3, 4]);
    let vector = json!({"field": "embedding", "value": [1.97f64.cos(), 1.97f64.sin()]});
    assert_eq!(find(json!({"type": "search", "vector": vector, "limit": 3})).await, [20, 19, 21]);
    let text = json!({"field": "body", "query": "fencing"});
    assert_eq!(find(json!({"type": "search", "text": text})).await, [7, 20]);
    for (start, direction, expected) in [(18, "out", &[19, 20, 21][..]), (6, "in", &[5, 4])] {
        let steps = json!([{"direction": direction, "label": "cites", "max_depth": 5}]);
        let start = json!({"ids": [format!("chunk:{start:02}")]});
        assert_eq!(
            find(json!({"type": "traverse", "start": start, "steps": steps})).await,
            expected
        );
    }

    let deletion =
        json!({"request_id": "delete-3", "operations": [{"op": "delete", "id": "chunk:03"}]});
    let reply = send_request(node, "library", TenantOperation::Commit, deletion).await;
    assert_eq!((&reply["position"], &reply["replayed"]), (&json!(21), &json!(true)), "{reply}");
    let lookup = TenantOperation::GetRequest { request_id: "write-21".into() };
    let reply = send_request(node, "library", lookup, json!({})).await;
    assert_eq!(reply, json!({"outcome": "committed", "position": 23}));
}

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(name)
}

fn load_fixture(name: &str) -> MemoryBucket {
    let (store, root) = (MemoryBucket::default(), get_fixture_path(name));
    load_objects(&store, &root, &root);
    // A backup stores a marker under the key of the member list.
    if let Some(member_list) = store.inspect_object("cluster/members")
        && store.inspect_object("backup").is_none()
    {
        lantern_cluster::check_member_list(&member_list).unwrap();
    }
    store
}

/// Starts a node whose clock is at least `downtime` after the last write of any fixture.
async fn start_node(store: &MemoryBucket, downtime: Duration) -> Node {
    let process = SimulatedProcess::new(99);
    let runtime = process.get_runtime();
    process.set_unix_time(runtime.get_unix_time() + Duration::from_mins(5) + downtime);
    let transport = MemoryNetwork::new(1).get_transport("node");
    let bucket = store.open_bucket(&runtime);
    Node::start(NodeOptions::default(), runtime, bucket, transport).await.unwrap()
}

async fn open_fixture(name: &str) -> Node {
    start_node(&load_fixture(name), Duration::ZERO).await
}

#[lantern_virtual_time::test]
async fn released_buckets_are_readable_before_and_after_compaction() {
    for fixture in ["0.1", "format-2", "format-3", "format-4", "format-5", "0.4.1"] {
        let node = open_fixture(fixture).await;
        check_library(&node).await;
        let reply = send_request(&node, "library", TenantOperation::Compact, json!({})).await;
        let pin = json!({"type": "pin", "position": 20, "expires_at": 2_098_761_841});
        assert_eq!(reply, json!({"position": 23, "retained_by": [pin]}));
        check_library(&node).await;
        assert_eq!(find_chunks(&node, "released", None, json!({"type": "scan"})).await, [0]);
        let reply = send_request(&node, "deleted", TenantOperation::Describe, json!({})).await;
        assert_eq!(reply["error"]["code"], "tenant_not_found");
    }
}

async fn check_archive(node: &Node) {
    let send = async |operation, body| send_request(node, "archive", operation, body).await;
    let find = async |query| find_chunks(node, "archive", None, query).await;
    let count = json!({"queries": [{"type": "count", "filter": {"is_even": true}}]});
    assert_eq!(send(TenantOperation::Query, count).await["results"][0]["count"], 149);
    let ids = ["chunk:000", "chunk:030", "chunk:107", "chunk:299"];
    assert_eq!(find(json!({"type": "get", "ids": ids})).await, [0, 299]);
    for (x, expected) in [(30.1, [31, 29, 32]), (250.2, [250, 251, 249])] {
        let vector = json!({"field": "point", "value": [x, 0]});
        assert_eq!(find(json!({"type": "search", "vector": vector, "limit": 3})).await, expected);
    }
    let text = json!({"field": "body", "query": "common rare", "match": "phrase"});
    assert_eq!(find(json!({"type": "search", "text": text})).await, [7, 207]);
    for (start, direction, expected) in [
        ("chunk:010", "in", &[32][..]),
        ("chunk:030", "in", &[]),
        ("chunk:090", "out", &[]),
        ("chunk:299", "out", &[99]),
    ] {
        let (start, steps) = (json!({"ids": [start]}), json!([{"direction": direction}]));
        let query = json!({"type": "traverse", "start": start, "steps": steps});
        assert_eq!(find(query).await, expected, "{start}");
    }

    let operations = json!([
        {"op": "upsert", "id": "chunk:005", "fields": {"is_even": false, "body": "rare common", "point": [5, 0]}},
        {"op": "upsert_edge", "source": "chunk:005", "label": "cites", "target": "chunk:001"},
    ]);
    let request_id = "01a2ce8b-d400-7000-8000-000000000005";
    let request = json!({"request_id": request_id, "operations": operations});
    let reply = send(TenantOperation::Commit, request).await;
    assert_eq!((&reply["position"], &reply["replayed"]), (&json!(6), &json!(true)), "{reply}");
    for request_id in ["aborted", "resolved"] {
        let lookup = TenantOperation::GetRequest { request_id: request_id.into() };
        assert_eq!(send(lookup, json!({})).await["outcome"], "aborted");
    }
    let description = send(TenantOperation::Describe, json!({})).await;
    assert!(description["schema"]["text"]["title"].is_object(), "{description}");
}

#[lantern_virtual_time::test]
async fn released_large_layouts_are_readable_before_and_after_compaction() {
    for fixture in ARCHIVES {
        let node = open_fixture(fixture).await;
        check_archive(&node).await;
        let reply = send_request(&node, "archive", TenantOperation::Compact, json!({})).await;
        assert_eq!(reply, json!({"position": 305, "retained_by": []}));
        check_archive(&node).await;
    }
}

#[lantern_virtual_time::test]
async fn vector_searches_have_a_run_without_gaps_rewritten_once() {
    for fixture in ["0.1-archive", "format-2-archive", "format-3-archive", "format-4-archive"] {
        let store = load_fixture(fixture);
        let find_largest_run = || {
            let keys = store.inspect_keys("runs/archive/").into_iter();
            keys.max_by_key(|key| store.inspect_object(key).unwrap().len()).unwrap()
        };
        let released_run = find_largest_run();
        let node = start_node(&store, Duration::ZERO).await;
        let repeat_query = async |query: Value| {
            for _ in 0..30 {
                assert_eq!(find_chunks(&node, "archive", None, query.clone()).await, [250]);
                tokio::time::sleep(Duration::from_secs(10)).await;
            }
            find_largest_run()
        };
        let get = json!({"type": "get", "ids": ["chunk:250"]});
        assert_eq!(repeat_query(get).await, released_run, "{fixture}");
        let search =
            json!({"type": "search", "vector": {"field": "point", "value": [250, 0]}, "limit": 1});
        let rewritten_run = repeat_query(search.clone()).await;
        assert_ne!(rewritten_run, released_run, "{fixture}");
        assert_eq!(repeat_query(search).await, rewritten_run, "{fixture}");
    }
}

#[lantern_virtual_time::test]
async fn released_runs_accept_a_bulk_patch() {
    for fixture in ARCHIVES {
        let node = open_fixture(fixture).await;
        let send = async |operation, body| send_request(&node, "archive", operation, body).await;
        let patch = json!({"op": "patch_where", "filter": {"is_even": true}, "set": {"n": 1}});
        let reply =
            send(TenantOperation::Commit, json!({"request_id": "patch", "operations": [patch]}))
                .await;
        let filter = json!({"n": 1, "$version": reply["position"]});
        for _ in 0..2 {
            let count = json!({"queries": [{"type": "count", "filter": filter}]});
            assert_eq!(send(TenantOperation::Query, count).await["results"][0]["count"], 149);
            check_archive(&node).await;
            send(TenantOperation::Compact, json!({})).await;
        }
    }
}

#[lantern_virtual_time::test]
async fn released_runs_answer_patterns_and_get_the_latest_analyzer_in_place() {
    for fixture in ["0.1-archive", "format-2-archive"] {
        let node = open_fixture(fixture).await;
        let send = async |operation, body| send_request(&node, "archive", operation, body).await;
        let text = json!({"field": "body", "query": "comon ra", "match": "phrase", "prefix": true, "fuzzy": true});
        let search = json!({"type": "search", "text": text});
        assert_eq!(find_chunks(&node, "archive", None, search.clone()).await, [7, 207]);
        let schema = send(TenantOperation::Describe, json!({})).await["schema"].take();
        for is_pending in [true, false] {
            let description = send(TenantOperation::PutSchema, schema.clone()).await;
            assert_eq!(description["indexing"]["body"].is_object(), is_pending, "{description}");
            check_archive(&node).await;
            assert_eq!(find_chunks(&node, "archive", None, search.clone()).await, [7, 207]);
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
    }
}

#[lantern_virtual_time::test]
async fn released_runs_compare_instants_and_row_versions() {
    for fixture in ["0.1-times", "format-2-times"] {
        let node = open_fixture(fixture).await;
        let send = async |operation, body| send_request(&node, "times", operation, body).await;
        let find = async |key: &str, value| {
            find_chunks(&node, "times", None, json!({"type": "scan", key: value})).await
        };
        for request_id in ["before the merge", "after the merge"] {
            for (filter, expected) in [
                (json!({"time": {"$gte": "2024-03-04T06:00:00Z"}}), &[1, 5][..]),
                (json!({"time": "2024-03-04T05:06:07.000Z"}), &[3, 4]),
                (json!({"time": {"$prefix": "2024-03-04T1"}}), &[0, 4]),
                (json!({"$version": {"$gt": 4}}), &[0, 1]),
            ] {
                assert_eq!(find("filter", filter.clone()).await, expected, "{filter} {request_id}");
            }
            assert_eq!(find("order_by", json!({"field": "time"})).await, [0, 3, 4, 2, 1, 5]);
            assert_eq!(find("order_by", json!({"field": "$version"})).await, [5, 4, 3, 2, 1, 0]);
            let count = json!({"queries": [{"type": "count", "group_by": "time", "limit": 1}]});
            assert_eq!(
                send(TenantOperation::Query, count).await["results"][0]["groups"],
                json!([{"value": "2024-03-04 05:06:07+00", "count": 2}])
            );

            let fields = json!({"time": "2024-03-04T12:00+09"});
            let operations = json!([{"op": "upsert", "id": "chunk:0", "fields": fields}]);
            let request = json!({"request_id": request_id, "operations": operations});
            let position =
                send(TenantOperation::Commit, request).await["position"].as_u64().unwrap();
            assert_eq!(send(TenantOperation::Compact, json!({})).await["position"], position);
        }
    }
}

#[lantern_virtual_time::test]
async fn compaction_rewrites_a_single_run_of_version_0_1() {
    let store = load_fixture("0.1-times");
    let node = start_node(&store, Duration::ZERO).await;
    send_request(&node, "times", TenantOperation::Compact, json!({})).await;
    tokio::time::sleep(Duration::from_secs(30)).await;
    let [key] = &store.inspect_keys("runs/times/")[..] else { panic!("expected one run") };
    assert_eq!(&store.inspect_object(key).unwrap()[..5], b"LRUN\x02");
}

/// These runs do not store the size of each row.
#[lantern_virtual_time::test]
async fn deleted_rows_of_format_2_count_with_their_own_size() {
    let node = open_fixture("format-2-times").await;
    let send = async |operation, body| send_request(&node, "times", operation, body).await;
    let operations = json!([{"op": "delete", "id": "chunk:4"}]);
    send(TenantOperation::Commit, json!({"request_id": "new", "operations": operations})).await;
    let usage = send(TenantOperation::GetUsage, json!({})).await;
    send(TenantOperation::Compact, json!({})).await;
    let expected = send(TenantOperation::GetUsage, json!({})).await;
    assert_eq!(usage["logical_bytes"].as_u64().unwrap(), expected["logical_bytes"]);
}

#[lantern_virtual_time::test]
async fn text_field_of_format_2_accepts_arrays_after_it_is_declared_again() {
    let node = open_fixture("format-2").await;
    let send = async |operation, body| send_request(&node, "library", operation, body).await;
    let upsert_row = async |id: &str, body: Value| {
        let operations = json!([{"op": "upsert", "id": id, "fields": {"body": body}}]);
        let commit = json!({"request_id": id, "operations": operations});
        send(TenantOperation::Commit, commit).await["error"]["code"].take()
    };
    assert!(upsert_row("chunk:90", json!("CO<sub>2</sub>")).await.is_null());
    assert_eq!(upsert_row("chunk:91", json!(["CO2"])).await, "invalid_request");
    let scan = json!({"type": "scan", "filter": {"body": {"$match": "co2"}}});
    assert!(find_chunks(&node, "library", None, scan.clone()).await.is_empty());

    send(TenantOperation::PutSchema, json!({"text": {"body": {"language": "english"}}})).await;
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(upsert_row("chunk:92", json!(["CO2"])).await.is_null());
    assert_eq!(find_chunks(&node, "library", None, scan).await, [90, 92]);
}

/// Only version 1 of the analyzer reads `C++` as `C`.
#[lantern_virtual_time::test]
async fn text_fields_of_version_0_1_keep_their_analyzer() {
    // The first field is declared in a checkpoint state, and the second in a log record.
    for (fixture, tenant, old_field) in
        [("0.1", "library", "body"), ("0.1-archive", "archive", "title")]
    {
        let node = open_fixture(fixture).await;
        let send = async |operation, body| send_request(&node, tenant, operation, body).await;
        // Only a new declaration of the old field would give it the latest analyzer.
        send(TenantOperation::PutSchema, json!({"text": {"new": {}}})).await;
        let fields = json!({old_field: "C++", "new": "C++"});
        let operations = json!([{"op": "upsert", "id": "chunk:900", "fields": fields}]);
        send(TenantOperation::Commit, json!({"request_id": "new", "operations": operations})).await;
        for operation in [TenantOperation::Describe, TenantOperation::Compact] {
            assert!(send(operation, json!({})).await["error"].is_null());
            for (field, query, expected) in
                [(old_field, "c", &[900][..]), ("new", "c", &[]), ("new", "c++", &[900])]
            {
                let search = json!({"type": "search", "text": {"field": field, "query": query}});
                assert_eq!(find_chunks(&node, tenant, None, search).await, expected, "{field}");
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn rows_with_the_reserved_key_are_readable_and_writable() {
    let key = "$serde_json::private::RawValue";
    let text = Value::from("[".repeat(67) + &"]".repeat(67));
    for (format, tenant, expected) in [
        (3, "reserved-key", json!({key: "text", "a": 1})),
        (3, "reserved-depth", (0..60).fold(text, |value, _| json!([value]))),
        (4, "reserved-key", json!({key: "text", "a": 1})),
        (4, "reserved-depth", json!({key: "[".repeat(127) + &"]".repeat(127)})),
    ] {
        let node = open_fixture(&format!("format-{format}-reserved-keys")).await;
        let send = async |operation, body| {
            let reply = send_request(&node, tenant, operation, body).await;
            assert!(reply["error"].is_null(), "{tenant}: {reply}");
            reply
        };
        let steps = json!([{"edge_filter": {"metadata": {"$exists": true}}}]);
        let queries = json!({"queries": [
            {"type": "search", "text": {"field": "body", "query": "word"}},
            {"type": "traverse", "start": "plain", "steps": steps},
            {"type": "edges"},
        ]});
        for operation in [TenantOperation::Describe, TenantOperation::Compact] {
            send(operation, json!({})).await;
            let results = send(TenantOperation::Query, queries.clone()).await["results"].take();
            for item in [&results[0]["rows"][1], &results[1]["rows"][0], &results[2]["edges"][0]] {
                assert_eq!(item["fields"]["metadata"], expected);
            }
        }
        let page = send(TenantOperation::GetChanges, json!({"after": 1})).await;
        let operations = &page["changes"][0]["operations"];
        assert_eq!(operations[1]["fields"]["metadata"], expected);
        send(TenantOperation::Commit, json!({"request_id": "new", "operations": operations})).await;
    }
}
