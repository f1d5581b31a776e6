//! Answers the phases that an owner sends to this node as the holder of a shard.

use std::{
    collections::BTreeMap, future::poll_fn, panic::AssertUnwindSafe, pin::pin, sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{ApiError, ErrorCode, Gate, TenantName};
use lantern_query::PhaseSession;
use lantern_runtime::Pool;
use lantern_scheduler::{Class, MemoryAccount, MemoryUse, TaskSize, TenantKey, WorkContext};
use lantern_snapshot::{ShardCache, Snapshot};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{SessionId, ShardRefusal, ShardReply, ShardRequest};
use crate::{admission::Admission, context::NodeContext};

/// The runs that have left this node's shards are freed this often. So is a session that has had no
/// phase for a whole interval, because its owner may have failed.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(3);

/// The headers and overlays of a tenant are freed after this time without a request.
const MAX_IDLE_TIME: Duration = Duration::from_secs(300);

impl From<ApiError> for ShardRefusal {
    fn from(error: ApiError) -> Self {
        match error.code {
            ErrorCode::Overloaded => Self::Overloaded(error),
            ErrorCode::InvalidRequest | ErrorCode::LimitExceeded => Self::InvalidQuery(error),
            ErrorCode::SnapshotExpired => Self::IncompleteState,
            _ => Self::Failed,
        }
    }
}

/// The task that answers the phases of one query on one shard. It ends when this is dropped.
pub(super) struct SessionTask {
    pub phases: PhaseSession,
    cpu_time: Arc<Mutex<Duration>>,
}

impl SessionTask {
    pub fn start(
        node: &NodeContext,
        (context, size): (WorkContext, TaskSize),
        account: MemoryAccount,
        snapshot: Snapshot,
    ) -> Self {
        let ((phases, queue), cpu_time) = (PhaseSession::open(), Arc::<Mutex<Duration>>::default());
        let (runtime, task_cpu_time) = (node.runtime.clone(), cpu_time.clone());
        let serve_phases = async move {
            let mut future = pin!(queue.serve_phases(&snapshot));
            let measure_poll = poll_fn(|task_context| {
                let (start_time, poll) = (runtime.now(), future.as_mut().poll(task_context));
                *task_cpu_time.lock() += runtime.now().saturating_sub(start_time);
                poll
            });
            measure_poll.await
        };
        let cpu = node.tenant_context.get_cpu_scheduler();
        drop(cpu.spawn(context, size, account.attach_to(serve_phases)));
        Self { phases, cpu_time }
    }
}

/// What a holder keeps of one tenant.
#[derive(Default)]
struct TenantEntry {
    request_time: Duration,
    /// Each session comes with the last time at which it was known to have a phase.
    sessions: BTreeMap<SessionId, (Arc<SessionTask>, Duration)>,
}

pub(crate) struct ShardServer {
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
    /// Each entry has one task that expires it.
    caches: Mutex<BTreeMap<TenantName, (Arc<ShardCache>, TenantEntry)>>,
}

impl ShardServer {
    pub fn new(context: Arc<NodeContext>, admission: Arc<Admission>) -> Arc<Self> {
        Arc::new(Self { context, admission, caches: Mutex::default() })
    }

    /// Runs the phase `body` on the tenant's share of this node.
    #[lantern_runtime::boxed_future]
    pub async fn answer_request(
        self: Arc<Self>,
        request: ShardRequest,
        body: Bytes,
    ) -> Result<ShardReply, ShardRefusal> {
        let ShardRequest { tenant, state, timeout: time_limit, is_admitted, session_id, is_short } =
            request;
        let context = WorkContext {
            deadline: Some(self.context.runtime.now().saturating_add(time_limit)),
            ..WorkContext::new(Class::Query, TenantKey::from_name(tenant.as_str()))
        };
        let size = if is_short { TaskSize::Short } else { TaskSize::Unbounded };
        let cpu = self.context.tenant_context.get_cpu_scheduler();
        if !is_admitted && !cpu.admit_task(context, size) {
            return Err(Class::Query.report_exceeded_share(Gate::Cpu).into());
        } else if !is_admitted && !self.context.cache.get_bucket().admit_query(context.tenant) {
            return Err(Class::Query.report_exceeded_share(Gate::BucketReads).into());
        }
        let account = self.admission.reserve_request(&tenant, body.len())?;
        let cache = self.find_or_create_cache(&tenant);
        let open_session = async {
            // This precedes the waiting searches, so the versions that `state` refers to are still cached.
            let open = AssertUnwindSafe(async move { cache.open_snapshot(&state) }).catch_unwind();
            let snapshot = cpu.spawn(context, TaskSize::Short, open).abort_on_drop().await;
            let snapshot =
                snapshot.map_err(|_| ShardRefusal::Failed)?.ok_or(ShardRefusal::IncompleteState)?;
            let start =
                || SessionTask::start(&self.context, (context, size), account.clone(), snapshot);
            Ok::<_, ShardRefusal>(self.find_or_insert_session(&tenant, session_id, start))
        };
        let execution = async {
            let session = match session_id.and_then(|id| self.find_session(&tenant, id)) {
                Some(session) => session,
                None => open_session.await?,
            };
            let reply = session.phases.answer_phase(body).await?;
            self.context.counters.shard_requests.increment();
            Ok((session_id, reply))
        };
        timeout(time_limit, execution).await.unwrap_or(Err(ShardRefusal::Failed))
    }

    /// Answers [`Message::GetSessionCpuTime`](crate::message::Message::GetSessionCpuTime).
    pub fn get_session_cpu_time(&self, tenant: &TenantName, id: SessionId) -> Duration {
        self.find_session(tenant, id).map_or(Duration::ZERO, |session| *session.cpu_time.lock())
    }

    pub fn close_session(&self, tenant: &TenantName, id: SessionId) {
        self.caches.lock().get_mut(tenant).and_then(|(_, entry)| entry.sessions.remove(&id));
    }

    fn find_session(&self, tenant: &TenantName, id: SessionId) -> Option<Arc<SessionTask>> {
        let mut caches = self.caches.lock();
        let (session, use_time) = caches.get_mut(tenant)?.1.sessions.get_mut(&id)?;
        *use_time = self.context.runtime.now();
        Some(session.clone())
    }

    /// A session without an `id` is not inserted, and so ends with its phase.
    fn find_or_insert_session(
        &self,
        tenant: &TenantName,
        id: Option<SessionId>,
        start_session: impl FnOnce() -> SessionTask,
    ) -> Arc<SessionTask> {
        let now = self.context.runtime.now();
        match self.caches.lock().get_mut(tenant).zip(id) {
            Some(((_, entry), id)) => {
                entry.sessions.entry(id).or_insert_with(|| (start_session().into(), now)).0.clone()
            }
            None => start_session().into(),
        }
    }

    fn find_or_create_cache(self: &Arc<Self>, tenant: &TenantName) -> Arc<ShardCache> {
        let mut caches = self.caches.lock();
        let (cache, entry) = caches.entry(tenant.clone()).or_insert_with(|| {
            let cache = Arc::new(self.context.tenant_context.create_shard_cache());
            let expiry = self.clone().run_expiry(tenant.clone(), cache.clone());
            self.context.runtime.spawn_on(Pool::Write, expiry);
            (cache, TenantEntry::default())
        });
        entry.request_time = self.context.runtime.now();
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
            let (now, mut caches) = (self.context.runtime.now(), self.caches.lock());
            let (_, entry) = caches.get_mut(&tenant).expect("only this task removes the entry");
            entry.sessions.retain(|_, (session, use_time)| {
                if Arc::strong_count(session) > 1 {
                    *use_time = now;
                }
                now <= *use_time + EXPIRY_INTERVAL
            });
            if !has_runs || entry.request_time + MAX_IDLE_TIME < now {
                caches.remove(&tenant);
                return;
            }
        }
    }
}
