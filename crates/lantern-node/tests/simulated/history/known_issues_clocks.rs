//! Lasting effects of a wall clock that was ahead. Each test is expected to fail at its last assertion.

use lantern_api::TenantOperation::*;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: commits keep the timestamp of a clock jump")]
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
        "known issue: commits keep the timestamp of a clock jump: {ids}"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a clock that is ahead ends an unexpired pin")]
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
    assert_eq!(ids, json!(["a"]), "known issue: a clock that is ahead ends an unexpired pin");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a clock that is ahead erases unexpired history")]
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
    assert_eq!(ids, json!(["a"]), "known issue: a clock that is ahead erases unexpired history");
}
