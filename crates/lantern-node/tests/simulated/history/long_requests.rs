//! Creations, copies, restores and compactions finish despite other clients and proxy timeouts.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{self, *};
use lantern_bucket::FaultProfile;
use lantern_node::NodeRequest;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{DAY_SECONDS, TestTenant};

const PROXY_TIMEOUT: Duration = Duration::from_millis(300);

impl TestTenant {
    fn create_copy(&self, source: &str) -> (TenantOperation, Value) {
        let body = json!({"request_id": "copy", "target": self.name});
        (CopyFrom { source: source.parse().unwrap() }, body)
    }

    /// Returns the status, or `None` after cancelling the request as a disconnection does.
    async fn send_through_proxy(&self, operation: TenantOperation, body: &Value) -> Option<u16> {
        let node = self.cluster.get_node(0);
        let request =
            NodeRequest::new(self.name.parse().unwrap(), operation, body.to_string().into());
        let attempt =
            async move { timeout(PROXY_TIMEOUT, node.node.handle_request(request)).await };
        node.process.get_runtime().spawn(attempt).await.ok().map(|reply| reply.status)
    }

    /// Runs `future` while another client keeps replacing a row.
    async fn run_during_writes<T>(&self, future: impl Future<Output = T>) -> T {
        let write_rows = async {
            loop {
                let request_id = self.cluster.runtime.random_u64().to_string();
                let operations = json!([{"op": "upsert", "id": "a"}]);
                let commit = json!({"request_id": request_id, "operations": operations});
                self.call_operation(Commit, commit).await;
            }
        };
        tokio::select! {
            biased;
            output = future => output,
            output = write_rows => output,
        }
    }
}

#[lantern_virtual_time::test]
async fn queries_for_an_absent_name_do_not_delay_its_creation() {
    let tenant = TestTenant::start(DAY_SECONDS).await.with_name("queried");
    let send_queries = async |_| {
        loop {
            tenant.list_ids(json!({})).await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    let create_repeatedly = async {
        for _ in 0..5 {
            for ((operation, body), purge) in [
                ((PutSchema, json!({})), false),
                ((Restore, json!({"request_id": "undelete"})), true),
                (tenant.create_copy("tenant"), true),
            ] {
                let start_time = Instant::now();
                tenant.call_operation(operation.clone(), body).await;
                // A copy takes about 20 round trips of virtual time.
                assert!(start_time.elapsed() < Duration::from_secs(3), "{operation:?}");
                tenant.call_operation(Delete, json!({"purge": purge})).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = create_repeatedly => {}
        _ = join_all((0..16).map(&send_queries)) => {}
    }
}

#[lantern_virtual_time::test]
async fn retry_joins_an_operation_that_outlasts_the_proxy_timeout() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let target = tenant.with_name("target");
    for index in 0..10 {
        let words = (0..2000).map(|_| format!("{:x}", tenant.cluster.runtime.random_u128()));
        tenant.upsert_row(&index.to_string(), &words.collect::<String>()).await;
    }
    tenant.call_operation(Checkpoint, json!({})).await;
    let profile = FaultProfile { bytes_per_second: 300e3, ..FaultProfile::STANDARD };
    tenant.cluster.store.set_profile(profile);
    let count_merges = || tenant.cluster.get_metrics(0).tenant.merge_count;
    for (receiver, (operation, body), expected_merge_count) in [
        (&target, target.create_copy("tenant"), 0),
        (&tenant, (Compact, json!({"request_id": "compact"})), 1),
        (&tenant, (Restore, json!({"request_id": "restore", "position": 9})), 0),
        (&tenant, (Purge, json!({"request_id": "purge", "purge": true})), 1),
    ] {
        let initial_merge_count = count_merges();
        let send_attempts = async {
            for attempt_index in 0..100 {
                if let Some(status) = receiver.send_through_proxy(operation.clone(), &body).await {
                    return Some((status, attempt_index > 0));
                }
                sleep(3 * PROXY_TIMEOUT).await;
            }
            None
        };
        assert_eq!(tenant.run_during_writes(send_attempts).await, Some((200, true)), "{body}");
        assert_eq!(count_merges() - initial_merge_count, expected_merge_count, "{body}");
        assert_eq!(tenant.call_operation(ListSnapshots, json!({})).await["snapshots"], json!([]));
    }

    let initial_merge_count = count_merges();
    let compactions = join_all((0..6).map(|_| tenant.call_operation(Compact, json!({}))));
    tenant.run_during_writes(compactions).await;
    assert!(count_merges() - initial_merge_count <= 1, "concurrent compactions share one merge");
}

#[lantern_virtual_time::test]
async fn excess_copies_are_refused_as_overloaded() {
    for max_pin_count in [1, 32] {
        let mut source = TestTenant::start(0).await;
        source.cluster.options.tenant.max_pin_count = max_pin_count;
        source.crash_node().await;
        source.upsert_row("a", "copied").await;
        let copy_tenant = async |index: u64| {
            sleep(Duration::from_millis(20 * index)).await;
            let target = source.with_name(format!("target{index}").leak());
            let (operation, body) = target.create_copy("tenant");
            target.get_error_code(operation, body).await
        };
        let mut codes = source.run_during_writes(join_all((0..40).map(&copy_tenant))).await;
        codes.sort_by_key(Value::is_null);
        codes.dedup();
        assert_eq!(codes, [json!("overloaded"), Value::Null]);
        source.cluster.kill_node(0);
    }
}
