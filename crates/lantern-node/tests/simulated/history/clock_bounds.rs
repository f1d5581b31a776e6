//! One right clock prevents early expiry and a wrong `at_time`, whatever the other clocks show.

use std::time::Duration;

use lantern_api::{
    TenantOperation::{self, *},
    VerdictLevel, format_time_ms,
};
use lantern_bucket::Connectivity;
use lantern_node::Layout;
use lantern_runtime::{Runtime, SimulatedProcess};
use serde_json::{Value, json};

use super::TestTenant;
use crate::harness::{TestCluster, create_commit, create_options, read_seed, sleep_seconds};

const RETENTION_SECONDS: u64 = 600;
const YEAR_SECONDS: i64 = 365 * 86_400;

/// A cluster whose store has a clock that the test can set. A node starts with the store's time.
struct Scenario {
    tenant: TestTenant,
    store_process: SimulatedProcess,
    true_runtime: Runtime,
}

impl Scenario {
    async fn start(node_count: usize, seed: u64) -> Self {
        let mut options = create_options(Layout::Shared);
        options.tenant.default_retention = Duration::from_secs(RETENTION_SECONDS);
        let mut cluster = TestCluster::start_with_seed(0, options, seed).await;
        let (true_runtime, store_process) =
            (Runtime::new_simulated(!seed), SimulatedProcess::new(seed));
        cluster.runtime = store_process.get_runtime();
        cluster.start_nodes(0..node_count).await;
        let tenant = TestTenant { cluster, name: "tenant" };
        tenant.call_operation(PutSchema, json!({})).await;
        Self { tenant, store_process, true_runtime }
    }

    fn get_true_time_ms(&self) -> u64 {
        self.true_runtime.get_unix_time().as_millis() as u64
    }

    /// Sets the clock of the node `node_index`, or else the store's.
    fn set_offset(&self, node_index: Option<usize>, offset_seconds: i64) {
        let process = node_index.map(|index| self.tenant.cluster.get_node(index).process);
        let time_ms = self.get_true_time_ms().saturating_add_signed(1000 * offset_seconds);
        process
            .as_ref()
            .unwrap_or(&self.store_process)
            .set_unix_time(Duration::from_millis(time_ms));
    }

    /// Repeats a request that a takeover has interrupted, and returns its position.
    async fn call_until_success(&self, operation: TenantOperation, body: Value) -> Value {
        for _ in 0..5 {
            let mut reply = self.tenant.send_request(operation.clone(), body.clone()).await;
            if reply["error"].is_null() {
                return reply["position"].take();
            }
            assert_eq!(reply["error"]["retryable"], true, "{reply}");
        }
        panic!("{operation:?} has failed five times");
    }

    /// Commits a row. Returns its position, and a true time at which that is the last position.
    async fn commit_row(&self, id: &str) -> (Value, String) {
        let position = self.call_until_success(Commit, create_commit(id)).await;
        sleep_seconds(4).await;
        let time = format_time_ms(self.get_true_time_ms());
        sleep_seconds(4).await;
        (position, time)
    }

    /// Returns the position that a query with the keys of `request` reads, or its error code.
    async fn read_position(&self, mut request: Value) -> Value {
        request["queries"] = json!([{"type": "count"}]);
        let reply = self.tenant.send_request(Query, request).await;
        reply.get("position").unwrap_or(&reply["error"]["code"]).clone()
    }

    /// Asserts that each position is readable, and that its time selects it or is refused. Returns
    /// the number of times that were answered.
    async fn check_states(&self, states: &[(Value, String)]) -> usize {
        let mut answered_count = 0;
        for (position, time) in states {
            assert_eq!(self.read_position(json!({"at_position": position})).await, *position);
            let selected = self.read_position(json!({"at_time": time})).await;
            assert!(selected == *position || selected == "invalid_request", "{selected} at {time}");
            answered_count += usize::from(selected == *position);
        }
        answered_count
    }

