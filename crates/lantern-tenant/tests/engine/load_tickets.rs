//! The order of the commits of concurrent, slow and failed loads.

use std::{cell::RefCell, time::Duration};

use futures::future::join_all;
use lantern_api::{ApiError, CommitResponse, ErrorCode, Outcome};
use lantern_scheduler::MemoryUse;
use lantern_tenant::{TenantError, TenantOptions};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::support::{Owner, get_api_error, parse, sleep_seconds, upsert};

async fn issue_ticket(owner: &Owner) -> String {
    owner.tenant.describe_incarnation().await.unwrap().load_ticket.unwrap()
}

/// Begins a load, and returns its commit of `operations`.
async fn create_commit(owner: &Owner, operations: Value) -> Value {
    let (request_id, ticket) = (owner.create_request_id(), issue_ticket(owner).await);
    json!({"request_id": request_id, "load_ticket": ticket, "operations": operations})
}

async fn run_load(owner: &Owner, operations: Value) -> CommitResponse {
    owner.send(create_commit(owner, operations).await).await.unwrap()
}

fn create_confirmation(commit: &Value, refusal: &ApiError) -> Value {
    json!({
        "request_id": commit["request_id"],
        "load_ticket": refusal.details["load_ticket"],
        "confirmation_token": refusal.details["confirmation_token"],
        "operations": [],
    })
}

/// Sends `commit`, which must be refused, and returns its confirmation.
async fn send_refused_commit(owner: &Owner, commit: &Value) -> Value {
    let refusal = get_api_error(owner.send(commit.clone()).await);
    assert_eq!((refusal.code, refusal.outcome), (ErrorCode::PreconditionFailed, Outcome::Refused));
    create_confirmation(commit, &refusal)
}

/// Returns a commit of `operations` that was refused after a later load, and its confirmation.
async fn hold_commit(owner: &Owner, operations: Value) -> (Value, Value) {
    let commit = create_commit(owner, operations).await;
    run_load(owner, json!([])).await;
    let confirmation = send_refused_commit(owner, &commit).await;
    (commit, confirmation)
}

fn write_revision(revision: u64) -> Value {
    json!([upsert("a", json!({"revision": revision}))])
}

fn create_edge(source: &str, target: &str, fields: Value) -> Value {
    json!({"op": "upsert_edge", "source": source, "label": "cites", "target": target, "fields": fields})
}

async fn read_edges(owner: &Owner) -> Value {
    json!(owner.query_one(json!({"type": "edges", "limit": 10_000})).await.edges.unwrap())
}

/// Runs one load of `later_operations` before the upload of `operations`, and one before their
/// confirmation. The result must be that of three plain commits.
async fn check_serial_result(
    initial_commits: &[Value],
    operations: &Value,
    later_operations: &Value,
) {
    let (owner, reference) = (Owner::create().await, Owner::create().await);
    for initial_operations in initial_commits {
        owner.commit(initial_operations.clone()).await;
        reference.commit(initial_operations.clone()).await;
    }
    reference.commit(later_operations.clone()).await;
    let expected_response = reference.commit(operations.clone()).await;
    reference.commit(later_operations.clone()).await;

    owner.tenant.checkpoint().await.unwrap();
    let commit = create_commit(&owner, operations.clone()).await;
    run_load(&owner, later_operations.clone()).await;
    let confirmation = send_refused_commit(&owner, &commit).await;
    let (_, response) = tokio::join!(run_load(&owner, later_operations.clone()), async {
        sleep_seconds(4).await;
        owner.send(confirmation).await.unwrap()
    });
    let case = format!("{operations} beside {later_operations}");
    assert_eq!(response, expected_response, "{case}");
    let owner = owner.take_over().await;
    assert!(owner.send(commit).await.unwrap().replayed, "{case}");
    assert_eq!(owner.read_rows().await, reference.read_rows().await, "{case}");
    assert_eq!(read_edges(&owner).await, read_edges(&reference).await, "{case}");
}

