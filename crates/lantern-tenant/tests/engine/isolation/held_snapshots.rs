//! A search of several tenants releases its snapshots however it ends.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use lantern_api::{ApiError, MultiTenantSearch, TenantName, TenantOperation};
use lantern_scheduler::MemoryLedger;
use lantern_tenant::TenantConnector;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::harness::Connector;
use crate::support::Owner;

/// Delays the reply to each hold by 10 ms, and fails the holds of the tenant `failing` after `failure_delay`.
struct DistantConnector {
    connector: Connector,
    failure_delay: Duration,
}

impl TenantConnector for DistantConnector {
    fn hold_snapshot(
        &self,
        name: &TenantName,
        id_prefix: u64,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let failure_delay = self.failure_delay;
        let call = (name.as_str() != "failing")
            .then(|| self.connector.hold_snapshot(name, id_prefix, body));
        Box::pin(async move {
            let Some(call) = call else {
                sleep(failure_delay).await;
                return Err(ApiError::invalid_request("the field is not declared"));
            };
            let reply = call.await;
            sleep(Duration::from_millis(10)).await;
            reply
        })
    }

    fn call_owner(
        &self,
        name: &TenantName,
        operation: TenantOperation,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        self.connector.call_owner(name, operation, body)
    }

    fn notify_owner(&self, name: &TenantName, operation: TenantOperation) {
        self.connector.notify_owner(name, operation);
    }
}

#[lantern_virtual_time::test]
async fn search_that_fails_or_loses_its_client_at_any_time_leaves_no_snapshot() {
    let (owner, ledger) = (Owner::create().await, MemoryLedger::new(1 << 30));
    owner.write_rows(10, 1).await;
    owner.process.set_poll_time(Duration::from_millis(1));
    for (second_name, delay_ms) in
        (0..100).flat_map(|delay_ms| [("failing", delay_ms), ("other", delay_ms)])
    {
        let query = json!({"type": "search", "text": {"field": "body", "query": "seal"}});
        let tenants = json!([{"name": "lab"}, {"name": second_name}]);
        let body = json!({"timeout_ms": 600_000, "tenants": tenants, "queries": [query]});
        let search = MultiTenantSearch::parse(body.to_string().as_bytes(), None).unwrap();
        let (tenant, runtime, delay) =
            (owner.tenant.clone(), owner.get_runtime(), Duration::from_millis(delay_ms));
        let connector = Connector { tenant, runtime, ledger: ledger.clone() };
        let connector: Arc<dyn TenantConnector> =
            Arc::new(DistantConnector { connector, failure_delay: delay });
        let client_timeout = if second_name == "failing" { Duration::from_secs(10) } else { delay };
        let result =
            timeout(client_timeout, owner.context.search_tenants(&search, &connector)).await;
        assert!(second_name == "other" || result.unwrap().is_err());
        sleep(Duration::from_millis(100)).await;
        assert_eq!(ledger.get_total_bytes(), 0, "tenant {second_name} after {delay_ms} ms");
    }
}
