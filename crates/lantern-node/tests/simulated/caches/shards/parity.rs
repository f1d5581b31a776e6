//! A query on shards, or through the route for several tenants, has the cost and the outcome of a plain one.

use futures::future::join_all;
use lantern_api::MultiTenantSearch;
use lantern_scheduler::MemoryUse;
use lantern_threshold::get_step_count;

use super::*;

/// Returns the output of `future`, and the steps that all simulated nodes have computed meanwhile.
async fn count_steps<T>(future: impl Future<Output = T>) -> (T, u64) {
    let (previous_count, output) = (get_step_count(), future.await);
    (output, get_step_count() - previous_count)
}

fn create_id_filter(id_count: u64) -> Value {
    json!({"$id": {"$in": Vec::from_iter((0..id_count).map(|id| id.to_string()))}})
}

/// Returns a hybrid search whose `boost` and `limit_per` need dozens of phases.
fn create_reranked_search(has_prefix: bool) -> Value {
    json!({
        "type": "search",
        "text": {"field": "body", "query": "w1 w2", "prefix": has_prefix},
        "vector": {"field": "point", "value": create_vector(1), "exact": true},
        "boost": [{"field": "team", "function": "log1p"}],
        "limit_per": {"field": "team", "limit": 1},
        "limit": 5,
        "select": [],
    })
}

impl ShardedTenant {
    async fn query_cluster(cluster: &TestCluster, request: &Value) -> Value {
        let mut reply = cluster.send_request(OWNER, TENANT, Query, request).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
        reply.body["results"].take()
    }

    /// Sends `request` to the route for several tenants of the reference.
    async fn search_tenants(&self, request: &Value) {
        let tenants = json!([{"name": TENANT, "filter": request["filter"]}]);
        let body = json!({"tenants": tenants, "queries": request["queries"]}).to_string();
        let search = MultiTenantSearch::parse(body.as_bytes(), None).unwrap();
        self.reference.get_node(0).node.search_tenants(search, None, 0).await.unwrap();
    }

    fn count_request_bytes(&self) -> u64 {
        let nodes = self.cluster.list_running_nodes().into_iter();
        let count_bytes =
            |node| self.cluster.get_node(node).node.get_ledger().get_bytes(MemoryUse::Request);
        nodes.map(count_bytes).sum()
    }
}

#[lantern_virtual_time::test]
async fn searches_of_many_phases_compute_at_most_twice_the_steps_of_a_plain_tenant() {
    let tenant = ShardedTenant::start(200).await;
    let grants = Vec::from_iter((0..6).map(|group| json!({"group": group, "role": "reader"})));
    let patch = json!({"op": "patch_where", "filter": {"acl": "all"}, "set": {"grants": grants}, "max_rows": 10_000});
    tenant.send_to_both(Commit, json!({"request_id": "grants", "operations": [patch]})).await;
    let has_grant = json!({"grants": {"$elemMatch": {"group": 5, "role": "reader"}}});
    let filter_search = |filter: Value| {
        let mut search = create_reranked_search(false);
        search["filter"] = filter;
        search
    };
    let text_search = json!({"type": "search", "text": {"field": "body", "query": "w3"}});
    let requests = [
        json!({"filter": has_grant, "queries": [create_reranked_search(false)]}),
        json!({"filter": has_grant, "queries": [create_reranked_search(true)]}),
        json!({"filter": has_grant, "queries": vec![text_search; 8]}),
        json!({"filter": {"acl": "all"}, "queries": [filter_search(json!({"$or": [has_grant, {"team": 9}]}))]}),
    ];
    for request in &requests {
        // Each of a shard's two holders lists the words of its runs for its first prefix.
        for _ in 0..2 {
            tenant.send_to_both(Query, request.clone()).await;
        }
        let (expected, plain_count) =
            count_steps(ShardedTenant::query_cluster(&tenant.reference, request)).await;
        let (actual, sharded_count) =
            count_steps(ShardedTenant::query_cluster(&tenant.cluster, request)).await;
        let ((), multi_tenant_count) = count_steps(tenant.search_tenants(request)).await;
        assert_eq!(actual, expected);
        assert!(
            sharded_count.max(multi_tenant_count) <= 2 * plain_count,
            "{sharded_count} steps on shards, {multi_tenant_count} across tenants and \
             {plain_count} on a plain tenant for {request}"
        );
    }
    assert_eq!(tenant.count_fallbacks(), 0);
}

#[lantern_virtual_time::test]
async fn large_filter_is_sent_to_a_holder_only_with_the_first_phases() {
    let tenant = ShardedTenant::start(200).await;
    let count_filter_steps = async |search: Value| {
        let mut step_counts = Vec::new();
        // Both filters select all rows.
        for id_count in [tenant.row_count, 10_000] {
            let request = json!({"filter": create_id_filter(id_count), "queries": [search]});
            step_counts.push(count_steps(tenant.send_to_both(Query, request)).await.1);
        }
        step_counts[1] - step_counts[0]
    };
    let first_phase_count = count_filter_steps(json!({"type": "count"})).await;
    let all_phase_count = count_filter_steps(create_reranked_search(false)).await;
    // The two sides of a hybrid search start together, so both of their first phases have the filter.
    assert!(all_phase_count < 3 * first_phase_count, "{all_phase_count} and {first_phase_count}");
}

