//! Fixtures that come with the replies of the node that wrote them, which later releases must repeat.

use std::time::Duration;

use futures::future::join_all;
use indicatif::ProgressBar;
use lantern_api::TenantOperation::{self, *};
use lantern_backup::{BackupOptions, Database, back_up_database};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_node::{Layout, Node, NodeRequest};
use lantern_runtime::Runtime;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{commit_chunk, get_reply, send_request, start_node};

struct Recorder {
    node: Node,
    /// Each is `[tenant, operation, request, reply]`.
    exchanges: Vec<Value>,
}

impl Recorder {
    async fn create_tenant(&self, tenant: &str, chunk_count: u32) {
        let schema = json!({
            "vectors": {"embedding": {"dimensions": 2, "metric": "cosine"}},
            "text": {"body": {"language": "english"}},
        });
        send_request(&self.node, tenant, PutSchema, schema).await;
        for index in 0..chunk_count {
            commit_chunk(&self.node, tenant, index, tenant).await;
        }
    }

    async fn commit_operation(&self, tenant: &str, request_id: &str, operation: Value) {
        let request = json!({"request_id": request_id, "operations": [operation]});
        send_request(&self.node, tenant, Commit, request).await;
    }

    async fn record_reply(&mut self, tenant: &str, operation: TenantOperation, request: Value) {
        let reply = get_reply(&self.node, tenant, operation.clone(), request.clone()).await;
        assert_eq!(reply.status, 200, "{reply:?}");
        let reply: Value = serde_json::from_slice(&reply.body).unwrap();
        self.exchanges.push(json!([tenant, operation, request, reply]));
    }

    /// Records all rows and edges at `position`, or else the present ones.
    async fn record_state(&mut self, tenant: &str, position: Option<u64>) {
        let queries = json!([{"type": "scan", "select": ["*"]}, {"type": "edges"}]);
        let mut request = json!({"queries": queries});
        if let Some(position) = position {
            request["at_position"] = position.into();
        }
        self.record_reply(tenant, Query, request).await;
    }

    /// The tenant `patched` has two overlay entries in a pin, one more in its checkpoint, and a bulk
    /// patch in its tail.
    async fn write_overlays(&mut self) {
        self.create_tenant("patched", 0).await;
        let upserts = (0..400).map(|index| {
            let fields = json!({"n": index, "readers": ["all"], "draft": true});
            json!({"op": "upsert", "id": format!("{index:03}"), "fields": fields})
        });
        let request = json!({"request_id": "load", "operations": Vec::from_iter(upserts)});
        send_request(&self.node, "patched", Commit, request).await;
        send_request(&self.node, "patched", Compact, json!({})).await;
        let pin = CreatePin { id: "export".into() };
        for (start, set, unset, next_operation) in [
            (0, json!({"readers": ["staff"]}), json!([]), Describe),
            (100, json!({}), json!(["draft"]), pin),
            (200, json!({"readers": []}), json!([]), Checkpoint),
            (50, json!({"year": 1}), json!([]), Describe),
        ] {
            let filter = json!({"n": {"$gte": start, "$lt": start + 150}});
            let patch = json!({"op": "patch_where", "filter": filter, "set": set, "unset": unset});
            self.commit_operation("patched", &format!("patch-{start}"), patch).await;
            let request = json!({"ttl_seconds": 300_000_000});
            send_request(&self.node, "patched", next_operation, request).await;
        }
        self.record_state("patched", None).await;
        self.record_state("patched", Some(3)).await;
        let count = json!({"queries": [{"type": "count", "group_by": "readers"}]});
        self.record_reply("patched", Query, count).await;
        self.record_reply("patched", ListSnapshots, json!({})).await;
    }