    async fn get_degradation(&self) -> Option<String> {
        let verdict = self.tenant.cluster.get_node(0).node.get_cluster_status().await.verdict;
        (verdict.level != VerdictLevel::Healthy).then_some(verdict.reason)
    }
}

/// Returns the number of times that were answered. The right clock is the store's or that of node 1.
async fn run_random_faults(seed: u64) -> usize {
    let scenario = Scenario::start(3, seed).await;
    let cluster = &scenario.tenant.cluster;
    let draw = |count: usize| scenario.true_runtime.random_u64() as usize % count;
    let right_clock = [None, Some(1), Some(1)][draw(3)];
    let end_time_ms = scenario.get_true_time_ms() + 1000 * RETENTION_SECONDS / 2;
    let mut states = vec![scenario.commit_row("first").await];
    while scenario.get_true_time_ms() < end_time_ms {
        let index = [0, 2, 3][draw(3)];
        match (cluster.list_running_nodes().contains(&index), draw(4)) {
            (true, 0) => cluster.kill_node(index),
            (true, 1) => cluster.drain_and_stop_node(index).await,
            _ => {}
        }
        if !cluster.list_running_nodes().contains(&index) && (index == 0 || draw(2) == 0) {
            cluster.start_nodes([index]).await;
        }
        // One clock, or many, or all but the right one get the same offset.
        let offset_seconds = [0, 0, 0, 10, -10, -700, -7200, 700, 7200][draw(9)];
        let divisor = 1 + draw(3);
        for clock in cluster.list_running_nodes().into_iter().map(Some).chain([None]) {
            if clock != right_clock && draw(divisor) == 0 {
                scenario.set_offset(clock, offset_seconds);
            }
        }
        sleep_seconds(5).await;
        states.push(scenario.commit_row(&states.len().to_string()).await);
        scenario.check_states(&[states[draw(states.len())].clone()]).await;
        if draw(3) == 0 {
            scenario.call_until_success(Checkpoint, json!({})).await;
        }
    }
    scenario.check_states(&states).await
}

#[test]
fn one_right_clock_suffices_through_random_offsets_jumps_joins_and_leaves() {
    let seeds = (read_seed()..).take(6).inspect(|seed| println!("seed {seed}"));
    let answered_count: usize =
        seeds.map(|seed| lantern_virtual_time::run_with_seed(seed, run_random_faults(seed))).sum();
    assert!(answered_count > 0);
}

/// Like S3, the store serves only the node that shares its clock. That node then restarts, so it
/// has neither a monotonic limit nor the right node in its member list.
#[lantern_virtual_time::test]
async fn right_clock_of_an_evicted_node_counts_while_the_store_is_hours_off() {
    for offset_seconds in [7200, -7200] {
        let scenario = Scenario::start(2, 1).await;
        let right_node = scenario.tenant.cluster.get_node(1);
        let mut states = vec![scenario.commit_row("a").await, scenario.commit_row("b").await];
        right_node.store.set_connectivity(Connectivity::Unreachable);
        scenario.set_offset(None, offset_seconds);
        scenario.set_offset(Some(0), offset_seconds);
        sleep_seconds(60).await;
        scenario.tenant.crash_node().await;
        sleep_seconds(30).await;
        let status = scenario.tenant.cluster.get_node(0).node.get_cluster_status().await;
        assert_eq!((status.nodes.len(), &*status.clock_offsets[0].url), (1, "node1"));
        for id in ["c", "d"] {
            states.push(scenario.commit_row(id).await);
        }
        scenario.check_states(&states).await;
        scenario.set_offset(None, 0);
        scenario.tenant.crash_node().await;
        assert!(scenario.check_states(&states).await > 0);
    }
}

