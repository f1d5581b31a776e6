//! Requests that arrive twice or late, and reads from an owner whose clock has stopped.

use lantern_api::{
    ClockEcho, Epoch, MultiTenantSearch, Position, RequestConditions, TenantGeneration,
    TenantOperation::{self, *},
};
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::harness::*;

const TENANT: &str = "library";

/// Returns a cluster with one tenant, its owner and another node.
async fn start_cluster() -> (TestCluster, usize, usize) {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, TENANT).await;
    (cluster, owner, (owner + 1) % 3)
}

fn create_drop() -> TenantOperation {
    DropField { name: "body".into() }
}

fn list_changes() -> [(TenantOperation, Value); 6] {
    [
        (Delete, json!({})),
        (create_drop(), json!({})),
        (PutSchema, json!({"text": {"title": {"language": "english"}}})),
        (Commit, create_commit("erased")),
        (Resolve, json!({"request_id": "erased"})),
        (PinSnapshot, json!({})),
    ]
}

impl TestCluster {
    async fn look_up_generation(&self, index: usize) -> RequestConditions {
        let reply = self.call_operation(index, TENANT, GetGeneration).await;
        serde_json::from_value::<TenantGeneration>(reply.body).unwrap().into()
    }

    async fn send_copy(
        &self,
        index: usize,
        (operation, body): (TenantOperation, Value),
        conditions: &RequestConditions,
    ) -> Reply {
        let conditions = conditions.clone();
        self.send_conditional_request(index, TENANT, operation, &body, conditions).await.unwrap()
    }

    /// Deletes and creates the tenant, commits one row, and returns its position.
    async fn recreate_tenant(&self, index: usize) -> Value {
        assert_eq!(self.call_operation(index, TENANT, Delete).await.status, 200);
        self.create_tenant(index, TENANT).await;
        self.commit_row(index, TENANT, "new").await.body["position"].clone()
    }

    async fn assert_unchanged(&self, index: usize, position: &Value) {
        let description = self.call_operation(index, TENANT, Describe).await.body;
        assert_eq!(&description["position"], position, "{description}");
        let pins = self.call_operation(index, TENANT, ListSnapshots).await.body;
        assert_eq!(pins["snapshots"], json!([]));
    }
}

#[lantern_virtual_time::test]
async fn change_that_names_a_deleted_incarnation_leaves_the_new_one_alone() {
    let (cluster, owner, _) = start_cluster().await;
    let conditions = cluster.look_up_generation(owner).await;
    let position = cluster.recreate_tenant(owner).await;
    for index in 0..3 {
        for change in list_changes() {
            let error = &cluster.send_copy(index, change, &conditions).await.body["error"];
            assert_eq!(error["code"], "tenant_not_found");
            assert_eq!((&error["retryable"], &error["incarnation"]), (&json!(false), &json!(2)));
        }
    }
    cluster.assert_unchanged(owner, &position).await;
}

#[lantern_virtual_time::test]
async fn repeated_delete_has_the_first_reply_and_a_late_put_creates_nothing() {
    let (cluster, owner, other) = start_cluster().await;
    cluster.commit_row(owner, TENANT, "a").await;
    let conditions = cluster.look_up_generation(other).await;
    for index in [other, owner, other] {
        let reply = cluster.send_copy(index, (Delete, json!({})), &conditions).await;
        assert_eq!(reply.body, json!({"position": 1}));
    }
    assert_eq!(cluster.send_copy(other, (PutSchema, json!({})), &conditions).await.status, 404);
    assert_eq!(cluster.call_operation(other, TENANT, Delete).await.status, 404);
}

#[lantern_virtual_time::test]
async fn creation_succeeds_if_the_deleted_tenant_expires_after_its_lookup() {
    let mut options = create_options(Layout::Shared);
    options.tenant.default_retention = std::time::Duration::from_secs(60);
    for delay_seconds in [1, 1200] {
        let cluster = TestCluster::start(1, options.clone()).await;
        cluster.create_tenant(0, TENANT).await;
        assert_eq!(cluster.call_operation(0, TENANT, Delete).await.status, 200);
        let lookup = cluster.call_operation(0, TENANT, GetGeneration).await.body;
        let incarnation = Some(Epoch(lookup["error"]["next_incarnation"].as_u64().unwrap()));
        let conditions = RequestConditions { incarnation, ..Default::default() };
        sleep_seconds(delay_seconds).await;
        let reply = cluster.send_copy(0, (PutSchema, json!({})), &conditions).await;
        assert_eq!(reply.status, 201, "{reply:?}");
        // A copy of the creation finds its own tenant, and creates none after the next deletion.
        assert_eq!(cluster.send_copy(0, (PutSchema, json!({})), &conditions).await.status, 200);
        assert_eq!(cluster.call_operation(0, TENANT, Delete).await.status, 200);
        sleep_seconds(delay_seconds).await;
        assert_eq!(cluster.send_copy(0, (PutSchema, json!({})), &conditions).await.status, 404);
    }
}