    /// `restored` has more roots and archives than a page holds, and `copy` is its position 4.
    /// `deleted` is restorable, and `recreated` had other rows at position 4.
    async fn write_history(&mut self) {
        let settings = json!({"retention_seconds": 86_400, "quotas": {"logical_bytes": 1_000_000}});
        for tenant in ["restored", "deleted", "recreated"] {
            self.create_tenant(tenant, 0).await;
            send_request(&self.node, tenant, PutSettings, settings.clone()).await;
            for index in 0..3 {
                commit_chunk(&self.node, tenant, index, "first incarnation").await;
            }
        }
        for index in 3..21 {
            let body = if index % 8 == 0 { "archived ".repeat(60) } else { "undone".into() };
            commit_chunk(&self.node, "restored", index, &body).await;
            let request = json!({"request_id": format!("restore-{index}"), "position": 4});
            send_request(&self.node, "restored", Restore, request).await;
        }
        self.commit_operation("restored", "delete", json!({"op": "delete", "id": "chunk:01"}))
            .await;
        send_request(&self.node, "restored", Checkpoint, json!({})).await;
        let copy = CopyFrom { source: "restored".parse().unwrap() };
        let request = json!({"request_id": "copy", "target": "copy", "position": 4});
        send_request(&self.node, "copy", copy, request).await;
        for tenant in ["deleted", "recreated"] {
            send_request(&self.node, tenant, Delete, json!({})).await;
        }
        self.create_tenant("recreated", 1).await;
        sleep(Duration::from_secs(20)).await;
        commit_chunk(&self.node, "restored", 21, "in the tail").await;

        for tenant in ["restored", "copy", "recreated"] {
            self.record_state(tenant, None).await;
            self.record_reply(tenant, GetSettings, json!({})).await;
        }
        for position in [1, 3, 5, 6, 15, 31, 39, 41] {
            self.record_state("restored", Some(position)).await;
        }
        self.record_reply("restored", GetHistory, json!({})).await;
        self.record_reply("restored", GetChanges, json!({"after": 1})).await;
    }

    /// `even` and `odd` have their rows only in an unsealed stream: in two packs, and after them.
    async fn write_packs(&mut self) {
        let tenants = ["even", "odd"];
        for tenant in tenants {
            self.create_tenant(tenant, 0).await;
        }
        for index in 0..52 {
            commit_chunk(&self.node, tenants[index as usize % 2], index, "packed").await;
        }
        for tenant in tenants {
            self.record_state(tenant, None).await;
        }
    }

    /// `indexed` has a retention, fields that were indexed in place, a field that stays pending, a
    /// dropped one, and schema records and resolutions in its history and in its tail.
    async fn write_indexing(&mut self) {
        let tenant = "indexed";
        self.create_tenant(tenant, 0).await;
        let send = async |operation, body| send_request(&self.node, tenant, operation, body).await;
        send(PutSettings, json!({"retention_seconds": 86_400})).await;
        for index in 0..6 {
            let fields = json!({
                "point": [index, 1], "authors": [{"name": format!("author{index}")}], "draft": true,
                "title": if index == 2 { json!(2) } else { json!("Häuser") }, "body": "CO<sub>2</sub>",
            });
            let upsert = json!({"op": "upsert", "id": format!("chunk:{index}"), "fields": fields});
            self.commit_operation(tenant, &format!("write-{index}"), upsert).await;
        }
        send(Checkpoint, json!({})).await;
        let vectors = json!({"point": {"dimensions": 2, "metric": "euclidean"}});
        let text = json!({"authors.name": {"language": "none"}, "title": {"language": "german"}});
        send(PutSchema, json!({"vectors": vectors, "text": text})).await;
        sleep(Duration::from_secs(20)).await;
        let patch = json!({"op": "patch_where", "filter": {"draft": true}, "increment": {"n": 1}});
        self.commit_operation(tenant, "patch-0", patch.clone()).await;
        send(Checkpoint, json!({})).await;
        self.commit_operation(tenant, "patch-1", patch).await;
        send(DropField { name: "draft".into() }, json!({})).await;

        for position in [None, Some(7)] {
            self.record_state(tenant, position).await;
        }
        let queries = json!([
            {"type": "search", "vector": {"field": "point", "value": [4, 1]}, "limit": 1},
            {"type": "search", "text": {"field": "authors.name", "query": "author3"}},
            {"type": "search", "text": {"field": "body", "query": "CO2"}},
        ]);
        self.record_reply(tenant, Query, json!({"queries": queries})).await;
        self.record_reply(tenant, GetChanges, json!({"after": 7})).await;
    }