/// The right node cannot read the member list, so only a peer can tell it of the nodes that join.
#[lantern_virtual_time::test]
async fn right_clock_of_a_rejected_node_counts_on_nodes_that_join_later() {
    for offset_seconds in [7200, -7200] {
        let scenario = Scenario::start(1, 1).await;
        let cluster = &scenario.tenant.cluster;
        let mut states = vec![scenario.commit_row("a").await, scenario.commit_row("b").await];
        cluster.start_nodes([1]).await;
        cluster.drain_and_stop_node(0).await;
        sleep_seconds(10).await;
        cluster.get_node(1).store.set_connectivity(Connectivity::Unreachable);
        scenario.set_offset(None, offset_seconds);
        // Node 2 evicts the right node, and node 0 never has it in its member list.
        for index in [2, 0] {
            cluster.start_nodes([index]).await;
            sleep_seconds(60).await;
        }
        cluster.drain_and_stop_node(2).await;
        for id in ["c", "d"] {
            states.push(scenario.commit_row(id).await);
        }
        assert!(scenario.check_states(&states).await > 0);

        cluster.kill_node(1);
        sleep_seconds(60).await;
        assert!(cluster.get_node(0).node.get_cluster_status().await.clock_offsets.is_empty());
    }
}

/// A probe of the evicted node does not prove so small an offset, and one of release 0.3.0 proves none.
#[lantern_virtual_time::test]
async fn right_clock_of_an_evicted_node_counts_while_the_others_are_minutes_behind() {
    let scenario = Scenario::start(2, 1).await;
    scenario.set_offset(None, -300);
    scenario.set_offset(Some(0), -300);
    scenario.tenant.cluster.get_node(1).store.set_connectivity(Connectivity::Unreachable);
    sleep_seconds(60).await;
    let states = [scenario.commit_row("a").await, scenario.commit_row("b").await];
    assert!(scenario.check_states(&states).await > 0);
}

#[lantern_virtual_time::test]
async fn right_clock_of_an_evicted_node_counts_whenever_the_others_start_or_jump() {
    for is_restarted in [true, false] {
        let scenario = Scenario::start(2, 1).await;
        scenario.tenant.cluster.get_node(1).store.set_connectivity(Connectivity::Unreachable);
        sleep_seconds(60).await;
        scenario.set_offset(None, -300);
        scenario.set_offset(Some(0), -300);
        if is_restarted {
            scenario.tenant.crash_node().await;
        }
        sleep_seconds(30).await;
        let status = scenario.tenant.cluster.get_node(0).node.get_cluster_status().await;
        assert_eq!((status.nodes.len(), status.clock_offsets.len()), (1, 1));
        let states = [scenario.commit_row("a").await, scenario.commit_row("b").await];
        scenario.check_states(&states).await;
    }
}

/// Node 1 has the right clock and cannot read the bucket. It has never heard of the address of node 0.
#[lantern_virtual_time::test]
async fn right_clock_of_an_evicted_node_counts_after_all_others_restart_on_new_addresses() {
    for jumps_after_start in [false, true] {
        let scenario = Scenario::start(1, 1).await;
        let cluster = &scenario.tenant.cluster;
        cluster.start_nodes([2]).await;
        cluster.drain_and_stop_node(0).await;
        sleep_seconds(60).await;
        cluster.start_nodes([1]).await;
        cluster.get_node(1).store.set_connectivity(Connectivity::Unreachable);
        sleep_seconds(60).await;
        cluster.kill_node(2);
        if jumps_after_start {
            cluster.start_nodes([0]).await;
            sleep_seconds(60).await;
            scenario.set_offset(None, -300);
            scenario.set_offset(Some(0), -300);
        } else {
            scenario.set_offset(None, -300);
            cluster.start_nodes([0]).await;
        }
        sleep_seconds(30).await;
        let (first_position, time) = scenario.commit_row("a").await;
        scenario.commit_row("b").await;
        let selected = scenario.read_position(json!({"at_time": time})).await;
        assert!(
            selected == first_position || selected == "invalid_request",
            "{selected} at {time}"
        );
        let status = cluster.get_node(0).node.get_cluster_status().await;
        assert_eq!(status.clock_offsets.len(), 1);
    }
}

