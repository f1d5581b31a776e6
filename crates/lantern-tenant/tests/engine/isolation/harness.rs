//! Sends a request on each route, and measures its longest poll and its unreserved memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use lantern_api::{
    ApiError, ErrorCode, MultiTenantSearch, TenantName, TenantOperation, estimate_parsed_bytes,
    parse_request,
};
use lantern_runtime::Runtime;
use lantern_scheduler::{
    Class, MemoryAccount, MemoryLedger, MemoryUse, TaskSize, TenantKey, WorkContext,
};
use lantern_tenant::{Tenant, TenantConnector, TenantError, TenantOptions};
use serde_json::{Value, json};

use crate::heap::{measure_heap, read_work_clock, watch_ledger};
use crate::model::shards::RandomShards;
use crate::support::{Owner, parse};

/// A request can be cancelled only between its polls.
const MAX_POLL_DURATION: Duration = Duration::from_millis(100);
/// What one request may allocate ahead of its reservations.
const MAX_UNRESERVED_BYTES: isize = 16 << 20;
const LEDGER_CAPACITY: u64 = 1 << 30;
const SEARCHED_TENANT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Query,
    Tenants,
    Commit,
}

/// Calls one tenant under every name, with a memory account for each operation, as a node does.
pub struct Connector {
    pub tenant: Tenant,
    pub runtime: Runtime,
    pub ledger: MemoryLedger,
}

/// Opens the account of a request, with the reservation that a node makes for parsing `body`.
fn open_account(ledger: &MemoryLedger, body: &[u8]) -> Result<MemoryAccount, ApiError> {
    let account = ledger.open_account(TenantKey::from_name("lab"), MemoryUse::Request);
    let byte_count =
        body.len() + if body.starts_with(b"{") { estimate_parsed_bytes(body) } else { 0 };
    account.reserve_bytes(byte_count)?.transfer_to_account(byte_count);
    Ok(account)
}

fn unwrap_api_error(error: TenantError) -> ApiError {
    crate::support::get_api_error(Err::<(), _>(error))
}

impl TenantConnector for Connector {
    fn hold_snapshot(
        &self,
        _: &TenantName,
        id_prefix: u64,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let (tenant, ledger) = (self.tenant.clone(), self.ledger.clone());
        let call = async move {
            let account = open_account(&ledger, &body)?;
            let hold = tenant.hold_snapshot(parse_request(&body)?, Some(id_prefix));
            account.attach_to(hold).await.map_err(unwrap_api_error)
        };
        self.runtime.spawn(call).abort_on_drop().boxed()
    }

    fn call_owner(
        &self,
        _: &TenantName,
        operation: TenantOperation,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let TenantOperation::SearchSnapshot { id } = operation else { panic!("{operation:?}") };
        let (tenant, ledger) = (self.tenant.clone(), self.ledger.clone());
        let call = async move {
            let account = open_account(&ledger, &body)?;
            account.attach_to(tenant.search_snapshot(id, body)).await.map_err(unwrap_api_error)
        };
        self.runtime.spawn(call).abort_on_drop().boxed()
    }

    fn notify_owner(&self, _: &TenantName, operation: TenantOperation) {
        if let TenantOperation::ReleaseSnapshot { id } = operation {
            self.tenant.release_snapshot(id);
        }
    }
}

/// One request. Each poll takes a millisecond of its timeout, which bounds the test's duration.
pub struct Case {
    name: &'static str,
    request: Value,
    /// Whether a node must not refuse it for its memory.
    must_fit: bool,
}

impl Case {
    pub fn for_query(name: &'static str, query: Value) -> Self {
        Self { name, request: json!({"timeout_ms": 150, "queries": [query]}), must_fit: false }
    }

    pub fn for_commit(name: &'static str, operations: Vec<Value>) -> Self {
        Self { name, request: json!({"operations": operations}), must_fit: true }
    }

    /// Repeats the query as often as one request allows.
    pub fn repeat_query(mut self) -> Self {
        self.request["queries"] = vec![self.request["queries"][0].take(); 32].into();
        self
    }

    pub fn forbid_refusal(self) -> Self {
        Self { must_fit: true, ..self }
    }

    pub fn with_timeout(mut self, timeout_ms: u64) -> Self {
        self.request["timeout_ms"] = timeout_ms.into();
        self
    }

    fn list_routes(&self) -> &'static [Route] {
        match self.request["queries"][0]["type"].as_str() {
            None => &[Route::Commit],
            Some("search") => &[Route::Query, Route::Tenants],
            Some(_) => &[Route::Query],
        }
    }
}

struct Harness {
    owner: Owner,
    ledger: MemoryLedger,
    violations: Vec<String>,
}

pub async fn check_cases(schema: Value, operations: Vec<Value>, cases: &[Case]) {
    let violations = find_violations(schema, operations, cases).await;
    assert!(violations.is_empty(), "\n{}", violations.join("\n"));
}

/// Commits `operations`, and runs the query of `case` under a ledger of `capacity` bytes.
pub async fn run_with_capacity(
    operations: Vec<Value>,
    case: &Case,
    capacity: u64,
) -> Result<(), ApiError> {
    let owner = Owner::create_with(TenantOptions::default()).await;
    owner.commit(operations.into()).await;
    let harness = Harness { owner, ledger: MemoryLedger::new(capacity), violations: Vec::new() };
    let body = case.request.to_string();
    let account = open_account(&harness.ledger, body.as_bytes())?;
    account.attach_to(harness.send_request(Route::Query, body.as_bytes())).await
}