#[lantern_virtual_time::test]
async fn confirmed_commit_takes_effect_unchanged_beside_any_later_load() {
    let delete_where = |ids: &[&str], condition: Value| json!({"op": "delete_where", "filter": {"$and": [{"$id": {"$in": ids}}, condition]}});
    let reachable = json!({"start": {"ids": ["z"]}, "steps": [{"direction": "out"}]});
    let mut initial_operations =
        vec![upsert("a", json!({"year": 1})), upsert("b", json!({"year": 2}))];
    let initial_edges = [("a", "b"), ("a", "z"), ("b", "z"), ("y", "a"), ("z", "a")];
    initial_operations
        .extend(initial_edges.map(|(source, target)| create_edge(source, target, json!({}))));
    let edges = [("a", "a"), ("a", "new"), ("a", "z"), ("z", "a"), ("new", "b"), ("y", "z")]
        .map(|(source, target)| create_edge(source, target, json!({"values": [0.1, u64::MAX]})));
    let transactions = [
        json!([upsert("a", json!({"year": 1})), upsert("c", json!({"embedding": [1, 2]}))]),
        json!([upsert("a", json!({"year": 2})), upsert("b", json!({"year": 1})), edges[1]]),
        json!(edges),
        json!([{"op": "patch", "id": "a", "increment": {"year": 1}, "create": true}]),
        json!([{"op": "delete", "id": "a"}]),
        json!([{"op": "delete", "id": "a", "edges": "out"}]),
        json!([{"op": "delete", "id": "a", "edges": "none"}]),
        json!([{"op": "delete", "id": "a"}, create_edge("a", "z", json!({"is_own": true}))]),
        json!([delete_where(&["a", "b"], json!({"year": 1}))]),
        json!([delete_where(&["a", "b"], json!({"year": 3}))]),
        json!([delete_where(&["a"], json!({"year": 1})), upsert("b", json!({}))]),
        json!([{"op": "delete_where", "filter": {"year": 1}}]),
        json!([delete_where(&[], json!({"year": 1}))]),
        json!([delete_where(&[], json!({"$reachable": reachable}))]),
        json!([delete_where(&[], json!({"$version": {"$gt": 1000}}))]),
    ];
    for operations in &transactions {
        for later_operations in &transactions {
            check_serial_result(&[json!(initial_operations)], operations, later_operations).await;
        }
    }
}

#[lantern_virtual_time::test]
async fn deletion_of_a_row_with_20_mb_of_edges_completes_beside_a_later_load() {
    let initial_commits = Vec::from_iter((0..20).map(|index| {
        json!([create_edge("z", &index.to_string(), json!({"padding": "x".repeat(1_000_000)}))])
    }));
    let deletion = json!([{"op": "delete", "id": "z"}]);
    check_serial_result(&initial_commits, &deletion, &json!([create_edge("a", "z", json!({}))]))
        .await;
}

#[lantern_virtual_time::test]
async fn load_of_edges_completes_while_deletions_by_filter_name_their_rows() {
    let deletion = json!([{"op": "delete_where", "filter": {"$id": {"$in": ["a"]}}}]);
    check_serial_result(&[], &json!([create_edge("a", "z", json!({}))]), &deletion).await;
}

#[lantern_virtual_time::test]
async fn deletion_keeps_or_removes_a_newly_matching_row_together_with_its_edges() {
    for (confirmation_delay_seconds, expected_count) in [(1, 1), (6, 0)] {
        let owner = Owner::create().await;
        let edge = create_edge("a", "z", json!({}));
        owner.commit(json!([upsert("a", json!({"revision": 2})), edge])).await;
        let filter = json!({"$and": [{"$id": {"$in": ["a"]}}, {"revision": 1}]});
        let (commit, confirmation) =
            hold_commit(&owner, json!([{"op": "delete_where", "filter": filter}])).await;
        tokio::join!(run_load(&owner, write_revision(1)), async {
            sleep_seconds(confirmation_delay_seconds).await;
            if let Err(TenantError::Api(refusal)) = owner.send(confirmation).await {
                owner.send(create_confirmation(&commit, &refusal)).await.unwrap();
            }
        });
        let edge_count = read_edges(&owner).await.as_array().unwrap().len() as u64;
        assert_eq!([owner.count_rows(json!({})).await, edge_count], [expected_count; 2]);
    }
}

#[lantern_virtual_time::test]
async fn late_commit_delays_other_loads_but_no_copy_of_it_takes_effect() {
    let owner = Owner::create().await;
    let late_commit = create_commit(&owner, write_revision(1)).await;
    run_load(&owner, write_revision(2)).await;
    let confirmation = send_refused_commit(&owner, &late_commit).await;
    send_refused_commit(&owner, &late_commit).await;
    let (load_response, plain_response) =
        tokio::join!(run_load(&owner, write_revision(3)), async {
            sleep_seconds(1).await;
            owner.commit(write_revision(4)).await
        });
    assert!(plain_response.position < load_response.position);
    send_refused_commit(&owner, &confirmation).await;
    assert_eq!(owner.read_rows().await, json!({"a": {"revision": 3}}));
}

