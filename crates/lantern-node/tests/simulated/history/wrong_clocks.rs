//! Each kind of wrong clock, on one node and on several, followed by a correction and a restart.

use std::time::Duration;

use lantern_api::{TenantOperation::*, format_time_ms};
use lantern_runtime::{Runtime, SimulatedProcess};
use serde_json::json;

use super::TestTenant;
use crate::harness::sleep_seconds;

const OFFSET: Duration = Duration::from_secs(600);
const RETENTION_SECONDS: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
enum WrongClock {
    Store,
    Owner,
    AllNodes,
    StoreAndOwner,
    StoreAndPeers,
}

/// The node count, the wrong clock, and whether that is ahead.
type ClockFault = (usize, WrongClock, bool);

struct Scenario {
    tenant: TestTenant,
    /// The processes whose clocks are wrong.
    processes: Vec<SimulatedProcess>,
    true_runtime: Runtime,
}

impl Scenario {
    async fn start(node_count: usize, clock: WrongClock, is_ahead: bool) -> Self {
        let mut tenant = TestTenant::start(RETENTION_SECONDS).await;
        let (true_runtime, store) = (tenant.cluster.runtime.clone(), SimulatedProcess::new(99));
        store.set_unix_time(true_runtime.get_unix_time());
        tenant.cluster.runtime = store.get_runtime();
        tenant.cluster.kill_node(0);
        tenant.cluster.start_nodes(0..node_count).await;
        let (cluster, body) = (&tenant.cluster, json!({}));
        let owner = cluster.send_request(0, tenant.name, Checkpoint, &body).await.unwrap().owner;
        let get_process = |index| cluster.get_node(index).process;
        let processes = match clock {
            WrongClock::Store => vec![store],
            WrongClock::Owner => vec![get_process(owner.unwrap())],
            WrongClock::AllNodes => (0..node_count).map(get_process).collect(),
            WrongClock::StoreAndOwner => vec![store, get_process(owner.unwrap())],
            WrongClock::StoreAndPeers => {
                let peers = (0..node_count).filter(|index| Some(*index) != owner);
                peers.map(get_process).chain([store]).collect()
            }
        };
        let now = true_runtime.get_unix_time();
        for process in &processes {
            process.set_unix_time(if is_ahead { now + OFFSET } else { now - OFFSET });
        }
        sleep_seconds(20).await;
        Self { tenant, processes, true_runtime }
    }

    /// Returns the true time in the middle of a pause of 10 s.
    async fn record_time(&self) -> String {
        sleep_seconds(5).await;
        let time = format_time_ms(self.true_runtime.get_unix_time().as_millis() as u64);
        sleep_seconds(5).await;
        time
    }

    async fn correct_clocks_and_restart(&self) {
        let (cluster, now) = (&self.tenant.cluster, self.true_runtime.get_unix_time());
        self.processes.iter().for_each(|process| process.set_unix_time(now));
        let indexes = cluster.list_running_nodes();
        indexes.iter().for_each(|index| cluster.kill_node(*index));
        cluster.start_nodes(indexes).await;
    }
}

fn list_faults() -> impl Iterator<Item = ClockFault> {
    use WrongClock::*;
    let clocks = [(1, Store), (1, Owner), (2, Store), (2, Owner), (3, Owner), (2, AllNodes)];
    clocks.into_iter().flat_map(|(count, clock)| [(count, clock, false), (count, clock, true)])
}

/// The store shares its wrong clock with at most half of the nodes.
fn list_shared_faults() -> impl Iterator<Item = ClockFault> {
    use WrongClock::*;
    let clocks = [(2, StoreAndOwner), (3, StoreAndOwner), (2, StoreAndPeers)];
    clocks.into_iter().flat_map(|(count, clock)| [(count, clock, false), (count, clock, true)])
}

#[lantern_virtual_time::test]
async fn time_is_exact_or_refused_with_one_wrong_clock() {
    assert_times_are_exact_or_refused(list_faults()).await;
}

#[lantern_virtual_time::test]
async fn time_is_exact_or_refused_if_the_store_shares_its_wrong_clock() {
    assert_times_are_exact_or_refused(list_shared_faults()).await;
}

