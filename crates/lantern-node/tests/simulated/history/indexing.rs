//! Past reads, restores, copies and the change feed around indexing in place.

use lantern_api::TenantOperation::*;
use lantern_node::Layout;
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant, feed::assert_feed_reproduces};
use crate::harness::{TestCluster, create_options, sleep_seconds};

fn create_declarations() -> Value {
    json!({"text": {"text": {"language": "english"}}, "vectors": {"point": {"dimensions": 2}}})
}

impl TestTenant {
    /// Returns the position at which no field is pending.
    pub(super) async fn wait_for_indexing(&self) -> u64 {
        for _ in 0..30 {
            let description = self.call_operation(Describe, json!({})).await;
            if description["indexing"] == json!({}) {
                return description["position"].as_u64().unwrap();
            }
            sleep_seconds(1).await;
        }
        panic!("indexing of {} did not finish", self.name);
    }

    /// Returns a tenant with one row in a run, and the position of the pending declarations.
    async fn start_indexing() -> (Self, u64) {
        let tenant = Self::start(DAY_SECONDS).await;
        let fields = json!({"text": "sealed", "point": [3, 4]});
        tenant.commit_operations([json!({"op": "upsert", "id": "a", "fields": fields})]).await;
        // A restore makes a root, whose run lacks the indexes.
        tenant.restore_position(1).await;
        let description = tenant.call_operation(PutSchema, create_declarations()).await;
        (tenant, description["position"].as_u64().unwrap())
    }

    /// Returns the first id that each of the two indexes finds, or the error code.
    async fn search_indexes(&self, at_position: Option<u64>) -> Value {
        let queries = json!([
            {"type": "search", "text": {"field": "text", "query": "seal"}},
            {"type": "search", "vector": {"field": "point", "value": [1, 1]}},
        ]);
        let reply =
            self.send_request(Query, json!({"at_position": at_position, "queries": queries})).await;
        match reply["results"].as_array() {
            Some(results) => results.iter().map(|result| result["rows"][0]["id"].clone()).collect(),
            None => reply["error"]["code"].clone(),
        }
    }
}

#[lantern_virtual_time::test]
async fn past_reads_copies_and_restores_see_the_activation_at_one_position() {
    let (tenant, pending_position) = TestTenant::start_indexing().await;
    let (active_position, found_ids) = (tenant.wait_for_indexing().await, json!(["a", "a"]));
    assert_eq!(active_position, pending_position + 1);
    tenant.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    tenant.call_operation(Compact, json!({})).await;
    tenant.crash_node().await;
    let cases = [
        (pending_position, json!("unavailable"), json!([3, 4]), "pending"),
        (active_position, found_ids.clone(), json!([3.0, 4.0]), "active"),
    ];
    for (position, expected, point, target) in cases {
        assert_eq!(tenant.search_indexes(Some(position)).await, expected);
        assert_eq!(
            tenant.scan_rows(json!({"at_position": position})).await[0]["fields"]["point"],
            point
        );
        let (copy, source) = (tenant.with_name(target), tenant.name.parse().unwrap());
        let request = json!({"request_id": target, "target": target, "position": position});
        copy.call_operation(CopyFrom { source }, request).await;
        tenant.restore_position(position).await;
        for tenant in [&tenant, &copy] {
            tenant.wait_for_indexing().await;
            assert_eq!(tenant.search_indexes(None).await, found_ids);
        }
    }
}

#[lantern_virtual_time::test]
async fn change_feed_reproduces_indexing_and_the_restores_that_undo_it() {
    for restored_index in 0..3 {
        let (tenant, pending_position) = TestTenant::start_indexing().await;
        tenant.wait_for_indexing().await;
        let patch = json!({"op": "patch", "id": "b", "create": true, "set": {"authors": [{"name": "Ada", "age": 36}]}});
        let position = tenant.commit_operations([patch]).await;
        let schema = json!({"text": {"text": {"language": "none"}, "authors.name": {}}});
        tenant.call_operation(PutSchema, schema).await;
        let positions = [pending_position - 1, position, tenant.wait_for_indexing().await];
        tenant.restore_position(positions[restored_index]).await;
        assert_feed_reproduces(&tenant).await;
    }
}

#[lantern_virtual_time::test]
async fn tenants_that_index_at_once_share_a_quarter_of_the_cores() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let names = Vec::from_iter((0..60).map(|index| format!("tenant{index}")));
    let send_to_all = async |operation: lantern_api::TenantOperation, body: Value| {
        let requests =
            names.iter().map(|name| cluster.send_request(0, name, operation.clone(), &body));
        Vec::from_iter(
            futures::future::join_all(requests).await.into_iter().map(|reply| reply.unwrap().body),
        )
    };
    let upsert = json!({"op": "upsert", "id": "a", "fields": {"text": "sealed"}});
    send_to_all(PutSchema, json!({})).await;
    send_to_all(Commit, json!({"request_id": "a", "operations": [upsert]})).await;
    send_to_all(Checkpoint, json!({})).await;
    send_to_all(PutSchema, create_declarations()).await;
    let mut max_merge_count = 0;
    for _ in 0..4000 {
        max_merge_count = max_merge_count.max(cluster.get_metrics(0).tenant.pending_merge_count);
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    assert_eq!(max_merge_count as usize, cluster.runtime.get_core_count().div_ceil(4));
    for description in send_to_all(Describe, json!({})).await {
        assert!(description["schema"]["text"]["text"].is_object(), "{description}");
    }
}