#[lantern_virtual_time::test]
async fn late_confirmation_does_not_overwrite_a_later_load_that_was_already_running() {
    let owner = Owner::create().await;
    let commit = create_commit(&owner, write_revision(1)).await;
    let later_commit = create_commit(&owner, write_revision(2)).await;
    owner
        .send(json!({"load_ticket": later_commit["load_ticket"], "operations": []}))
        .await
        .unwrap();
    let late_confirmation = send_refused_commit(&owner, &commit).await;
    owner.send(send_refused_commit(&owner, &later_commit).await).await.unwrap();
    send_refused_commit(&owner, &late_confirmation).await;
    assert_eq!(owner.read_rows().await, json!({"a": {"revision": 2}}));
}

#[lantern_virtual_time::test]
async fn concurrent_commits_of_one_load_share_a_renewed_ticket_that_lookups_leave_valid() {
    let owner = Owner::create().await;
    let (mut commit, first_confirmation) = hold_commit(&owner, write_revision(1)).await;
    issue_ticket(&owner).await;
    commit["request_id"] = owner.create_request_id().into();
    owner.send(send_refused_commit(&owner, &commit).await).await.unwrap();
    owner.send(first_confirmation.clone()).await.unwrap();
    sleep_seconds(3600).await;
    let ticket = &first_confirmation["load_ticket"];
    owner.send(json!({"load_ticket": ticket, "operations": write_revision(2)})).await.unwrap();
    assert_eq!(owner.read_rows().await, json!({"a": {"revision": 2}}));
}

#[lantern_virtual_time::test]
async fn second_upload_with_the_renewed_ticket_is_a_confirmation() {
    let owner = Owner::create().await;
    let (mut commit, confirmation) = hold_commit(&owner, write_revision(1)).await;
    commit["load_ticket"] = confirmation["load_ticket"].clone();
    let (later_response, response) = tokio::join!(run_load(&owner, write_revision(2)), async {
        sleep_seconds(4).await;
        owner.send(commit).await.unwrap()
    });
    assert!(response.position < later_response.position);
}

#[lantern_virtual_time::test]
async fn confirmation_without_a_held_commit_has_an_unknown_outcome_and_no_effect() {
    let check_unknown_token = async |owner: &Owner, confirmation: &Value| {
        let error = get_api_error(owner.send(confirmation.clone()).await);
        assert_eq!((error.code, error.outcome), (ErrorCode::PreconditionFailed, Outcome::Unknown));
        assert!(error.details.is_empty() && !error.retryable);
    };
    let owner = Owner::create().await;
    let (commit, confirmation) = hold_commit(&owner, write_revision(1)).await;
    for key in ["request_id", "confirmation_token"] {
        let mut wrong_confirmation = confirmation.clone();
        wrong_confirmation[key] = "other".into();
        check_unknown_token(&owner, &wrong_confirmation).await;
    }
    sleep_seconds(31).await;
    check_unknown_token(&owner, &confirmation).await;
    let confirmation = send_refused_commit(&owner, &commit).await;
    let owner = owner.take_over().await;
    check_unknown_token(&owner, &confirmation).await;
    assert_eq!(owner.read_rows().await, json!({}));
    let confirmation = send_refused_commit(&owner, &commit).await;
    assert!(!owner.send(confirmation.clone()).await.unwrap().replayed);
    check_unknown_token(&owner, &confirmation).await;
    assert!(owner.send(commit).await.unwrap().replayed);
}

#[lantern_virtual_time::test]
async fn resolve_aborts_a_held_commit() {
    let owner = Owner::create().await;
    let (commit, confirmation) = hold_commit(&owner, write_revision(1)).await;
    owner.tenant.resolve(commit["request_id"].as_str().unwrap()).await.unwrap();
    assert_eq!(get_api_error(owner.send(confirmation).await).code, ErrorCode::RequestAborted);
}

#[lantern_virtual_time::test]
async fn held_commit_keeps_its_drop_generation() {
    let owner = Owner::create().await;
    let commit = create_commit(&owner, write_revision(1)).await;
    let generation = owner.tenant.read_generation().await.unwrap().drop_generation;
    run_load(&owner, write_revision(2)).await;
    let body = commit.to_string();
    let result =
        owner.tenant.sequence_commit(parse(commit.clone()), generation, body.as_bytes()).await;
    let confirmation = create_confirmation(&commit, &get_api_error(result.map(drop)));
    owner.tenant.drop_field("revision").await.unwrap();
    assert_eq!(get_api_error(owner.send(confirmation).await).code, ErrorCode::SchemaConflict);
}