async fn assert_times_are_exact_or_refused(faults: impl Iterator<Item = ClockFault>) {
    for fault @ (node_count, clock, is_ahead) in faults {
        let scenario = Scenario::start(node_count, clock, is_ahead).await;
        let (tenant, mut states) = (&scenario.tenant, Vec::new());
        tenant.call_operation(PutSettings, json!({"retention_seconds": 86_400})).await;
        let position = tenant.upsert_row("a", "text").await;
        states.push((scenario.record_time().await, json!(["a"])));
        tenant.upsert_row("b", "text").await;
        states.push((scenario.record_time().await, json!(["a", "b"])));
        tenant.restore_position(position).await;
        states.push((scenario.record_time().await, json!(["a"])));
        scenario.correct_clocks_and_restart().await;
        tenant.upsert_row("c", "text").await;
        states.push((scenario.record_time().await, json!(["a", "c"])));
        tenant.upsert_row("d", "text").await;
        for _ in 0..2 {
            for (index, (time, expected)) in states.iter().enumerate() {
                let ids = tenant.list_ids(json!({"at_time": time})).await;
                // The last time follows the correction, which a clock that was ahead has passed.
                let is_refused = ids == "invalid_request" && (is_ahead || index < 3);
                assert!(ids == *expected || is_refused, "{fault:?}: {ids} instead of {expected}");
            }
            sleep_seconds(OFFSET.as_secs() + 60).await;
        }
        let time = scenario.record_time().await;
        tenant.upsert_row("e", "text").await;
        assert_eq!(tenant.list_ids(json!({"at_time": time})).await, json!(["a", "c", "d"]));
        let changes = tenant.call_operation(GetChanges, json!({"after": position})).await;
        assert_eq!(changes["changes"][0]["request_id"], "b", "{fault:?}");
        assert_eq!(changes["changes"][0]["resolutions"], json!([]), "{fault:?}");
    }
}

/// A time within the offset of a commit has another answer if the other clocks are the wrong ones.
/// Every other time has the same answer in both cases, and must get it.
#[lantern_virtual_time::test]
async fn wrong_clock_refuses_only_times_within_its_offset_of_a_commit() {
    for fault @ (node_count, clock, is_ahead) in list_faults().chain(list_shared_faults()) {
        let scenario = Scenario::start(node_count, clock, is_ahead).await;
        let tenant = &scenario.tenant;
        tenant.call_operation(PutSettings, json!({"retention_seconds": 86_400})).await;
        tenant.upsert_row("a", "text").await;
        // The range of a commit extends from its true time towards the wrong clock's.
        sleep_seconds(if is_ahead { OFFSET.as_secs() } else { 0 }).await;
        let time = scenario.record_time().await;
        sleep_seconds(if is_ahead { 0 } else { OFFSET.as_secs() }).await;
        tenant.upsert_row("b", "text").await;
        assert_eq!(tenant.list_ids(json!({"at_time": time})).await, json!(["a"]), "{fault:?}");
        scenario.correct_clocks_and_restart().await;
        assert_eq!(tenant.list_ids(json!({"at_time": time})).await, json!(["a"]), "{fault:?}");
    }
}

#[lantern_virtual_time::test]
async fn wrong_clock_expires_nothing_early_and_delays_expiry_at_most_by_its_offset() {
    assert_expiry_is_on_time(list_faults()).await;
}

#[lantern_virtual_time::test]
async fn wrong_clock_that_the_store_shares_expires_nothing_early() {
    assert_expiry_is_on_time(list_shared_faults()).await;
}

/// Returns whether a past state is readable after the clocks of the store and the owner have been ahead.
async fn is_history_kept_after_shared_jump(node_count: usize, jump_seconds: u64) -> bool {
    let scenario = Scenario::start(node_count, WrongClock::Store, false).await;
    let (cluster, name) = (&scenario.tenant.cluster, scenario.tenant.name);
    let set_offset = async |offset| {
        let owner = cluster.send_request(0, name, Checkpoint, &json!({})).await.unwrap().owner;
        let time = scenario.true_runtime.get_unix_time() + offset;
        scenario.processes[0].set_unix_time(time);
        cluster.get_node(owner.unwrap()).process.set_unix_time(time);
        sleep_seconds(20).await;
    };
    set_offset(Duration::ZERO).await;
    let position = scenario.tenant.upsert_two_rows().await;
    // The restore adds a root.
    scenario.tenant.restore_position(position + 1).await;
    set_offset(Duration::from_secs(jump_seconds)).await;
    set_offset(Duration::ZERO).await;
    scenario.tenant.list_ids(json!({"at_position": position})).await == json!(["a"])
}

#[lantern_virtual_time::test]
async fn history_survives_a_fast_clock_that_the_store_shares_with_the_owner() {
    assert!(is_history_kept_after_shared_jump(2, 600).await);
    assert!(is_history_kept_after_shared_jump(3, 7200).await);
}

#[lantern_virtual_time::test]
async fn history_survives_a_fast_clock_that_the_store_shares_with_all_nodes() {
    assert!(is_history_kept_after_shared_jump(1, 600).await);
}