/// Commits `operations`, and describes each of `cases` that exceeds its slice or its reservation on the
/// memtable, on a run or on shards.
async fn find_violations(schema: Value, operations: Vec<Value>, cases: &[Case]) -> Vec<String> {
    let owner = Owner::create_with(TenantOptions::default()).await;
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    owner.commit(operations.into()).await;
    owner.process.set_poll_clock(read_work_clock);
    let mut harness =
        Harness { owner, ledger: MemoryLedger::new(LEDGER_CAPACITY), violations: Vec::new() };
    watch_ledger(&harness.ledger);
    harness.run_cases("memtable", cases, &[Route::Query]).await;
    harness.owner.tenant.checkpoint().await.unwrap();
    harness.run_cases("run", cases, &[Route::Query, Route::Tenants]).await;
    harness.owner.context.set_shard_router(RandomShards::for_all_parts(&harness.owner));
    harness.run_cases("shards", cases, &[Route::Query]).await;
    harness.run_cases("run", cases, &[Route::Commit]).await;
    harness.violations
}

impl Harness {
    async fn run_cases(&mut self, layout: &str, cases: &[Case], routes: &[Route]) {
        for case in cases {
            for &route in case.list_routes().iter().filter(|route| routes.contains(route)) {
                self.run_case(&format!("{} ({layout}, {route:?})", case.name), case, route).await;
            }
        }
    }

    async fn run_case(&mut self, description: &str, case: &Case, route: Route) {
        let mut request = case.request.clone();
        match route {
            Route::Query => request["min_position"] = 0.into(),
            Route::Commit => request["request_id"] = self.owner.create_request_id().into(),
            Route::Tenants => {
                let describe_tenant =
                    |index| json!({"name": format!("t{index}"), "min_position": 0});
                request["tenants"] = (0..SEARCHED_TENANT_COUNT).map(describe_tenant).collect();
            }
        }
        let (body, process) = (request.to_string(), &self.owner.process);
        // Background work, such as the checkpoint after an earlier commit, is not the request's.
        tokio::time::sleep(Duration::from_secs(5)).await;
        process.set_poll_time(Duration::from_millis((route != Route::Commit).into()));
        process.take_longest_poll();
        let send_request = async {
            let account = open_account(&self.ledger, body.as_bytes()).unwrap();
            let result = account.attach_to(self.send_request(route, body.as_bytes())).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            result
        };
        let (result, usage) = measure_heap(send_request).await;
        let longest_poll = process.take_longest_poll();
        process.set_poll_time(Duration::ZERO);
        // What outlives the request is in a cache or in the memtable, which have their own limits.
        let unreserved_bytes = usage.peak_unreserved_bytes - usage.retained_bytes.max(0);
        let code = result.as_ref().err().map(|error| error.code);
        println!(
            "{description}: {code:?}, {longest_poll:.1?}, {} MiB unreserved",
            unreserved_bytes >> 20
        );
        let mut report =
            |message: String| self.violations.push(format!("{description}: {message}"));
        if longest_poll > MAX_POLL_DURATION {
            report(format!("one poll took {longest_poll:.0?}"));
        }
        if unreserved_bytes > MAX_UNRESERVED_BYTES {
            report(format!("the heap exceeded the ledger by {} MiB", unreserved_bytes >> 20));
        }
        if self.ledger.get_total_bytes() > 0 {
            report(format!("{} bytes remain reserved", self.ledger.get_total_bytes()));
        }
        use ErrorCode::{LimitExceeded, Overloaded, Timeout};
        let is_refused = matches!(code, Some(LimitExceeded | Overloaded));
        if !(matches!(code, None | Some(Timeout)) || (is_refused && !case.must_fit)) {
            report(format!("it failed with {result:?}"));
        }
    }

    /// Panics if `body` is not a legal request.
    async fn send_request(&self, route: Route, body: &[u8]) -> Result<(), ApiError> {
        let Owner { tenant, context, .. } = &self.owner;
        match route {
            Route::Query => {
                (tenant.query_and_encode(parse_request(body).unwrap(), |_| Ok(())).await)
                    .map_err(unwrap_api_error)
            }
            Route::Commit => tenant
                .commit(parse_request(body).unwrap())
                .await
                .map(drop)
                .map_err(unwrap_api_error),
            Route::Tenants => {
                let (runtime, ledger) = (self.owner.get_runtime(), self.ledger.clone());
                let connector: Arc<dyn TenantConnector> =
                    Arc::new(Connector { tenant: tenant.clone(), runtime, ledger });
                let (search, coordinator) =
                    (MultiTenantSearch::parse(body, None).unwrap(), context.clone());
                let timeout = search.request.get_timeout();
                let search = MemoryAccount::get_current().attach_to(async move {
                    coordinator.search_tenants(&search, &connector).await.map(drop)
                });
                let work = WorkContext::new(Class::Query, TenantKey::from_name("lab"));
                let task = context.get_cpu_scheduler().spawn(work, TaskSize::Unbounded, search);
                let result = tokio::time::timeout(timeout, task.abort_on_drop()).await;
                result.map_err(|_| ApiError::query_timeout(timeout))?
            }
        }
    }
}
