//! Coordinates a search of several tenants on the node that has received it.
//!
//! Each step for a tenant is routed like a client's request, so it follows the tenant's owner and waits
//! through a takeover. The module `multi_tenant` of `lantern-query` explains the steps.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use lantern_api::{
    ApiError, ClockEcho, ClockSample, ErrorCode, ErrorResponse, Gate, MultiTenantSearch,
    TenantName, TenantOperation,
};
use lantern_scheduler::{Class, MemoryAccount, TaskSize, TenantKey, WorkContext, attach_guard};
use lantern_tenant::{TenantConnector, TenantError};
use parking_lot::Mutex;

use crate::{Node, NodeRequest, encoding::encode_query_response};

struct Connector {
    node: Node,
    trace_id: u128,
    /// The client's `Lantern-Clock`, against which each owner checks its read lease.
    clock_echoes: Option<Vec<ClockEcho>>,
    /// The owners' replies to it, by node id.
    clock_samples: Arc<Mutex<BTreeMap<u64, ClockSample>>>,
}

impl Connector {
    fn route_request(
        &self,
        request: NodeRequest,
    ) -> impl Future<Output = Result<Bytes, ApiError>> + use<> {
        let (node, request) =
            (self.node.clone(), NodeRequest { trace_id: self.trace_id, ..request });
        let clock_samples = self.clock_samples.clone();
        async move {
            let account =
                node.reserve_request(&request.tenant, &request.operation, request.body.len());
            let account = match request.operation {
                // A release frees memory, so a tenant that has used up its share needs it most.
                TenantOperation::ReleaseSnapshot { .. } => account.unwrap_or_default(),
                _ => account?,
            };
            let reply = account.clone().attach_to(node.handle_request(request)).await;
            clock_samples.lock().extend(reply.clock.map(|sample| (sample.node_id, sample)));
            if reply.status == 200 {
                // The account covers a forwarded reply until the coordinator has decoded it.
                return Ok(attach_guard(reply.body, account));
            }
            Err(match serde_json::from_slice::<ErrorResponse>(&reply.body) {
                Ok(response) => response.error,
                Err(cause) => {
                    let message = format!("its owner's error reply is malformed: {cause}");
                    ApiError::new(ErrorCode::Internal, message)
                }
            })
        }
    }
}

/// The coordinator runs on a compute thread, so each operation gets a task on the I/O threads.
impl TenantConnector for Connector {
    fn hold_snapshot(
        &self,
        tenant: &TenantName,
        id_prefix: u64,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let mut request = NodeRequest::new(tenant.clone(), TenantOperation::HoldSnapshot, body);
        request.conditions.clock_echoes = self.clock_echoes.clone();
        request.conditions.snapshot_id_prefix = Some(id_prefix);
        self.node.0.context.runtime.spawn(self.route_request(request)).abort_on_drop().boxed()
    }

    fn call_owner(
        &self,
        tenant: &TenantName,
        operation: TenantOperation,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let request = NodeRequest::new(tenant.clone(), operation, body);
        self.node.0.context.runtime.spawn(self.route_request(request)).abort_on_drop().boxed()
    }

    fn notify_owner(&self, tenant: &TenantName, operation: TenantOperation) {
        let request = NodeRequest::new(tenant.clone(), operation, Bytes::new());
        self.node.0.context.runtime.spawn(self.route_request(request));
    }
}

impl Node {
    /// Returns the JSON response to `search`, and the owners' replies to `clock_echoes`.
    /// The merging counts toward the CPU share of its
    /// first tenant, and toward the current memory account.
    #[lantern_runtime::boxed_future]
    pub async fn search_tenants(
        &self,
        search: MultiTenantSearch,
        clock_echoes: Option<Vec<ClockEcho>>,
        trace_id: u128,
    ) -> Result<(Bytes, Vec<ClockSample>), ApiError> {
        let request = &search.request;
        let (context, timeout) = (self.0.context.tenant_context.clone(), request.get_timeout());
        let work = WorkContext {
            deadline: Some(self.0.context.runtime.now().saturating_add(timeout)),
            ..WorkContext::new(Class::Query, TenantKey::from_name(request.tenants[0].name.as_str()))
        };
        let cpu = self.0.context.tenant_context.get_cpu_scheduler();
        if !cpu.admit_task(work, TaskSize::Unbounded) {
            let error = Class::Query.report_exceeded_share(Gate::Cpu);
            self.0.context.counters.record_refusal(&error);
            return Err(error);
        }
        let clock_samples = Arc::<Mutex<_>>::default();
        let connector: Arc<dyn TenantConnector> = Arc::new(Connector {
            node: self.clone(),
            trace_id,
            clock_echoes,
            clock_samples: clock_samples.clone(),
        });
        let search = async move {
            match encode_query_response(context.search_tenants(&search, &connector).await?) {
                Ok(body) => Ok((body, clock_samples.lock().values().copied().collect())),
                Err(TenantError::Api(error)) => Err(error),
                Err(TenantError::NotOwner) => unreachable!("encoding does not involve a tenant"),
            }
        };
        let search = Box::pin(MemoryAccount::get_current().attach_to(search));
        let task = cpu.spawn(work, TaskSize::Unbounded, search).abort_on_drop();
        tokio::time::timeout(timeout, task).await.map_err(|_| ApiError::query_timeout(timeout))?
    }
}
