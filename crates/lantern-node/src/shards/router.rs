//! Chooses the node that searches each run of a sharded tenant, and replaces it if it fails.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lantern_api::{ApiError, ErrorCode, TenantName};
use lantern_cluster::{Cluster, NodeId, Peer};
use lantern_query::{PhaseForm, PhaseMessage, RemoteSearcher, Shard};
use lantern_run::RunReference;
use lantern_runtime::Pool;
use lantern_scheduler::{MemoryAccount, TaskSize, WorkContext};
use lantern_snapshot::{Part, Snapshot};
use lantern_tenant::ShardRouter;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{
    ShardRefusal, ShardServer, link::HolderLink, server::SessionTask, session::HolderSession,
};
use crate::context::NodeContext;

/// A node is cold if it lacks more than the bytes of an index divided by this number.
const COLD_INDEX_DIVISOR: u64 = 16;

/// This node as the owner of sharded tenants.
pub(crate) struct ShardClient {
    context: Arc<NodeContext>,
    pub server: Arc<ShardServer>,
    links: Mutex<BTreeMap<(TenantName, NodeId), Arc<HolderLink>>>,
    /// Rotates the choice between equally loaded holders, so that both have warm memory caches.
    query_count: AtomicUsize,
}

/// The [`NodeContext`] holds this, so it cannot hold the client, which holds the context.
struct PlanRouter {
    cluster: Cluster,
    client: Weak<ShardClient>,
}

impl ShardRouter for PlanRouter {
    fn is_sharded(&self, tenant: &TenantName) -> bool {
        !self.cluster.get_view().plan.get_shards(tenant).is_empty()
    }

    fn find_holder_cache_bytes(&self) -> Option<u64> {
        let (view, client) = (self.cluster.get_view(), self.client.upgrade()?);
        (view.members.len() > 1).then(|| client.context.cache.get_capacity())
    }

    fn divide_snapshot(
        &self,
        tenant: &TenantName,
        snapshot: &Snapshot,
        parts: &[Part],
        size: TaskSize,
    ) -> Vec<Shard> {
        let client = self.client.upgrade();
        client.map_or(Vec::new(), |client| client.divide_snapshot(tenant, snapshot, parts, size))
    }
}

impl ShardClient {
    /// Makes the queries of all tenants of `context` follow the shards in the plan.
    pub fn start(context: Arc<NodeContext>, server: Arc<ShardServer>) -> Arc<Self> {
        let client =
            Arc::new(Self { context, server, links: Mutex::default(), query_count: 0.into() });
        let cluster = client.context.cluster.clone();
        let router = PlanRouter { cluster, client: Arc::downgrade(&client) };
        client.context.tenant_context.set_shard_router(Arc::new(router));
        client
    }

    fn divide_snapshot(
        self: &Arc<Self>,
        tenant: &TenantName,
        snapshot: &Snapshot,
        parts: &[Part],
        size: TaskSize,
    ) -> Vec<Shard> {
        let (view, rotation) =
            (self.context.cluster.get_view(), self.query_count.fetch_add(1, Relaxed));
        let live_parts = parts.iter().enumerate().filter(|(_, part)| part.get_live_row_count() > 0);
        let stored_runs = Vec::from_iter(live_parts.filter_map(|(index, part)| {
            let run = part.get_data().get_run().filter(|run| !run.is_in_memory())?;
            Some((index, run.get_reference()))
        }));
        let mut shards = Vec::new();
        for assignment in view.plan.get_shards(tenant) {
            let peers = assignment.holders.iter().filter_map(|host| view.find_healthy(*host));
            let mut links = Vec::from_iter(peers.map(|peer| self.connect_holder(tenant, peer)));
            let is_in_shard = |(_, run): &(usize, &RunReference)| {
                assignment.run_keys.contains(&run.key) && !self.is_only_cached_here(run, &links)
            };
            let runs = Vec::from_iter(stored_runs.iter().copied().filter(is_in_shard));
            if links.is_empty() || runs.is_empty() {
                continue;
            }
            let index_bytes: u64 = runs.iter().map(|(_, run)| run.count_index_bytes()).sum();
            let offset = rotation % links.len();
            links.rotate_left(offset);
            links.sort_by_cached_key(|link| {
                let missing_bytes: u64 =
                    runs.iter().map(|(_, run)| get_missing_bytes(link, run)).sum();
                (missing_bytes.max(index_bytes / COLD_INDEX_DIVISOR), link.count_pending_requests())
            });
            let part_indexes = Vec::from_iter(runs.iter().map(|(index, _)| *index));
            let searcher = ShardSearcher {
                context: self.context.clone(),
                snapshot: snapshot.clone(),
                part_indexes: part_indexes.clone(),
                shard_snapshot: OnceCell::new(),
                size,
                sessions: links.into_iter().map(|link| HolderSession::new(link, size)).collect(),
                answering_index: Mutex::default(),
                local_session: OnceLock::new(),
            };
            shards.push(Shard::new(part_indexes, searcher));
        }
        shards
    }

