//! A wrong wall clock erases nothing, and makes no time select a wrong position.

use std::time::Duration;

use lantern_api::TenantOperation::*;
use lantern_runtime::SimulatedProcess;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

impl TestTenant {
    /// Awaits `request` while the wall clock of the node is `offset_seconds` ahead.
    pub(super) async fn run_with_clock_offset(&self, offset_seconds: u64, request: impl Future) {
        let process = self.cluster.get_node(0).process;
        let (runtime, offset) = (process.get_runtime(), Duration::from_secs(offset_seconds));
        process.set_unix_time(runtime.get_unix_time() + offset);
        request.await;
        process.set_unix_time(runtime.get_unix_time() - offset);
    }

    /// Awaits `request` while the store's clock is `offset_seconds` behind, and then corrects it.
    pub(super) async fn run_with_slow_store_clock<T>(
        &mut self,
        offset_seconds: u64,
        request: impl AsyncFnOnce(&Self) -> T,
    ) -> T {
        let (store, offset) = (SimulatedProcess::new(99), Duration::from_secs(offset_seconds));
        store.set_unix_time(self.cluster.runtime.get_unix_time());
        self.cluster.runtime = store.get_runtime();
        self.crash_node().await;
        let get_true_time = || self.cluster.runtime.get_unix_time() + offset;
        self.cluster.get_node(0).process.set_unix_time(get_true_time());
        let output = request(self).await;
        store.set_unix_time(get_true_time());
        sleep_seconds(20).await;
        output
    }

    /// Commits `a` and `b`, and returns the position of `a`.
    pub(super) async fn upsert_two_rows(&self) -> u64 {
        let position = self.upsert_row("a", "text").await;
        self.upsert_row("b", "text").await;
        position
    }

    /// Commits `a` to `d` with `text`, and `b` with a clock offset. Returns a time before `a`
    /// and one between `c` and `d`.
    pub(super) async fn commit_around_clock_jump(
        &self,
        offset_seconds: u64,
        text: &str,
    ) -> [String; 2] {
        sleep_seconds(5).await;
        let initial_time = self.format_present_time();
        sleep_seconds(5).await;
        self.upsert_row("a", text).await;
        self.call_operation(Checkpoint, json!({})).await;
        self.run_with_clock_offset(offset_seconds, self.upsert_row("b", text)).await;
        self.upsert_row("c", text).await;
        sleep_seconds(5).await;
        let time = self.format_present_time();
        sleep_seconds(5).await;
        self.upsert_row("d", text).await;
        [initial_time, time]
    }
}

#[lantern_virtual_time::test]
async fn time_before_a_record_with_a_future_timestamp_is_refused() {
    // With the longer text, each checkpoint stores an archive.
    for (offset_seconds, text_length) in [(600, 1), (600, 100_000), (30, 1)] {
        let mut tenant = TestTenant::start(DAY_SECONDS).await;
        // Like an earlier release, the node then takes its timestamps from its wall clock.
        tenant.cluster.has_date_header = false;
        tenant.crash_node().await;
        let [initial_time, time] =
            tenant.commit_around_clock_jump(offset_seconds, &"x".repeat(text_length)).await;
        for operation in [Describe, Checkpoint] {
            tenant.call_operation(operation, json!({})).await;
            assert_eq!(tenant.list_ids(json!({"at_time": time})).await, "invalid_request");
            assert_eq!(tenant.list_ids(json!({"at_time": initial_time})).await, json!([]));
        }
        assert_eq!(tenant.list_copied_ids(false, json!({"time": time})).await, "invalid_request");
        let restore = json!({"request_id": "restore", "time": time});
        assert_eq!(tenant.get_error_code(Restore, restore).await, "invalid_request");
        assert_eq!(tenant.call_operation(GetHistory, json!({})).await["position"], 4);
        tenant.restore_position(3).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b", "c"]));
    }
}

#[lantern_virtual_time::test]
async fn clock_offset_of_a_second_refuses_no_time() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let [_, time] = tenant.commit_around_clock_jump(1, "text").await;
    assert_eq!(tenant.list_ids(json!({"at_time": time})).await, json!(["a", "b", "c"]));
    let time = tenant.format_present_time();
    tenant.run_with_clock_offset(1, tenant.upsert_row("e", "text")).await;
    assert_eq!(tenant.list_ids(json!({"at_time": time})).await, json!(["a", "b", "c", "d"]));
}

#[lantern_virtual_time::test]
async fn time_after_a_clock_jump_is_exact_or_refused_once_the_offset_has_elapsed() {
    let list_ids = async |offset_seconds| {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        let [_, time] = tenant.commit_around_clock_jump(offset_seconds, "text").await;
        sleep_seconds(660).await;
        tenant.list_ids(json!({"at_time": time})).await
    };
    let expected = json!(["a", "b", "c"]);
    assert_eq!(list_ids(0).await, expected);
    let ids = list_ids(600).await;
    assert!(
        ids == expected || ids.is_string(),
        "commits keep the timestamp of a clock jump: {ids}"
    );
}

#[lantern_virtual_time::test]
async fn pin_survives_a_checkpoint_on_a_clock_that_is_ahead() {
    let list_pinned_ids = async |offset_seconds| {
        let tenant = TestTenant::start(0).await;
        let position = tenant.upsert_row("a", "text").await;
        tenant.call_operation(CreatePin { id: "export".into() }, json!({"ttl_seconds": 300})).await;
        tenant.upsert_row("b", "text").await;
        let checkpoint = tenant.call_operation(Checkpoint, json!({}));
        tenant.run_with_clock_offset(offset_seconds, checkpoint).await;
        tenant.crash_node().await;
        tenant.list_ids(json!({"at_position": position})).await
    };
    assert_eq!(list_pinned_ids(0).await, json!(["a"]));
    let ids = list_pinned_ids(600).await;
    assert_eq!(ids, json!(["a"]), "a clock that is ahead ends an unexpired pin");
}

