//! A time selects no position while the records around it are dated in the future.

use std::time::Duration;

use lantern_api::TenantOperation::*;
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

#[tokio::test(start_paused = true)]
async fn time_before_a_record_with_a_future_timestamp_is_refused() {
    // With the longer text, each checkpoint stores an archive.
    for (offset_seconds, text_length) in [(600, 1), (600, 100_000), (30, 1)] {
        let tenant = TestTenant::start(DAY_SECONDS).await;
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

#[tokio::test(start_paused = true)]
async fn clock_offset_of_a_second_refuses_no_time() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let [_, time] = tenant.commit_around_clock_jump(1, "text").await;
    assert_eq!(tenant.list_ids(json!({"at_time": time})).await, json!(["a", "b", "c"]));
    let time = tenant.format_present_time();
    tenant.run_with_clock_offset(1, tenant.upsert_row("e", "text")).await;
    assert_eq!(tenant.list_ids(json!({"at_time": time})).await, json!(["a", "b", "c", "d"]));
}
