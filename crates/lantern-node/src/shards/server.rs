//! Answers the phases that an owner sends to this node as the holder of a shard.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{ApiError, ErrorCode, Gate, TenantName};
use lantern_query::{DEFAULT_MEMORY_LIMIT, answer_phase};
use lantern_runtime::Pool;
use lantern_scheduler::{Class, MemoryUse, TaskSize, TenantKey, WorkContext};
use lantern_snapshot::ShardCache;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{ShardRefusal, ShardRequest};
use crate::{admission::Admission, context::NodeContext};

/// The runs that have left this node's shards are freed this often.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(3);

/// The headers and overlays of a tenant are freed after this time without a request.
const MAX_IDLE_TIME: Duration = Duration::from_secs(300);

impl From<ApiError> for ShardRefusal {
    fn from(error: ApiError) -> Self {
        match error.code {
            ErrorCode::Overloaded => Self::Overloaded(error),
            ErrorCode::InvalidRequest | ErrorCode::LimitExceeded => Self::InvalidQuery(error),
            _ => Self::Failed,
        }
    }
}

pub(crate) struct ShardServer {
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
    /// Each entry has the time of its last request, and one task that expires it.
    caches: Mutex<BTreeMap<TenantName, (Arc<ShardCache>, Duration)>>,
}

impl ShardServer {
    pub fn new(context: Arc<NodeContext>, admission: Arc<Admission>) -> Arc<Self> {
        Arc::new(Self { context, admission, caches: Mutex::default() })
    }

    /// Runs the phase `body` on the tenant's share of this node, and returns the encoded reply.
    #[lantern_runtime::boxed_future]
    pub async fn answer_request(
        self: Arc<Self>,
        request: ShardRequest,
        body: Bytes,
    ) -> Result<Bytes, ShardRefusal> {
        let ShardRequest { tenant, state, timeout: time_limit, is_admitted } = request;
        let context = WorkContext {
            deadline: Some(self.context.runtime.now().saturating_add(time_limit)),
            ..WorkContext::new(Class::Query, TenantKey::from_name(tenant.as_str()))
        };
        let cpu = self.context.tenant_context.get_cpu_scheduler();
        if !is_admitted && !cpu.admit_task(context, TaskSize::Unbounded) {
            return Err(Class::Query.report_exceeded_share(Gate::Cpu).into());
        } else if !is_admitted && !self.context.cache.get_bucket().admit_query(context.tenant) {
            return Err(Class::Query.report_exceeded_share(Gate::BucketReads).into());
        }
        let account = self.admission.reserve_request(&tenant, body.len())?;
        let cache = self.find_or_create_cache(&tenant);
        let execution = account.attach_to(async move {
            let snapshot = cache.open_snapshot(&state).ok_or(ShardRefusal::IncompleteState)?;
            Ok(answer_phase(&snapshot, &body, DEFAULT_MEMORY_LIMIT).await?)
        });
        let execution = AssertUnwindSafe(execution).catch_unwind();
        let task = cpu.spawn(context, TaskSize::Unbounded, execution).abort_on_drop();
        match timeout(time_limit, task).await {
            Ok(Ok(result)) => result.inspect(|_| self.context.counters.shard_requests.increment()),
            _ => Err(ShardRefusal::Failed),
        }
    }

    fn find_or_create_cache(self: &Arc<Self>, tenant: &TenantName) -> Arc<ShardCache> {
        let (now, mut caches) = (self.context.runtime.now(), self.caches.lock());
        let (cache, request_time) = caches.entry(tenant.clone()).or_insert_with(|| {
            let cache = Arc::new(self.context.tenant_context.create_shard_cache());
            let expiry = self.clone().run_expiry(tenant.clone(), cache.clone());
            self.context.runtime.spawn_on(Pool::Write, expiry);
            (cache, now)
        });
        *request_time = now;
        cache.clone()
    }

    /// Also samples the memory of `cache`, which queries fill without a reservation.
    async fn run_expiry(self: Arc<Self>, tenant: TenantName, cache: Arc<ShardCache>) {
        let (ledger, host) = (self.admission.get_ledger(), self.context.get_host());
        let account = ledger.open_account(TenantKey::from_name(tenant.as_str()), MemoryUse::Index);
        let mut reservation = account.record_bytes(0);
        loop {
            sleep(EXPIRY_INTERVAL).await;
            let view = self.context.cluster.get_view();
            let has_runs = cache.retain_runs(|key| view.plan.is_holder(&tenant, key, host));
            reservation.set_bytes(cache.get_memory_bytes() as u64);
            let mut caches = self.caches.lock();
            if !has_runs || caches[&tenant].1 + MAX_IDLE_TIME < self.context.runtime.now() {
                caches.remove(&tenant);
                return;
            }
        }
    }
}