    /// `conditional` has commits with preconditions in its history and in its tail, a pin whose id an
    /// earlier call with an idempotency key has deleted, and a term that only analyzer 4 produces.
    /// `limited` is at its storage quota, so its checkpoint has the sizes of a patched field.
    async fn write_conditions(&mut self) {
        self.create_tenant("limited", 0).await;
        let send =
            async |operation, body| send_request(&self.node, "limited", operation, body).await;
        let upserts = (0..400).map(|index| {
            let fields = json!({"n": index, "groups": vec![1; index % 7]});
            json!({"op": "upsert", "id": format!("{index:03}"), "fields": fields})
        });
        send(Commit, json!({"request_id": "load", "operations": Vec::from_iter(upserts)})).await;
        send(Compact, json!({})).await;
        let usage = get_reply(&self.node, "limited", GetUsage, json!({})).await;
        let usage: Value = serde_json::from_slice(&usage.body).unwrap();
        send(PutSettings, json!({"quotas": {"logical_bytes": usage["logical_bytes"]}})).await;
        let patch =
            json!({"op": "patch_where", "filter": {"n": {"$lt": 300}}, "set": {"groups": [1]}});
        self.commit_operation("limited", "patch", patch).await;
        send(Checkpoint, json!({})).await;
        sleep(Duration::from_secs(5)).await;
        self.record_reply("limited", GetUsage, json!({})).await;
        // The other values of the usage change with each request and each compaction.
        let usage = self.exchanges[0][3].as_object_mut().unwrap();
        usage.retain(|key, _| key == "logical_bytes");
        let count = json!({"queries": [{"type": "count", "group_by": "groups"}]});
        self.record_reply("limited", Query, count).await;

        let tenant = "conditional";
        self.create_tenant(tenant, 0).await;
        let send = async |operation, body| send_request(&self.node, tenant, operation, body).await;
        send(PutSettings, json!({"retention_seconds": 86_400})).await;
        let deletion = DeletePin { id: "nightly".into() };
        let mut deletion = NodeRequest::new(tenant.parse().unwrap(), deletion, "{}".into());
        deletion.conditions.idempotency_key = Some("key".into());
        assert_eq!(self.node.handle_request(deletion).await.status, 200);
        for (id, next_operation) in
            [("chunk:0", CreatePin { id: "nightly".into() }), ("chunk:1", Describe)]
        {
            // The record is large enough for a blob, whose request id its segment stores as a hash.
            let fields = json!({"body": "$NO_2$", "padding": "x".repeat(2000)});
            let commit = json!({
                "request_id": id,
                "preconditions": [{"id": id, "version": null}],
                "operations": [{"op": "patch", "id": id, "create": true, "set": fields}],
            });
            send(Commit, commit).await;
            send(next_operation, json!({"ttl_seconds": 300_000_000})).await;
        }
        let search = json!({"type": "search", "text": {"field": "body", "query": "NO2"}, "select": ["body"]});
        self.record_reply(tenant, GetRequest { request_id: "chunk:1".into() }, json!({})).await;
        self.record_reply(tenant, Query, json!({"queries": [search]})).await;
        self.record_reply(tenant, GetChanges, json!({"after": 1})).await;
        self.record_reply(tenant, ListSnapshots, json!({})).await;
    }

    /// `merged` has an `f16` field in its runs and in its tail, a merged run that reuses row files with
    /// dead rows and inherits its quantizers, and dead marks that are a delta on a base.
    async fn write_merges(&mut self) {
        let tenant = "merged";
        let send = async |operation, body| send_request(&self.node, tenant, operation, body).await;
        let vectors = json!({
            "half": {"dimensions": 3, "metric": "euclidean", "type": "f16"},
            "full": {"dimensions": 2, "metric": "dot"},
        });
        send(PutSchema, json!({"vectors": vectors})).await;
        let create_upsert = |index: u32| {
            let (x, y) = (f64::from(index * 37 % 101) / 10.0, f64::from(index * 53 % 103) / 10.0);
            let fields = json!({"half": [x, y, 0.1], "full": [x - 5.0, y - 5.0]});
            json!({"op": "upsert", "id": format!("chunk:{index:03}"), "fields": fields})
        };
        let create_deletion =
            |index: u32| json!({"op": "delete", "id": format!("chunk:{index:03}")});
        let write_checkpoint = async |request_id: String, operations: Vec<Value>| {
            send(Commit, json!({"request_id": request_id, "operations": operations})).await;
            send(Checkpoint, json!({})).await;
            sleep(Duration::from_secs(5)).await;
        };
        // The ids of the batches interleave, and each batch deletes one row of the previous one.
        for batch in 0..4 {
            let upserts = (0..96).map(|index| create_upsert(4 * index + batch));
            let operations = upserts.chain(batch.checked_sub(1).map(create_deletion)).collect();
            write_checkpoint(format!("load-{batch}"), operations).await;
        }
        let deletions = (10..384).step_by(11).map(create_deletion).collect();
        write_checkpoint("base".into(), deletions).await;
        write_checkpoint("delta".into(), vec![create_deletion(100)]).await;
        sleep(Duration::from_secs(20)).await;
        let vectors = json!({"later": {"dimensions": 2, "metric": "cosine", "type": "f16"}});
        send(PutSchema, json!({"vectors": vectors})).await;
        self.commit_operation(tenant, "tail", create_upsert(400)).await;

        self.record_state(tenant, None).await;
        for (field, value) in [("half", json!([4.2, 6.1, 0])), ("full", json!([1, -2]))] {
            let search =
                json!({"type": "search", "vector": {"field": field, "value": value}, "limit": 5});
            self.record_reply(tenant, Query, json!({"queries": [search]})).await;
        }
    }

