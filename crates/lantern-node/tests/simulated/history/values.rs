//! Whatever a commit accepts is returned unchanged by every path that stores or reads it.

use indicatif::ProgressBar;
use lantern_api::{TenantOperation::*, parse_json};
use lantern_backup::{Database, RestoreOptions, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use lantern_node::NodeRequest;
use lantern_runtime::Runtime;
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};

/// Enough for a bulk patch.
const ROW_COUNT: usize = 140;

/// Keys and strings that JSON libraries, paths and filters treat specially.
const TEXTS: [&str; 10] = [
    "$serde_json::private::RawValue",
    "$serde_json::private::Number",
    "[1,2]",
    "",
    "a.b",
    "$in",
    "__proto__",
    "\"\\}]{[,:\n\u{0}",
    "é\u{2028}😀",
    "NaN",
];

fn generate_value(runtime: &Runtime, depth: u64) -> Value {
    let generate_index = |count: usize| runtime.random_u64() as usize % count;
    let generate_text = || TEXTS[generate_index(TEXTS.len())];
    let numbers = [json!(u64::MAX), json!(i64::MIN), json!(5e-324), json!(f64::MAX), json!(1.0)];
    let members = (0..generate_index(4)).map(|_| generate_value(runtime, depth - 1));
    match generate_index(if depth == 0 { 3 } else { 8 }) {
        0 => [Value::Null, true.into()][generate_index(2)].clone(),
        1 => numbers[generate_index(numbers.len())].clone(),
        2 => generate_text().into(),
        3 => members.collect(),
        4 => json!({TEXTS[0]: generate_value(runtime, depth - 1)}),
        _ => members.map(|member| (generate_text(), member)).collect(),
    }
}

impl TestTenant {
    /// Expects the rows, the edge between the first two, and a count of each row's `value`.
    async fn check_values(&self, expected_rows: &[Value], edge_fields: &Value, step: &str) {
        let value = &expected_rows[0]["value"];
        let edge_filter = json!({"value": {"$eq": edge_fields["value"]}});
        let queries = json!([
            {"type": "scan"},
            {"type": "scan", "select": ["value"], "filter": {"value": {"$eq": value}}},
            {"type": "edges", "source": "000", "edge_filter": edge_filter},
            {"type": "count", "filter": {"value.text": {"$match": "word"}}},
        ]);
        let results =
            self.call_operation(Query, json!({"queries": queries})).await["results"].take();
        let rows = results[0]["rows"].as_array().unwrap().iter().map(|row| &row["fields"]);
        assert_eq!(rows.len(), ROW_COUNT, "{step}");
        rows.zip(expected_rows).for_each(|(row, expected)| assert_eq!(row, expected, "{step}"));
        assert_eq!(results[1]["rows"][0]["fields"], json!({"value": value}), "{step}");
        assert_eq!(&results[2]["edges"][0]["fields"], edge_fields, "{step}");
        assert_eq!(results[3]["count"], 0, "{step}");
    }

    /// Returns the feed after `position` as the Rust client parses it.
    async fn get_parsed_changes(&self, position: u64) -> Value {
        let body = json!({"after": position}).to_string().into();
        let request = NodeRequest::new(self.name.parse().unwrap(), GetChanges, body);
        let reply = self.cluster.get_node(0).node.handle_request(request).await;
        let page: lantern_api::ChangePage = serde_json::from_slice(&reply.body).unwrap();
        parse_json(&serde_json::to_vec(&page.changes).unwrap()).unwrap()
    }
}

#[lantern_virtual_time::test]
async fn accepted_values_survive_patches_checkpoints_takeovers_the_feed_and_backups() {
    for seed in 0..12 {
        let (tenant, random) = (TestTenant::start(DAY_SECONDS).await, Runtime::new_simulated(seed));
        let generate_value = || generate_value(&random, 3);
        let description =
            tenant.call_operation(PutSchema, json!({"text": {"value.text": {}}})).await;
        // The backup below has no `listing_lag`, and this store lists a tenant after 5 s.
        crate::harness::sleep_seconds(6).await;
        let edge_fields = json!({"value": generate_value()});
        let mut rows =
            Vec::from_iter((0..ROW_COUNT).map(|_| json!({"value": generate_value(), "draft": 1})));
        let upserts = (rows.iter().enumerate()).map(
            |(index, row)| json!({"op": "upsert", "id": format!("{index:03}"), "fields": row}),
        );
        let edge = json!({"op": "upsert_edge", "source": "000", "label": "cites", "target": "001", "fields": edge_fields});
        let upserts = Vec::from_iter(upserts.chain([edge]));
        tenant.commit_operations(upserts.clone()).await;
        tenant.check_values(&rows, &edge_fields, "upsert").await;

        let mut sets = Vec::new();
        for step in ["patch in memory", "patch of a run"] {
            let (set, element) = (json!({"set": generate_value()}), generate_value());
            let filter = json!({"draft": 1});
            tenant
                .commit_operations([
                    json!({"op": "patch_where", "filter": filter, "set": set, "unset": ["list"]}),
                    json!({"op": "patch_where", "filter": filter, "add": {"list": [element]}}),
                    json!({"op": "patch", "id": "000", "add": {"list": [element]}}),
                ])
                .await;
            for row in &mut rows {
                (row["set"], row["list"]) = (set["set"].clone(), json!([element]));
            }
            sets.push(set);
            tenant.check_values(&rows, &edge_fields, step).await;
            tenant.crash_node().await;
            tenant.check_values(&rows, &edge_fields, "takeover").await;
            tenant.call_operation(Checkpoint, json!({})).await;
            tenant.check_values(&rows, &edge_fields, "checkpoint").await;
        }

        let changes = tenant.get_parsed_changes(description["position"].as_u64().unwrap()).await;
        assert_eq!(changes[0]["operations"], Value::from(upserts));
        for (index, set) in sets.iter().enumerate() {
            assert_eq!(&changes[index + 1]["resolutions"][0]["operation"]["set"], set);
            assert_eq!(&changes[index + 1]["operations"][0]["set"], set);
        }

        tenant.call_operation(DropField { name: "draft".into() }, json!({})).await;
        rows.iter_mut().for_each(|row| drop(row.as_object_mut().unwrap().remove("draft")));
        let runtime = &tenant.cluster.runtime;
        let [database, backup] = &[&tenant.cluster.store, &MemoryBucket::default()]
            .map(|store| Database::new(store.open_bucket(runtime), runtime));
        let progress = &ProgressBar::hidden();
        back_up_database(database, backup, &Default::default(), progress).await.unwrap();
        let options = RestoreOptions {
            tenants: vec![tenant.name.parse().unwrap()],
            new_name: "restored".parse().ok(),
            ..Default::default()
        };
        restore_database(backup, database, &options, progress).await.unwrap();
        let restored = tenant.with_name("restored");
        restored.check_values(&rows, &edge_fields, "restore").await;
        restored.call_operation(Compact, json!({})).await;
        restored.check_values(&rows, &edge_fields, "compaction").await;
    }
}