#[lantern_virtual_time::test]
async fn history_that_started_under_a_fast_clock_reports_its_first_position() {
    let scenario = Scenario::start(2, 1).await;
    let cluster = &scenario.tenant.cluster;
    scenario.set_offset(Some(1), 600);
    sleep_seconds(5).await;
    cluster.create_tenant(0, "new").await;
    sleep_seconds(1).await;
    scenario.set_offset(Some(1), 0);
    sleep_seconds(5).await;
    for id in ["a", "b"] {
        assert_eq!(cluster.commit_row(0, "new", id).await.status, 200);
    }
    let range = cluster.call_operation(0, "new", GetHistory).await.body;
    assert_eq!((&range["earliest_position"], &range["position"]), (&json!(0), &json!(2)));
}

#[lantern_virtual_time::test]
async fn clock_that_is_a_year_off_is_reported_and_delays_no_expiry_after_its_correction() {
    for (node_count, clock, offset_seconds, expected) in [
        (2, Some(1), YEAR_SECONDS, "The clock of node node1 is 31536000 s ahead of"),
        (2, Some(1), -YEAR_SECONDS, "The clock of node node1 is 31536000 s behind"),
        (1, Some(0), YEAR_SECONDS, "The clock of node node0 is 31536000 s ahead of"),
        (1, None, YEAR_SECONDS, "The clock of node node0 is 31536000 s behind"),
        (1, None, -YEAR_SECONDS, "The clock of node node0 is 31536000 s ahead of"),
    ] {
        let scenario = Scenario::start(node_count, 1).await;
        scenario.set_offset(clock, offset_seconds);
        sleep_seconds(10).await;
        let states = [scenario.commit_row("a").await, scenario.commit_row("b").await];
        scenario.check_states(&states).await;
        let reason = scenario.get_degradation().await.unwrap();
        assert!(reason.starts_with(expected), "{reason}");
        scenario.set_offset(clock, 0);
        sleep_seconds(RETENTION_SECONDS - 60).await;
        scenario.check_states(&states).await;
        assert_eq!(scenario.get_degradation().await, None);
        sleep_seconds(70).await;
        let read = json!({"at_position": states[0].0});
        assert_eq!(scenario.read_position(read).await, "snapshot_expired", "{expected}");
    }
}

#[lantern_virtual_time::test]
async fn node_that_has_never_agreed_with_the_store_refuses_writes() {
    let scenario = Scenario::start(1, 1).await;
    let cluster = &scenario.tenant.cluster;
    cluster.kill_node(0);
    // The node takes the store's time when it is created, and reads a `Date` only afterwards.
    tokio::join!(biased; cluster.start_nodes([0]), async { scenario.set_offset(None, -YEAR_SECONDS) });
    let error = scenario.tenant.send_request(Commit, create_commit("a")).await["error"].take();
    assert!(error["message"].as_str().unwrap().contains("25 hours"), "{error}");
    assert_eq!(scenario.tenant.list_ids(json!({})).await, json!([]));
    // That query has opened the tenant, so these writes take the owner's direct path.
    for (operation, body) in [
        (Commit, create_commit("a")),
        (Resolve, json!({"request_id": "a"})),
        (PutSchema, json!({"text": {"title": {"language": "english"}}})),
        (PinSnapshot, json!({})),
        (Delete, json!({})),
    ] {
        let reply = scenario.tenant.send_request(operation, body).await;
        assert!(reply["error"]["message"].to_string().contains("25 hours"), "{reply}");
    }
    scenario.set_offset(None, 0);
    scenario.commit_row("a").await;
}

#[lantern_virtual_time::test]
async fn status_reports_a_jump_that_all_clocks_share() {
    let scenario = Scenario::start(1, 1).await;
    scenario.set_offset(None, 7200);
    scenario.set_offset(Some(0), 7200);
    sleep_seconds(10).await;
    let reason = scenario.get_degradation().await.unwrap();
    assert!(reason.starts_with("All clocks have jumped ahead"), "{reason}");
}