#[lantern_virtual_time::test]
async fn history_survives_a_checkpoint_on_a_clock_that_is_ahead() {
    let list_past_ids = async |offset_seconds| {
        let tenant = TestTenant::start(300).await;
        let position = tenant.upsert_row("a", "text").await;
        // The restore adds a root.
        tenant.restore_position(tenant.upsert_row("b", "text").await).await;
        tenant.upsert_row("c", "text").await;
        let checkpoint = tenant.call_operation(Checkpoint, json!({}));
        tenant.run_with_clock_offset(offset_seconds, checkpoint).await;
        tenant.list_ids(json!({"at_position": position})).await
    };
    assert_eq!(list_past_ids(0).await, json!(["a"]));
    let ids = list_past_ids(600).await;
    assert_eq!(ids, json!(["a"]), "a clock that is ahead erases unexpired history");
}

#[lantern_virtual_time::test]
async fn pin_and_history_from_a_clock_that_is_behind_expire_on_time() {
    for retention_seconds in [0, 300] {
        let tenant = TestTenant::start(0).await;
        let slow_time = tenant.cluster.runtime.get_unix_time() - Duration::from_secs(600);
        tenant.cluster.get_node(0).process.set_unix_time(slow_time);
        tenant.call_operation(PutSettings, json!({"retention_seconds": retention_seconds})).await;
        let query = json!({"at_position": tenant.upsert_row("a", "text").await});
        if retention_seconds == 0 {
            tenant
                .call_operation(CreatePin { id: "pin".into() }, json!({"ttl_seconds": 300}))
                .await;
        }
        tenant.upsert_row("b", "text").await;
        tenant.crash_node().await;
        sleep_seconds(280).await;
        assert_eq!(tenant.list_ids(query.clone()).await, json!(["a"]));
        sleep_seconds(100).await;
        assert_eq!(tenant.list_ids(query).await, "snapshot_expired");
    }
}

#[lantern_virtual_time::test]
async fn deleted_tenant_survives_a_sweep_on_a_clock_that_is_ahead() {
    let tenant = TestTenant::start(600).await;
    tenant.upsert_row("a", "text").await;
    tenant.call_operation(Delete, json!({})).await;
    tenant.run_with_clock_offset(800, sleep_seconds(400)).await;
    tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn history_from_a_slow_store_clock_survives_a_restart() {
    let list_past_ids = async |offset_seconds| {
        let mut tenant = TestTenant::start(300).await;
        let position =
            tenant.run_with_slow_store_clock(offset_seconds, TestTenant::upsert_two_rows).await;
        tenant.crash_node().await;
        tenant.list_ids(json!({"at_position": position})).await
    };
    assert_eq!(list_past_ids(0).await, json!(["a"]));
    let ids = list_past_ids(600).await;
    assert_eq!(ids, json!(["a"]), "records keep the timestamps of a slow store clock");
}

#[lantern_virtual_time::test]
async fn time_selects_no_later_commit_with_a_slow_store_clock() {
    let list_past_ids = async |offset_seconds| {
        let mut tenant = TestTenant::start(DAY_SECONDS).await;
        let commit_rows = async |tenant: &TestTenant| {
            tenant.upsert_row("a", "text").await;
            sleep_seconds(5).await;
            let time = tenant.format_present_time();
            sleep_seconds(5).await;
            tenant.upsert_row("b", "text").await;
            time
        };
        let time = tenant.run_with_slow_store_clock(offset_seconds, commit_rows).await;
        tenant.list_ids(json!({"at_time": time})).await
    };
    assert_eq!(list_past_ids(0).await, json!(["a"]));
    let ids = list_past_ids(600).await;
    assert_eq!(ids, json!(["a"]), "a slow store clock makes a time select a later state");
}

#[lantern_virtual_time::test]
async fn time_after_a_purge_on_a_fast_clock_has_not_expired() {
    for (offset_seconds, expected) in [(0, json!(["a"])), (300, json!("invalid_request"))] {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        tenant.upsert_row("a", "text").await;
        let purged_time = tenant.format_present_time();
        let purge = async {
            // A node refuses a purge for some seconds after a jump.
            sleep_seconds(10).await;
            tenant.call_operation(Purge, json!({})).await;
        };
        tenant.run_with_clock_offset(offset_seconds, purge).await;
        sleep_seconds(10).await;
        let time = tenant.format_present_time();
        for _ in 0..2 {
            assert_eq!(tenant.list_ids(json!({"at_time": time})).await, expected);
            assert_eq!(tenant.list_ids(json!({"at_time": purged_time})).await, "snapshot_expired");
            tenant.crash_node().await;
        }
    }
}

/// The ranges of both faults have the same length, and their ends overlap.
#[lantern_virtual_time::test]
async fn correction_of_a_slow_store_confirms_no_timestamp_of_an_earlier_fast_clock() {
    let mut tenant = TestTenant::start(DAY_SECONDS).await;
    let [_, time] = tenant.commit_around_clock_jump(600, "text").await;
    tenant.run_with_slow_store_clock(600, async |_| sleep_seconds(660).await).await;
    assert_eq!(tenant.list_ids(json!({"at_time": time})).await, "invalid_request");
}