async fn assert_expiry_is_on_time(faults: impl Iterator<Item = ClockFault>) {
    for fault @ (node_count, clock, is_ahead) in faults {
        let scenario = Scenario::start(node_count, clock, is_ahead).await;
        let tenant = &scenario.tenant;
        let [pinned, deleted] = ["pinned", "deleted"].map(|name| tenant.with_name(name));
        for other in [&pinned, &deleted] {
            let schema = json!({"vectors": {"vector": {"dimensions": 2, "metric": "dot"}}});
            other.call_operation(PutSchema, schema).await;
        }
        pinned.call_operation(PutSettings, json!({"retention_seconds": 0})).await;
        let pinned_position = pinned.upsert_row("a", "text").await;
        let pin = json!({"ttl_seconds": RETENTION_SECONDS});
        pinned.call_operation(CreatePin { id: "pin".into() }, pin).await;
        pinned.upsert_row("b", "text").await;
        let position = tenant.upsert_two_rows().await;
        deleted.upsert_row("a", "text").await;
        deleted.call_operation(Delete, json!({})).await;
        scenario.correct_clocks_and_restart().await;

        sleep_seconds(RETENTION_SECONDS - 40).await;
        let reads = [(tenant, position), (&pinned, pinned_position)];
        for (tenant, position) in reads {
            let ids = tenant.list_ids(json!({"at_position": position})).await;
            assert_eq!(ids, json!(["a"]), "{fault:?}: {}", tenant.name);
        }
        deleted.call_operation(Restore, json!({"request_id": "undelete"})).await;
        sleep_seconds(OFFSET.as_secs() + 120).await;
        for (tenant, position) in reads {
            let ids = tenant.list_ids(json!({"at_position": position})).await;
            assert_eq!(ids, "snapshot_expired", "{fault:?}: {}", tenant.name);
        }
    }
}

#[lantern_virtual_time::test]
async fn time_near_the_reuse_of_a_name_is_ambiguous_and_names_a_position() {
    // A store that is ahead gives the readings of a node that is behind from its start.
    for clock in [WrongClock::Store, WrongClock::Owner] {
        let scenario = Scenario::start(1, clock, true).await;
        let tenant = &scenario.tenant;
        tenant.call_operation(PutSettings, json!({"retention_seconds": 86_400})).await;
        let position = tenant.upsert_row("old", "text").await;
        sleep_seconds(2 * OFFSET.as_secs()).await;
        tenant.recreate().await;
        let time = scenario.record_time().await;
        let (target, source) = (tenant.with_name("target"), tenant.name.parse().unwrap());
        let copy = json!({"request_id": "copy", "target": target.name, "time": time});
        let error = target.send_as(true, CopyFrom { source }, copy).await["error"].take();
        assert_eq!(error["code"], "invalid_request", "{error}");
        assert_eq!(error["min_position"], position, "{error}");
        assert_eq!(
            tenant.list_copied_ids(true, json!({"position": position})).await,
            json!(["old"])
        );
    }
}

/// Returns whether a time selects a later commit while the store and all peers of the owner are behind.
async fn is_later_commit_selected_with_slow_peers(node_count: usize) -> bool {
    let scenario = Scenario::start(node_count, WrongClock::StoreAndPeers, false).await;
    scenario.tenant.upsert_row("a", "text").await;
    let time = scenario.record_time().await;
    scenario.tenant.upsert_row("b", "text").await;
    scenario.correct_clocks_and_restart().await;
    scenario.tenant.list_ids(json!({"at_time": time})).await == json!(["a", "b"])
}

#[lantern_virtual_time::test]
async fn time_is_exact_or_refused_if_the_store_shares_its_wrong_clock_with_most_nodes() {
    assert!(!is_later_commit_selected_with_slow_peers(2).await);
    assert!(!is_later_commit_selected_with_slow_peers(3).await);
}

#[lantern_virtual_time::test]
async fn pin_survives_a_slow_clock_that_the_store_shares_with_most_nodes() {
    let scenario = Scenario::start(3, WrongClock::StoreAndPeers, false).await;
    let tenant = &scenario.tenant;
    tenant.call_operation(PutSettings, json!({"retention_seconds": 0})).await;
    let query = json!({"at_position": tenant.upsert_row("a", "text").await});
    tenant.call_operation(CreatePin { id: "pin".into() }, json!({"ttl_seconds": 300})).await;
    tenant.upsert_row("b", "text").await;
    scenario.correct_clocks_and_restart().await;
    sleep_seconds(260).await;
    assert_eq!(tenant.list_ids(query.clone()).await, json!(["a"]));
    sleep_seconds(120).await;
    assert_eq!(tenant.list_ids(query).await, "snapshot_expired");
}