#[lantern_virtual_time::test]
async fn holders_free_a_session_when_its_query_ends_or_its_owner_fails() {
    let tenant = ShardedTenant::start(200).await;
    let request = json!({"filter": {"acl": "all"}, "queries": [create_reranked_search(true)]});
    tenant.send_to_both(Query, request.clone()).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(tenant.count_request_bytes(), 0);

    let count_phases = || tenant.cluster.sum_metric(|metrics| metrics.shard_requests_total);
    let previous_count = count_phases();
    let kill_owner = async {
        while count_phases() < previous_count + 40 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        tenant.cluster.kill_node(OWNER);
    };
    tokio::join!(tenant.cluster.send_request(OWNER, TENANT, Query, &request), kill_owner);
    sleep_seconds(1).await;
    assert!(tenant.count_request_bytes() > 0);
    sleep_seconds(9).await;
    assert_eq!(tenant.count_request_bytes(), 0);
}

#[lantern_virtual_time::test]
async fn get_precedes_the_searches_that_overload_the_holders() {
    let tenant = ShardedTenant::start(CACHED_RUN_ROW_COUNT).await;
    for node in tenant.list_holders() {
        tenant.cluster.get_node(node).process.set_poll_time(Duration::from_millis(2));
    }
    let tenant = &tenant;
    let send_query = |delay_ms, query: Value| async move {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        let request = json!({"queries": [query]});
        tenant.cluster.send_request(OWNER, TENANT, Query, &request).await.unwrap().status
    };
    let search = json!({"type": "search", "text": {"field": "body", "query": "w1 w2"}});
    let create_get = |id: u64| json!({"type": "get", "ids": [id.to_string()]});
    let (search_statuses, get_statuses) = tokio::join!(
        join_all((0..1000).map(|index| send_query(4 * index, search.clone()))),
        join_all((0..40).map(|index| send_query(100 * index, create_get(index)))),
    );
    assert!(search_statuses.contains(&429));
    assert_eq!(get_statuses, [200; 40]);
}

#[lantern_virtual_time::test]
async fn owner_answers_a_query_that_exceeds_the_memory_limit_of_the_holders() {
    let mut tenant = ShardedTenant::start(200).await;
    tenant.cluster.options.memory_limit = 2 << 20;
    for node in 1..NODE_COUNT {
        tenant.cluster.kill_node(node);
    }
    tenant.cluster.start_nodes(1..NODE_COUNT).await;
    sleep_seconds(20).await;
    tenant.run_rounds(2).await;
    let fallback_count = tenant.count_fallbacks();
    tenant.compare_queries(json!([{"type": "count", "filter": create_id_filter(10_000)}])).await;
    assert!(tenant.count_fallbacks() > fallback_count);
}

#[lantern_virtual_time::test]
async fn many_prefix_searches_across_tenants_stay_within_the_memory_limit() {
    let mut cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let send_request = async |cluster: &TestCluster, operation, body: Value| {
        let reply = cluster.send_request(OWNER, TENANT, operation, &body).await.unwrap();
        assert!(reply.status < 300, "{reply:?}");
    };
    send_request(&cluster, PutSchema, json!({"text": {"body": {}}})).await;
    for start in (0..40_000).step_by(10_000) {
        let operations = Vec::from_iter((start..start + 10_000).map(|id| {
            json!({"op": "upsert", "id": id.to_string(), "fields": {"body": format!("w{}", id % 997)}})
        }));
        let commit = json!({"request_id": format!("rows{start}"), "operations": operations});
        send_request(&cluster, Commit, commit).await;
    }
    send_request(&cluster, Checkpoint, json!({})).await;
    // The scores of one search take 400 kB, so those of all 32 exceed the limit of one request.
    cluster.options.memory_limit = 16 << 20;
    cluster.kill_node(OWNER);
    cluster.start_nodes(OWNER..OWNER + 1).await;
    sleep_seconds(20).await;
    let queries = Vec::from_iter((10..42).map(|index| {
        let text = json!({"field": "body", "query": format!("w{index}"), "prefix": true});
        json!({"type": "search", "text": text, "limit": 3, "select": []})
    }));
    let mut expected = Vec::new();
    for query in &queries {
        let request = json!({"queries": [query]});
        expected.push(ShardedTenant::query_cluster(&cluster, &request).await[0].take());
    }
    let body = json!({"tenants": [{"name": TENANT}], "queries": queries}).to_string();
    let search = MultiTenantSearch::parse(body.as_bytes(), None).unwrap();
    let (reply, _) = cluster.get_node(OWNER).node.search_tenants(search, None, 0).await.unwrap();
    let reply: Value = serde_json::from_slice(&reply).unwrap();
    let list_hits = |results: &Value| {
        let results = results.as_array().unwrap().iter();
        let rows = results.flat_map(|result| result["rows"].as_array().unwrap());
        Vec::from_iter(rows.map(|row| (row["id"].clone(), row["score"].clone())))
    };
    assert_eq!(list_hits(&reply["results"]), list_hits(&expected.into()));
}