    /// `repeated` has rows only in an unsealed stream, whose segments repeat the sections of
    /// the earlier segments that were still in flight.
    async fn write_repeats(&mut self, store: &MemoryBucket) {
        self.create_tenant("repeated", 0).await;
        // A writer repeats sections only after it has stored an end record.
        commit_chunk(&self.node, "repeated", 20, "first").await;
        sleep(Duration::from_secs(20)).await;
        store.set_profile(FaultProfile::STANDARD);
        let node = &self.node;
        join_all((0..20).map(async |index| {
            sleep(index * Duration::from_millis(10)).await;
            commit_chunk(node, "repeated", index, "in flight").await;
        }))
        .await;
        self.record_state("repeated", None).await;
    }

    /// Each tenant has the row `plain`, and a row `reserved` and an edge with the key that
    /// `serde_json` reserves, followed by a field drop. Format 3 stored that key in `reserved-key`,
    /// and 127 nested arrays instead of it in `reserved-depth`. It could read neither again.
    async fn write_reserved_keys(&self) {
        let key = "$serde_json::private::RawValue";
        let arrays = "[".repeat(127) + &"]".repeat(127);
        for (tenant, value) in [
            ("reserved-key", format!(r#"{{"a":1,"{key}":"text"}}"#)),
            ("reserved-depth", format!(r#"{{"{key}":"{arrays}"}}"#)),
        ] {
            self.create_tenant(tenant, 0).await;
            let settings = json!({"retention_seconds": 86_400});
            send_request(&self.node, tenant, PutSettings, settings).await;
            // `json!` would sort the keys.
            let body = format!(
                r#"{{"request_id": "reserved", "operations": [
                {{"op": "upsert", "id": "plain", "fields": {{"body": "word", "draft": true}}}},
                {{"op": "upsert", "id": "reserved", "fields": {{"body": "word", "metadata": {value}}}}},
                {{"op": "upsert_edge", "source": "plain", "label": "cites", "target": "reserved",
                  "fields": {{"metadata": {value}}}}}]}}"#
            );
            let request = NodeRequest::new(tenant.parse().unwrap(), Commit, body.into());
            assert_eq!(self.node.handle_request(request).await.status, 200);
            send_request(&self.node, tenant, DropField { name: "draft".into() }, json!({})).await;
        }
    }
}

/// Writes the fixture `name` to `output`, and returns the recorded exchanges.
pub async fn write_fixture(name: &str, output: &MemoryBucket) -> Vec<Value> {
    let store = if name == "backup" { &MemoryBucket::default() } else { output };
    let (node, process) = start_node(store, 1, Layout::Shared).await;
    let mut recorder = Recorder { node, exchanges: Vec::new() };
    match name {
        "overlays" => recorder.write_overlays().await,
        "conditions" => recorder.write_conditions().await,
        "merges" => recorder.write_merges().await,
        "repeats" => recorder.write_repeats(store).await,
        "packs" => recorder.write_packs().await,
        "indexing" => recorder.write_indexing().await,
        "reserved-keys" => recorder.write_reserved_keys().await,
        "history" | "backup" => recorder.write_history().await,
        _ => panic!("unknown fixture name {name:?}"),
    }
    process.kill();
    if name == "backup" {
        let runtime = &Runtime::new_simulated(2);
        let [source, target] =
            &[store, output].map(|store| Database::new(store.open_bucket(runtime), runtime));
        let options =
            BackupOptions { retention: Some(Duration::from_hours(24)), ..Default::default() };
        // The second run keeps the first as a generation.
        for _ in 0..2 {
            back_up_database(source, target, &options, &ProgressBar::hidden()).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        // A backup has only the present state, and a restore gives it a new position.
        recorder.exchanges.retain_mut(|exchange| {
            exchange[3].as_object_mut().unwrap().remove("position");
            (exchange[1] == "Query" && exchange[2]["at_position"].is_null())
                || exchange[1] == "GetSettings"
        });
    }
    recorder.exchanges
}