#[lantern_virtual_time::test]
async fn repeated_schema_changes_do_not_undo_later_ones_even_after_a_takeover() {
    let (cluster, owner, other) = start_cluster().await;
    let conditions = cluster.look_up_generation(other).await;
    let drop_field = (create_drop(), json!({}));
    assert_eq!(cluster.send_copy(other, drop_field.clone(), &conditions).await.status, 200);
    let declaration = (PutSchema, json!({"text": {"body": {"language": "english"}}}));
    assert_eq!(cluster.send_copy(other, declaration, &conditions).await.body["position"], 1);
    let position = cluster.commit_row(other, TENANT, "a").await.body["position"].clone();
    assert_eq!(cluster.send_copy(other, drop_field.clone(), &conditions).await.body["position"], 1);
    cluster.call_operation(other, TENANT, Compact).await;
    cluster.kill_node(owner);
    assert_eq!(cluster.send_copy(other, drop_field, &conditions).await.status, 200);
    cluster.assert_unchanged(other, &position).await;
    assert_eq!(cluster.call_operation(other, TENANT, create_drop()).await.body["position"], 3);
}

#[lantern_virtual_time::test]
async fn unconditional_change_that_waited_through_a_pause_does_nothing() {
    for (is_owner_paused, stops_clock) in [(false, false), (true, false), (false, true)] {
        for change in list_changes() {
            // The pause begins before the request is read, or between any two of its steps.
            for poll_count in 0..if stops_clock { 1 } else { 12 } {
                let (cluster, owner, other) = start_cluster().await;
                let (paused, live) = if is_owner_paused { (owner, other) } else { (other, owner) };
                let process = cluster.get_node(paused).process;
                match stops_clock {
                    true => process.pause_with_stopped_clock(),
                    false => process.pause_after_polls(poll_count),
                }
                let conditions = RequestConditions::default();
                let late_copy = cluster.send_copy(paused, change.clone(), &conditions);
                let (_, position) = tokio::join!(late_copy, async {
                    sleep_seconds(15).await;
                    // A deletion that was sent on before the pause has rightly taken effect by now.
                    if change.0 == Delete
                        && cluster.call_operation(live, TENANT, Describe).await.status == 404
                    {
                        cluster.create_tenant(live, TENANT).await;
                    }
                    let position = cluster.recreate_tenant(live).await;
                    sleep_seconds(15).await;
                    process.resume();
                    position
                });
                sleep_seconds(10).await;
                cluster.assert_unchanged(live, &position).await;
                let reply = cluster.send_copy(paused, change.clone(), &conditions).await;
                assert_eq!(reply.status, 200, "a new request: {reply:?}");
                (0..3).for_each(|index| cluster.kill_node(index));
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn owner_with_a_stopped_clock_gives_no_stale_answer_to_a_client_that_echoes_it() {
    let (cluster, owner, other) = start_cluster().await;
    let read_position = async |clock_echoes| {
        let query = (Query, json!({"min_position": 0, "queries": [{"type": "count"}]}));
        let conditions = RequestConditions { clock_echoes, ..Default::default() };
        let reply = cluster.send_copy(owner, query, &conditions).await;
        (Position(reply.body["position"].as_u64().unwrap()), reply.clock)
    };
    let send_time = Instant::now();
    let sample = read_position(Some(Vec::new())).await.1.unwrap();
    let create_echoes = || {
        let (sample_ms, elapsed_ms) = (sample.sample_ms?, send_time.elapsed().as_millis() as u64);
        Some(vec![ClockEcho { node_id: sample.node_id, sample_ms, elapsed_ms }])
    };
    let start_time = Instant::now();
    let (_, clock) = read_position(create_echoes()).await;
    assert!(start_time.elapsed().is_zero() && clock.unwrap().sample_ms.is_none(), "a leased read");

    let process = cluster.get_node(owner).process;
    let pause_unix_time = process.get_runtime().get_unix_time();
    process.pause_with_stopped_clock();
    // No message tells it of the takeover.
    cluster.network.isolate_address(&get_address(owner));
    sleep_seconds(10).await;
    assert_eq!(cluster.commit_row(other, TENANT, "a").await.body["position"], 1);
    let (without_header, with_sample, without_sample, ()) = tokio::join!(
        read_position(None),
        read_position(create_echoes()),
        read_position(Some(Vec::new())),
        async {
            process.resume();
            // The wall clock alone would show that the membership lease has ended.
            process.set_unix_time(pause_unix_time);
            sleep_seconds(1).await;
            cluster.network.heal_partitions();
        },
    );
    assert_eq!(without_header.0, Position(0), "the owner's own clock shows a valid lease");
    assert_eq!((with_sample.0, without_sample.0), (Position(1), Position(1)));
}

#[lantern_virtual_time::test]
async fn search_of_several_tenants_checks_the_echo_of_an_owner_with_a_stopped_clock() {
    let (cluster, owner, other) = start_cluster().await;
    let TestNode { node, process, .. } = cluster.get_node(owner);
    let read_position = |clock_echoes| {
        let query = json!({"type": "search", "text": {"field": "body", "query": "log"}});
        let body = json!({"tenants": [{"name": TENANT, "min_position": 0}], "queries": [query]});
        let search = MultiTenantSearch::parse(body.to_string().as_bytes(), None).unwrap();
        let node = node.clone();
        process.get_runtime().spawn(async move {
            let (body, samples) = node.search_tenants(search, clock_echoes, 0).await.unwrap();
            (serde_json::from_slice::<Value>(&body).unwrap()["positions"][TENANT].take(), samples)
        })
    };
    let send_time = Instant::now();
    let sample = read_position(Some(Vec::new())).await.1[0];

    let pause_unix_time = process.get_runtime().get_unix_time();
    process.pause_with_stopped_clock();
    cluster.network.isolate_address(&get_address(owner));
    sleep_seconds(10).await;
    assert_eq!(cluster.commit_row(other, TENANT, "a").await.body["position"], 1);
    let (sample_ms, elapsed_ms) =
        (sample.sample_ms.unwrap(), send_time.elapsed().as_millis() as u64);
    let echo = ClockEcho { node_id: sample.node_id, sample_ms, elapsed_ms };
    let (without_echo, with_echo) = (read_position(None), read_position(Some(vec![echo])));
    process.resume();
    process.set_unix_time(pause_unix_time);
    sleep_seconds(1).await;
    cluster.network.heal_partitions();
    assert_eq!((without_echo.await.0, with_echo.await.0), (json!(0), json!(1)));
}

#[lantern_virtual_time::test]
async fn replaced_owner_reports_no_outcome_of_a_deleted_incarnation() {
    for request in [
        (Commit, create_commit("erased")),
        (Resolve, json!({"request_id": "erased"})),
        (GetRequest { request_id: "erased".into() }, json!({})),
    ] {
        let (cluster, owner, other) = start_cluster().await;
        cluster.commit_row(owner, TENANT, "erased").await;
        let process = cluster.get_node(owner).process;
        process.pause_after_polls(0);
        cluster.network.isolate_address(&get_address(owner));
        sleep_seconds(10).await;
        cluster.recreate_tenant(other).await;
        process.resume();
        let reply = cluster.send_copy(owner, request, &RequestConditions::default()).await;
        assert_ne!(reply.body["position"], 1, "{reply:?}");
    }
}

#[lantern_virtual_time::test]
async fn resumed_owner_refuses_an_unconditional_commit_only_after_a_recreation() {
    for layout in LAYOUTS {
        for is_recreated in [false, true] {
            let cluster = TestCluster::start(3, create_options(layout)).await;
            let owner = cluster.create_tenant(0, TENANT).await;
            let process = cluster.get_node(owner).process;
            process.pause_after_polls(0);
            let (reply, ()) = tokio::join!(cluster.commit_row(owner, TENANT, "a"), async {
                sleep_seconds(10).await;
                if is_recreated {
                    cluster.recreate_tenant((owner + 1) % 3).await;
                }
                process.resume();
            });
            let error = &reply.body["error"];
            let is_refused = error["outcome"] == "refused" && error["retryable"] == true;
            assert!(if is_recreated { is_refused } else { reply.status == 200 }, "{reply:?}");
        }
    }
}

/// A paused host acknowledges no packets, so the copy reaches a new socket only after the pause.
#[lantern_virtual_time::test]
async fn unconditional_change_that_is_retransmitted_after_a_pause_does_nothing() {
    for (is_owner_paused, pause_count, delay_ms) in
        [(true, 1, 1), (false, 1, 1), (true, 1, 2900), (false, 3, 1000)]
    {
        for change in list_changes() {
            let (cluster, owner, other) = start_cluster().await;
            let (paused, live) = if is_owner_paused { (owner, other) } else { (other, owner) };
            let process = cluster.get_node(paused).process;
            process.pause();
            sleep_seconds(8).await;
            let position = cluster.recreate_tenant(live).await;
            for _ in 1..pause_count {
                process.resume();
                sleep_seconds(1).await;
                process.pause();
                sleep_seconds(8).await;
            }
            process.resume();
            tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
            let conditions = RequestConditions::default();
            let reply = cluster.send_copy(paused, change.clone(), &conditions).await;
            let error = &reply.body["error"];
            let is_refused = error["outcome"] == "refused" && error["retryable"] == true;
            assert!(is_refused, "{change:?} after {delay_ms} ms: {reply:?}");
            sleep_seconds(3).await;
            cluster.assert_unchanged(live, &position).await;
            let reply = cluster.send_copy(paused, change, &conditions).await;
            assert_eq!(reply.status, 200, "a new request: {reply:?}");
            (0..3).for_each(|index| cluster.kill_node(index));
        }
    }
}

#[lantern_virtual_time::test]
async fn resumed_owner_accepts_a_new_conditional_commit_to_a_recreated_tenant() {
    let (cluster, owner, other) = start_cluster().await;
    let process = cluster.get_node(owner).process;
    process.pause();
    sleep_seconds(10).await;
    let position = cluster.recreate_tenant(other).await.as_u64().unwrap();
    let conditions = cluster.look_up_generation(other).await;
    process.resume();
    let reply = cluster.send_copy(owner, (Commit, create_commit("a")), &conditions).await;
    assert_eq!(reply.body["position"], position + 1, "{reply:?}");
}

/// No release in this process accepts an invalid commit. So the retry adds a `confirmation_token`,
/// which makes it invalid without changing its content.
#[lantern_virtual_time::test]
async fn retry_gets_its_first_outcome_although_it_is_no_longer_valid() {
    let (cluster, _, other) = start_cluster().await;
    let position = cluster.commit_row(other, TENANT, "a").await.body["position"].clone();
    let send_invalid_commit = async |row_id, request_id: &Value| {
        let mut commit = create_commit(row_id);
        (commit["request_id"], commit["confirmation_token"]) = (request_id.clone(), json!("x"));
        cluster.send_request(other, TENANT, Commit, &commit).await.unwrap().body
    };
    let used_id = create_commit("a")["request_id"].clone();
    let reply = send_invalid_commit("a", &used_id).await;
    assert_eq!((&reply["position"], &reply["replayed"]), (&position, &json!(true)), "{reply}");
    for (row_id, request_id) in [("b", used_id), ("a", json!("unused"))] {
        let reply = send_invalid_commit(row_id, &request_id).await;
        assert_eq!(reply["error"]["code"], "invalid_request", "{reply}");
    }
    cluster.assert_unchanged(other, &position).await;
}

/// Releases 0.1.0 and 0.1.1 accepted a `label` of `null`.
#[lantern_virtual_time::test]
async fn retry_that_no_longer_parses_is_not_reported_as_refused() {
    let (cluster, _, other) = start_cluster().await;
    let position = cluster.commit_row(other, TENANT, "a").await.body["position"].clone();
    let used_id = create_commit("a")["request_id"].clone();
    for (request_id, outcome) in [(used_id, "unknown"), (json!("unused"), "refused")] {
        let operations = json!([{"op": "delete_edges", "source": "a", "label": null}]);
        let commit = json!({"request_id": request_id, "operations": operations});
        let reply = cluster.send_request(other, TENANT, Commit, &commit).await.unwrap().body;
        let error = &reply["error"];
        assert_eq!(
            (&error["code"], &error["outcome"]),
            (&json!("invalid_request"), &json!(outcome))
        );
    }
    cluster.assert_unchanged(other, &position).await;
}

#[lantern_virtual_time::test]
async fn first_forwarded_commit_after_a_recreation_survives_the_pause_of_the_owner() {
    let (cluster, owner, other) = start_cluster().await;
    cluster.commit_row(other, TENANT, "erased").await;
    cluster.recreate_tenant(owner).await;
    cluster.get_node(owner).process.pause_after_polls(0);
    let reply = cluster.commit_row(other, TENANT, "a").await;
    assert_eq!(reply.status, 200, "{reply:?}");
}
