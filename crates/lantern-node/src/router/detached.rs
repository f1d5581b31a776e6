//! Runs compactions, restores and copies in tasks of their own, which their retries join.
//!
//! A load balancer's timeout cancels a request. If that ended its work, and each retry began again,
//! an operation that takes longer than the timeout would never finish.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lantern_api::{ApiError, Epoch, ErrorCode, Gate, TenantName, TenantOperation};
use lantern_cluster::NodeId;
use lantern_scheduler::MemoryAccount;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::oneshot;

use super::Router;
use crate::{
    NodeRequest,
    admission::MAX_INLINE_BODY_BYTES,
    message::{AttemptResult, RoutingContext},
    operation::classify_operation,
};

/// The operations that may read one tenant's data at once on this node.
const MAX_RUNNING_COUNT: usize = 16;

/// The reply of a compaction is kept for the retry that was in its backoff when it ended.
const REPLY_RETENTION: Duration = Duration::from_secs(60);

/// What all attempts of one call have in common.
#[derive(PartialEq)]
struct CallKey {
    tenant: TenantName,
    operation: TenantOperation,
    body: Bytes,
    incarnation: Option<Epoch>,
    source_incarnation: Option<Epoch>,
    is_operator: bool,
    /// An attempt that was relayed must not join one that relays, which may be waiting for it.
    unusable_owner: Option<NodeId>,
}

struct Entry {
    key: Option<CallKey>,
    result: Shared<oneshot::Receiver<AttemptResult>>,
}

/// The running and the recent attempts, by the tenant whose data they read.
#[derive(Default)]
pub(super) struct DetachedAttempts(Mutex<BTreeMap<TenantName, Vec<Arc<Entry>>>>);

impl DetachedAttempts {
    fn remove_entry(&self, source: &TenantName, entry: &Arc<Entry>) {
        let mut tenants = self.0.lock();
        let entries = tenants.get_mut(source).expect("only its own task removes an entry");
        entries.retain(|other| !Arc::ptr_eq(other, entry));
        if entries.is_empty() {
            tenants.remove(source);
        }
    }
}

/// Without a request id, a retry cannot be told from a new request, which must cover newer commits.
fn create_call_key(request: &NodeRequest, routing: RoutingContext) -> Option<CallKey> {
    #[derive(Deserialize)]
    struct Header {
        request_id: Option<String>,
    }
    let body = Some(&request.body).filter(|body| body.len() <= MAX_INLINE_BODY_BYTES)?;
    serde_json::from_slice::<Header>(body).ok()?.request_id?;
    Some(CallKey {
        tenant: request.tenant.clone(),
        operation: request.operation.clone(),
        body: Bytes::copy_from_slice(body),
        incarnation: request.conditions.incarnation,
        source_incarnation: request.conditions.source_incarnation,
        is_operator: request.conditions.is_operator,
        unusable_owner: routing.unusable_owner,
    })
}

impl Router {
    /// Starts or joins the attempt for `request`. The future is boxed because it is a part of the one
    /// that it runs.
    pub(super) fn serve_detached(
        &self,
        request: &NodeRequest,
        routing: RoutingContext,
    ) -> BoxFuture<'static, AttemptResult> {
        let entry = self.ensure_attempt(request, routing);
        Box::pin(async move {
            match entry {
                Ok(entry) => entry.result.clone().await.unwrap_or_else(|_| {
                    let message = "the operation panicked; see the node's log";
                    AttemptResult::Reply(ApiError::new(ErrorCode::Internal, message).into())
                }),
                Err(error) => AttemptResult::Reply(error.into()),
            }
        })
    }

    fn ensure_attempt(
        &self,
        request: &NodeRequest,
        routing: RoutingContext,
    ) -> Result<Arc<Entry>, ApiError> {
        let source = match &request.operation {
            TenantOperation::CopyFrom { source } => source.clone(),
            _ => request.tenant.clone(),
        };
        let key = create_call_key(request, routing);
        let mut tenants = self.detached_attempts.0.lock();
        let entries = tenants.entry(source.clone()).or_default();
        if let Some(entry) = entries.iter().find(|entry| key.is_some() && entry.key == key) {
            return Ok(entry.clone());
        }
        let is_running = |entry: &&Arc<Entry>| entry.result.clone().now_or_never().is_none();
        if entries.iter().filter(is_running).count() >= MAX_RUNNING_COUNT {
            let message = format!(
                "{MAX_RUNNING_COUNT} compactions, restores or copies of tenant {source} are running"
            );
            let error = ApiError::overloaded(Gate::Operations, message);
            self.context.counters.record_refusal(&error);
            return Err(error);
        }
        let (sender, receiver) = oneshot::channel();
        let entry = Arc::new(Entry { key, result: receiver.shared() });
        entries.push(entry.clone());
        drop(tenants);

        let router = self.handle.upgrade().expect("the caller holds the router");
        // The tenant itself has the outcome of a restore or a copy.
        let is_reply_kept =
            entry.key.is_some() && !classify_operation(&request.operation).may_create_tenant();
        let request = request.clone();
        let removal = scopeguard::guard((router.clone(), entry.clone()), move |(router, entry)| {
            router.detached_attempts.remove_entry(&source, &entry)
        });
        self.context.runtime.spawn(MemoryAccount::get_current().attach_to(async move {
            let result = Box::pin(router.make_attempt(&request, routing)).await;
            let is_success = matches!(&result, AttemptResult::Reply(reply) if reply.status == 200);
            // The attempt that follows a failure must not find it.
            let removal = (is_success && is_reply_kept).then_some(removal);
            let _ = sender.send(result);
            if removal.is_some() {
                tokio::time::sleep(REPLY_RETENTION).await;
            }
        }));
        Ok(entry)
    }
}