    /// Returns whether all holders are cold for `run`, and this node has much more of its index.
    fn is_only_cached_here(&self, run: &RunReference, links: &[Arc<HolderLink>]) -> bool {
        let missing_bytes =
            links.iter().map(|link| get_missing_bytes(link, run)).min().unwrap_or(0);
        missing_bytes > run.count_index_bytes() / COLD_INDEX_DIVISOR && {
            let local_bytes = run.iterate_objects().map(|object| {
                self.context.cache.count_missing_bytes(&object.handle, object.index_range)
            });
            local_bytes.sum::<u64>() < missing_bytes / 2
        }
    }

    fn connect_holder(self: &Arc<Self>, tenant: &TenantName, peer: &Peer) -> Arc<HolderLink> {
        let (key, mut links) = ((tenant.clone(), peer.id), self.links.lock());
        let link = links.entry(key.clone()).or_insert_with(|| {
            let (context, server) = (self.context.clone(), self.server.clone());
            let link = HolderLink::new(context, server, tenant.clone(), peer.clone());
            let (client, task_link) = (self.clone(), link.clone());
            self.context.runtime.spawn_on(Pool::Io, async move {
                task_link.run_polling().await;
                client.links.lock().remove(&key);
            });
            link
        });
        link.record_use();
        link.clone()
    }
}

fn get_missing_bytes(link: &HolderLink, run: &RunReference) -> u64 {
    link.find_missing_bytes(&run.key).unwrap_or_else(|| run.count_index_bytes())
}

/// Runs the phases of one query on one shard.
struct ShardSearcher {
    context: Arc<NodeContext>,
    snapshot: Snapshot,
    part_indexes: Vec<usize>,
    /// The parts `part_indexes` of `snapshot`.
    shard_snapshot: OnceCell<Snapshot>,
    size: TaskSize,
    /// One for each healthy holder, with the preferred one first.
    sessions: Vec<HolderSession>,
    /// The index of the session that has answered last. It has the results of the query's filters.
    answering_index: Mutex<Option<usize>>,
    /// It exists once no holder could answer a phase, and then answers all later ones.
    local_session: OnceLock<SessionTask>,
}

impl RemoteSearcher for ShardSearcher {
    fn send_phase<'a>(
        &'a self,
        message: PhaseMessage<'a>,
    ) -> BoxFuture<'a, Result<Bytes, ApiError>> {
        self.run_phase(message).boxed()
    }
}

impl ShardSearcher {
    async fn run_phase(&self, message: PhaseMessage<'_>) -> Result<Bytes, ApiError> {
        let select_parts = || self.snapshot.select_parts(&self.part_indexes);
        let snapshot = self.shard_snapshot.get_or_try_init(select_parts).await?;
        if self.local_session.get().is_none()
            && let Some(reply) = self.run_attempts(snapshot, message).await?
        {
            return Ok(reply);
        }
        self.context.counters.shard_fallbacks.increment();
        let session = self.local_session.get_or_init(|| {
            let (task, account) =
                ((WorkContext::get_current(), self.size), MemoryAccount::get_current());
            SessionTask::start(&self.context, task, account, snapshot.clone())
        });
        session.phases.answer_phase(message.encode_request(PhaseForm::Complete).await?).await
    }

    /// Returns `None` if the owner has to run the phase.
    async fn run_attempts(
        &self,
        snapshot: &Snapshot,
        message: PhaseMessage<'_>,
    ) -> Result<Option<Bytes>, ApiError> {
        let answering_index = *self.answering_index.lock();
        let mut sessions = Vec::from_iter(self.sessions.iter().enumerate());
        sessions.sort_by_cached_key(|(index, session)| {
            (Some(*index) != answering_index, session.link.is_suspended())
        });
        let (first_index, first_session) = sessions[0];
        let (mut attempts, mut overload) = (FuturesUnordered::new(), None);
        let mut untried_sessions = sessions.into_iter();
        let mut is_first_running = true;
        loop {
            if let Some((index, session)) = untried_sessions.next() {
                let attempt = session.send_phase(snapshot, message, answering_index.is_some());
                attempts.push(attempt.map(move |result| (index, result)));
                if index != first_index {
                    self.context.counters.shard_retries.increment();
                }
            }
            let can_hedge = untried_sessions.len() > 0;
            let attempt = tokio::select! {
                biased;
                attempt = attempts.next() => attempt,
                () = first_session.wait_until_stalled(), if can_hedge => continue,
            };
            let Some((index, result)) = attempt else { break };
            is_first_running &= index != first_index;
            match result {
                Ok(reply) => {
                    if is_first_running {
                        first_session.link.suspend_requests();
                    }
                    *self.answering_index.lock() = Some(index);
                    return Ok(Some(reply));
                }
                // The limit on the memory of a request depends on the node, and the owner's decides.
                Err(ShardRefusal::InvalidQuery(error))
                    if error.code == ErrorCode::LimitExceeded => {}
                Err(ShardRefusal::InvalidQuery(error)) => return Err(error),
                Err(ShardRefusal::Overloaded(error)) => overload = Some(error),
                Err(ShardRefusal::IncompleteState | ShardRefusal::Failed) => {}
            }
        }
        // The owner would read the index from the overloaded holder, which costs both more.
        overload.map_or(Ok(None), Err)
    }
}