#[lantern_virtual_time::test]
async fn held_commit_follows_a_declaration_that_precedes_its_confirmation() {
    let schema = json!({"vectors": {"pair": {"dimensions": 2, "metric": "dot"}}});
    let search = json!({"type": "search", "vector": {"field": "pair", "value": [1, 1]}});
    for (pair, expected_count) in [(json!([1, 2]), 1), (json!([1, 2, 3]), 0)] {
        let (owner, reference) = (Owner::create().await, Owner::create().await);
        let operations = json!([upsert("a", json!({"pair": pair}))]);
        let (_, confirmation) = hold_commit(&owner, operations.clone()).await;
        let mut error_codes = Vec::new();
        for (owner, request) in
            [(&owner, confirmation), (&reference, json!({"operations": operations}))]
        {
            owner.tenant.update_schema(parse(schema.clone())).await.unwrap();
            let result = owner.send(request).await;
            error_codes.push(result.is_err().then(|| get_api_error(result).code));
            assert_eq!(owner.query_one(search.clone()).await.rows.unwrap().len(), expected_count);
        }
        assert_eq!(error_codes[0], error_codes[1], "pair {pair}");
        assert_eq!(owner.read_rows().await, reference.read_rows().await, "pair {pair}");
    }
}

#[lantern_virtual_time::test]
async fn held_commit_is_charged_to_the_ledger_until_its_confirmation_or_expiry() {
    for is_confirmed in [true, false] {
        let owner = Owner::create().await;
        let get_request_bytes = || owner.context.get_ledger().get_bytes(MemoryUse::Request);
        let row = upsert("a", json!({"padding": "x".repeat(1_000_000)}));
        let (_, confirmation) = hold_commit(&owner, json!([row])).await;
        assert!(get_request_bytes() >= 1_000_000);
        if is_confirmed {
            owner.send(confirmation).await.unwrap();
        } else {
            sleep_seconds(31).await;
        }
        assert_eq!(get_request_bytes(), 0);
    }
}

#[lantern_virtual_time::test]
async fn ticket_that_this_epoch_has_not_issued_is_renewed_and_then_fences_earlier_loads() {
    let deposed_owner = Owner::create().await;
    let deposed_ticket = issue_ticket(&deposed_owner).await;
    let owner = deposed_owner.take_over().await;
    let unissued_ticket = format!("{}.{}", owner.tenant.get_log().get_epoch(), u64::MAX);
    for ticket in [&deposed_ticket, &unissued_ticket, "", "1.2.3", "text"] {
        let late_commit = create_commit(&owner, write_revision(1)).await;
        let mut commit = create_commit(&owner, write_revision(2)).await;
        commit["load_ticket"] = ticket.into();
        owner.send(send_refused_commit(&owner, &commit).await).await.unwrap();
        send_refused_commit(&owner, &late_commit).await;
    }
    assert_eq!(owner.read_rows().await, json!({"a": {"revision": 2}}));
}

