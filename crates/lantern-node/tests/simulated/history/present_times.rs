//! A copy or restore by a time near the present has every commit up to it, or is refused.

use std::{
    sync::atomic::{AtomicI32, Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{TenantGeneration, TenantOperation::*, format_time_ms};
use lantern_bucket::FaultProfile;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
async fn copy_by_time_is_exact_on_a_node_whose_clock_is_ahead() {
    let mut source = TestTenant::start(DAY_SECONDS).await;
    // The store's time would correct the second node's clock.
    source.cluster.has_date_header = false;
    let cluster = &source.cluster;
    cluster.start_nodes([1]).await;
    let now = cluster.get_node(0).process.get_runtime().get_unix_time();
    cluster.get_node(1).process.set_unix_time(now + Duration::from_secs(60));
    sleep_seconds(10).await;
    let time = format_time_ms(now.as_millis() as u64 + 50_000);
    let mut copies = Vec::new();
    // The names are spread over both nodes.
    for target in ["a", "b", "c", "d", "e", "f", "g", "h"].map(|name| source.with_name(name)) {
        let copy = json!({"request_id": "copy", "target": target.name, "time": time});
        match target
            .get_error_code(CopyFrom { source: source.name.parse().unwrap() }, copy)
            .await
            .as_str()
        {
            None => copies.push(target.list_ids(json!({})).await),
            Some(code) => assert_eq!(code, "invalid_request"),
        }
    }
    source.upsert_row("row", "text").await;
    assert_eq!(
        copies,
        Vec::<serde_json::Value>::new(),
        "a copy accepts a time that a later commit precedes"
    );
    assert_eq!(source.list_ids(json!({"at_time": time})).await, "invalid_request");
    let later_time = format_time_ms(now.as_millis() as u64 + 120_000);
    assert_eq!(source.list_ids(json!({"at_time": later_time})).await, json!(["row"]));
    // Once all clocks have passed `later_time`, each node must accept it, and omit a later commit.
    sleep_seconds(120).await;
    source.upsert_row("later", "text").await;
    for target in ["a", "b", "c", "d", "e", "f", "g", "h"].map(|name| source.with_name(name)) {
        let copy = json!({"request_id": "later", "target": target.name, "time": later_time});
        target.call_operation(CopyFrom { source: source.name.parse().unwrap() }, copy).await;
        assert_eq!(target.list_ids(json!({})).await, json!(["row"]));
    }
}

/// Commits a row after the runnable tasks, without an advance of the virtual clock.
async fn upsert_after_runnable_tasks(tenant: &TestTenant) {
    for _ in 0..5000 {
        tokio::task::yield_now().await;
    }
    tenant.upsert_row("last", "text").await;
}

#[lantern_virtual_time::test]
async fn copy_by_time_has_every_commit_of_its_millisecond() {
    // One of these offsets is the time at which the copy pins its source.
    for offset_ms in 0..5 {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        tenant.cluster.store.set_profile(FaultProfile::default());
        sleep_seconds(1).await;
        let now = tenant.cluster.get_node(0).process.get_runtime().get_unix_time();
        let time = format_time_ms(now.as_millis() as u64 + offset_ms);
        let commit_rows = async {
            tokio::time::sleep(Duration::from_millis(offset_ms)).await;
            upsert_after_runnable_tasks(&tenant).await;
        };
        let (ids, ()) =
            tokio::join!(tenant.list_copied_ids(false, json!({"time": time})), commit_rows);
        let expected = tenant.list_ids(json!({"at_time": time})).await;
        assert_eq!(expected, json!(["last"]));
        if ids != "invalid_request" {
            assert!(ids.is_array(), "{ids}");
            assert_eq!(ids, expected, "a copy omits a commit of its millisecond");
        }
    }
}

#[lantern_virtual_time::test]
async fn restore_by_time_has_every_commit_of_its_millisecond() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.upsert_row("first", "text").await;
    sleep_seconds(1).await;
    // The restore's read barrier ends before the concurrent commit is confirmed.
    let mut profile = FaultProfile { throttle_probability: 0.0, ..FaultProfile::STANDARD };
    let latency = &mut profile.write_latency;
    [latency.min_ms, latency.median_ms, latency.max_ms] = [500.0; 3];
    tenant.cluster.store.set_profile(profile);
    // With these conditions the restore needs no lookup, and starts at `time`.
    let generation: TenantGeneration =
        serde_json::from_value(tenant.call_operation(GetGeneration, json!({})).await).unwrap();
    let time = tenant.format_present_time();
    let body = json!({"request_id": "restore", "time": time});
    let restore =
        tenant.cluster.send_conditional_request(0, tenant.name, Restore, &body, generation.into());
    let (reply, ()) = tokio::join!(restore, upsert_after_runnable_tasks(&tenant));
    assert_eq!(reply.unwrap().status, 200);
    let expected = tenant.list_ids(json!({"at_time": time})).await;
    assert_eq!(expected, json!(["first", "last"]));
    let ids = tenant.list_ids(json!({})).await;
    assert_eq!(ids, expected, "a restore omits a commit of its millisecond");
}

#[lantern_virtual_time::test]
async fn copy_by_a_past_time_succeeds_during_an_undelete() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.upsert_row("row", "text").await;
    // Each copy seals a time before that of the next one.
    assert_eq!(tenant.list_copied_ids(true, json!({})).await, json!(["row"]));
    static REMAINING_READ_COUNT: AtomicI32 = AtomicI32::new(0);
    for accepted_count in 0..4 {
        sleep_seconds(1).await;
        let time = tenant.format_present_time();
        sleep_seconds(1).await;
        tenant.call_operation(Delete, json!({})).await;
        sleep_seconds(1).await;
        // With one of these counts, the copy's pin fails and its next read waits for the undelete.
        REMAINING_READ_COUNT.store(accepted_count, Relaxed);
        let store = &tenant.cluster.store;
        store.set_profile(FaultProfile::default());
        store.set_read_filter(|key| {
            key != "tenants/tenant/manifest" || REMAINING_READ_COUNT.fetch_sub(1, Relaxed) > 0
        });
        let undelete = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            store.set_read_filter(|_| true);
            tenant.call_operation(Restore, json!({"request_id": accepted_count.to_string()})).await
        };
        let (ids, _) = tokio::join!(tenant.list_copied_ids(true, json!({"time": time})), undelete);
        assert_eq!(ids, json!(["row"]), "accepted_count: {accepted_count}");
    }
}