#[lantern_virtual_time::test]
async fn refusal_beyond_the_budget_of_held_commits_has_a_reservation_but_no_token() {
    let options = TenantOptions { ledger_capacity_bytes: 64 << 20, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let operations = json!([upsert("a", json!({"padding": "x".repeat(1_000_000)}))]);
    let (mut commit, confirmation) = hold_commit(&owner, operations).await;
    for held_count in 1..8 {
        commit["request_id"] = owner.create_request_id().into();
        let refusal = get_api_error(owner.send(commit.clone()).await);
        assert_eq!(refusal.details.contains_key("confirmation_token"), held_count < 2);
    }
    assert!(owner.context.get_ledger().get_bytes(MemoryUse::Request) < 3_000_000);
    commit["load_ticket"] = confirmation["load_ticket"].clone();
    tokio::join!(run_load(&owner, write_revision(2)), async {
        sleep_seconds(4).await;
        owner.send(commit).await.unwrap();
    });
    assert_eq!(owner.read_rows().await, json!({"a": {"revision": 2}}));
}

/// Answers each refusal of a commit after `delay_seconds`, while another load commits. Without
/// `sends_confirmation` it uploads the commit again, as the SDKs of 0.3.0 do. Returns the number of
/// answers, or `None` if the commit is still refused at the SDKs' limit.
async fn count_slow_answers(delay_seconds: u64, sends_confirmation: bool) -> Option<usize> {
    let owner = Owner::create().await;
    let (mut commit, mut confirmation) = hold_commit(&owner, write_revision(1)).await;
    for count in 1..32 {
        commit["load_ticket"] = confirmation["load_ticket"].clone();
        let (_, result) = tokio::join!(run_load(&owner, json!([])), async {
            sleep_seconds(delay_seconds).await;
            owner.send(if sends_confirmation { &confirmation } else { &commit }.clone()).await
        });
        if result.is_ok() {
            return Some(count);
        }
        let refusal = get_api_error(result);
        assert_eq!(refusal.code, ErrorCode::PreconditionFailed);
        confirmation = create_confirmation(&commit, &refusal);
    }
    None
}

#[lantern_virtual_time::test]
async fn load_completes_although_each_confirmation_takes_six_seconds() {
    assert_eq!(count_slow_answers(6, true).await, Some(2));
}

#[lantern_virtual_time::test]
async fn load_completes_although_each_second_upload_takes_19_seconds() {
    assert_eq!(count_slow_answers(19, false).await, Some(2));
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: ")]
async fn load_completes_although_each_second_upload_takes_21_seconds() {
    let answer_count = count_slow_answers(21, false).await;
    assert!(answer_count.is_some(), "known issue: each upload misses the longest reservation");
}

#[lantern_virtual_time::test]
async fn late_copy_of_a_refused_commit_does_not_extend_its_reservation() {
    let owner = Owner::create().await;
    let (commit, _) = hold_commit(&owner, write_revision(1)).await;
    sleep_seconds(15).await;
    send_refused_commit(&owner, &commit).await;
    timeout(Duration::from_secs(6), run_load(&owner, write_revision(2))).await.unwrap();
}

/// A network that delays, duplicates and cancels requests, between loads and successive owners.
struct RandomNetwork {
    /// Deposed owners go on running.
    tenants: RefCell<Vec<lantern_tenant::Tenant>>,
    random: RefCell<StdRng>,
    /// Every request that was ever sent. Any of them may arrive again at any time.
    sent_requests: RefCell<Vec<Value>>,
}

/// What one load did. Each of its commits writes one row, whose id is the request id.
struct LoadHistory {
    ticket_time: Instant,
    stop_time: Instant,
    /// The request id, the time of the first attempt, and whether it was acknowledged.
    commits: Vec<(String, Instant, bool)>,
}

impl RandomNetwork {
    fn draw_below(&self, limit: usize) -> usize {
        self.random.borrow_mut().random_range(0..limit)
    }

    fn draw_delay(&self, limit_ms: usize) -> Duration {
        Duration::from_millis(self.draw_below(limit_ms) as u64)
    }

    fn get_owner(&self) -> lantern_tenant::Tenant {
        self.tenants.borrow().last().unwrap().clone()
    }

    /// Returns `None` if the attempt is cancelled.
    async fn send_request(&self, request: Value) -> Option<Result<CommitResponse, TenantError>> {
        let tenant = self.get_owner();
        sleep(self.draw_delay(if self.draw_below(8) == 0 { 8000 } else { 300 })).await;
        let attempt_timeout = self.draw_delay(if self.draw_below(8) == 0 { 100 } else { 60_000 });
        timeout(attempt_timeout, tenant.commit(parse(request))).await.ok()
    }

    /// Follows the SDKs' protocol until the commit is acknowledged.
    async fn commit_row(&self, request_id: &str, ticket: &RefCell<Value>) {
        let row = upsert(request_id, json!({}));
        // These are decided inline, in a task, and in a task that can be detached.
        let operations = match self.draw_below(3) {
            0 => json!([row]),
            1 => json!([{"op": "patch", "id": request_id, "set": {"year": 1}, "create": true}]),
            _ => json!([{"op": "delete_where", "filter": {"year": 2}}, row]),
        };
        let mut confirmation = None;
        for _ in 0..32 {
            let request = confirmation.take().unwrap_or_else(
                || json!({"request_id": request_id, "load_ticket": ticket, "operations": operations}),
            );
            self.sent_requests.borrow_mut().push(request.clone());
            match self.send_request(request.clone()).await {
                Some(Ok(_)) => return,
                Some(Err(TenantError::Api(error))) if error.details.contains_key("load_ticket") => {
                    ticket.replace(error.details["load_ticket"].clone());
                    // Release 0.3.0's SDKs upload the commit again.
                    confirmation =
                        (self.draw_below(4) > 0).then(|| create_confirmation(&request, &error));
                }
                _ => {}
            }
        }
        panic!("32 attempts of the commit {request_id} have failed");
    }

    /// Runs a load with two commits in flight. Two loads in three are killed at a random time.
    async fn run_load(&self, load_index: usize) -> LoadHistory {
        sleep(self.draw_delay(40_000)).await;
        let ticket = loop {
            match self.get_owner().describe_incarnation().await {
                Ok(lookup) => break RefCell::new(json!(lookup.load_ticket)),
                Err(_) => sleep_seconds(1).await,
            }
        };
        let (ticket_time, commits) = (Instant::now(), RefCell::new(Vec::new()));
        let send_commits = async |_| {
            for _ in 0..4 {
                let index = commits.borrow().len();
                let request_id = format!("{load_index}-{index}");
                commits.borrow_mut().push((request_id.clone(), Instant::now(), false));
                self.commit_row(&request_id, &ticket).await;
                commits.borrow_mut()[index].2 = true;
            }
        };
        let load = join_all((0..2).map(send_commits));
        if load_index.is_multiple_of(3) {
            load.await;
        } else {
            timeout(self.draw_delay(15_000), load).await.ok();
        }
        LoadHistory { ticket_time, stop_time: Instant::now(), commits: commits.take() }
    }

    async fn deliver_late_request(&self) {
        sleep(self.draw_delay(90_000)).await;
        let request = self.sent_requests.borrow().iter().rev().nth(self.draw_below(60)).cloned();
        if let Some(request) = request {
            self.send_request(request).await;
        }
    }
}

#[lantern_virtual_time::test]
async fn no_commit_of_a_stopped_load_follows_one_that_a_later_load_sends_afterwards() {
    let mut unacknowledged_pair_count = 0;
    for seed in 0..400 {
        let mut owners = vec![Owner::create().await];
        let network = RandomNetwork {
            tenants: vec![owners[0].tenant.clone()].into(),
            random: StdRng::seed_from_u64(seed).into(),
            sent_requests: RefCell::default(),
        };
        let (histories, ..) = tokio::join!(
            join_all((0..12).map(|load_index| network.run_load(load_index))),
            join_all((0..80).map(|_| network.deliver_late_request())),
            async {
                for _ in 0..seed % 4 {
                    sleep(network.draw_delay(25_000)).await;
                    let successor = owners.last().unwrap().take_over().await;
                    network.tenants.borrow_mut().push(successor.tenant.clone());
                    owners.push(successor);
                }
            },
        );
        let scan = owners.last().unwrap().query_one(json!({"type": "scan", "limit": 1000})).await;
        let rows = scan.rows.unwrap();
        let find_position = |id: &str| rows.iter().find(|row| row.id == id).map(|row| row.version);
        for load in &histories {
            let later_commits = (histories.iter())
                .filter(|later_load| later_load.ticket_time > load.ticket_time)
                .flat_map(|later_load| &later_load.commits)
                .filter(|(_, send_time, _)| *send_time > load.stop_time);
            let first_later_position = later_commits.filter_map(|(id, ..)| find_position(id)).min();
            for (id, _, is_acknowledged) in &load.commits {
                let position = find_position(id);
                assert!(position.is_some() || !is_acknowledged, "seed {seed}: {id} is lost");
                if let Some((position, later_position)) = position.zip(first_later_position) {
                    assert!(position < later_position, "seed {seed}: {id} follows a later load");
                    unacknowledged_pair_count += usize::from(!is_acknowledged);
                }
            }
        }
    }
    assert!(unacknowledged_pair_count > 100, "only {unacknowledged_pair_count} late commits");
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: ")]
async fn late_confirmation_of_a_stopped_load_delays_others_for_5_seconds() {
    let owner = Owner::create().await;
    let (_, confirmation) = hold_commit(&owner, write_revision(1)).await;
    run_load(&owner, write_revision(2)).await;
    sleep_seconds(16).await;
    assert_eq!(get_api_error(owner.send(confirmation).await).code, ErrorCode::PreconditionFailed);
    let start_time = tokio::time::Instant::now();
    run_load(&owner, write_revision(3)).await;
    let delay = start_time.elapsed();
    assert_eq!(owner.read_rows().await, json!({"a": {"revision": 3}}));
    assert!(delay.as_secs() <= 20, "{delay:?}");
    assert!(delay.as_secs() <= 5, "known issue: the next load has waited for {delay:?}");
}
