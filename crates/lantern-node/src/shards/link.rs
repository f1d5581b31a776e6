//! The owner's connection to one holder of one tenant: learns what it has cached, and sends it phases.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_cluster::{HostId, Peer};
use lantern_runtime::Pool;
use lantern_snapshot::ShardEncoder;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{SessionId, ShardRefusal, ShardReply, ShardRequest, ShardServer};
use crate::{context::NodeContext, message::Message};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A holder that has answered neither a poll nor a phase for this long counts as failed. A holder
/// that only works on a long phase still answers the polls.
const MAX_SILENCE: Duration = Duration::from_secs(2);

/// The link ends after this time without a query.
const MAX_IDLE_TIME: Duration = Duration::from_secs(300);

/// A holder is the last choice for this long after it has failed a phase, or lost one to a hedge.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

/// A phase also goes to the other holder after this many mean latencies, and at least the minimum.
/// With a lower minimum, most reads from the bucket would be made twice.
const HEDGE_LATENCY_FACTOR: u32 = 4;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);

/// The mean latency covers about this many phases.
const LATENCY_SAMPLE_COUNT: u32 = 64;

#[derive(Default)]
struct LinkState {
    /// The bytes of each run's index that the holder has not cached, by key, as of the last poll.
    missing_bytes: BTreeMap<String, u64>,
    reply_time: Duration,
    use_time: Duration,
    suspension_end: Duration,
    mean_latency: Duration,
    /// Whether the holder has ignored a session id, as release 0.4.0 does.
    ignores_sessions: bool,
}

pub(super) struct HolderLink {
    pub context: Arc<NodeContext>,
    /// Answers the phases if this node is the holder.
    local_server: Arc<ShardServer>,
    pub tenant: TenantName,
    peer: Peer,
    pub encoder: ShardEncoder,
    state: Mutex<LinkState>,
    pending_request_count: AtomicUsize,
}

impl HolderLink {
    pub fn new(
        context: Arc<NodeContext>,
        local_server: Arc<ShardServer>,
        tenant: TenantName,
        peer: Peer,
    ) -> Arc<Self> {
        let now = context.runtime.now();
        Arc::new(Self {
            context,
            local_server,
            tenant,
            peer,
            encoder: ShardEncoder::default(),
            state: LinkState { reply_time: now, use_time: now, ..LinkState::default() }.into(),
            pending_request_count: 0.into(),
        })
    }

    /// Returns `None` if the holder has not reported the run `key`.
    pub fn find_missing_bytes(&self, key: &str) -> Option<u64> {
        self.state.lock().missing_bytes.get(key).copied()
    }

    pub fn count_pending_requests(&self) -> usize {
        self.pending_request_count.load(Relaxed)
    }

    pub fn get_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY.max(HEDGE_LATENCY_FACTOR * self.state.lock().mean_latency)
    }

    pub fn record_use(&self) {
        self.state.lock().use_time = self.context.runtime.now();
    }

    pub fn is_suspended(&self) -> bool {
        self.context.runtime.now() < self.state.lock().suspension_end
    }

    pub fn suspend_requests(&self) {
        self.state.lock().suspension_end = self.context.runtime.now() + SUSPENSION_DURATION;
    }

    /// Polls the holder for as long as the tenant is queried and the peer is an available holder.
    pub async fn run_polling(&self) {
        let host = HostId::from(&self.peer);
        loop {
            let message = Message::GetMissingIndexBytes { tenant: self.tenant.clone() };
            let poll = timeout(MAX_SILENCE, self.context.call_peer(&self.peer, &message, &[]));
            if let Ok(Ok((missing_bytes, _))) = poll.await {
                let mut state = self.state.lock();
                state.missing_bytes = missing_bytes;
                state.reply_time = self.context.runtime.now();
            }
            sleep(POLL_INTERVAL).await;
            let view = self.context.cluster.get_view();
            self.encoder.retain_runs(|key| view.plan.is_holder(&self.tenant, key, host));
            let mut shards = view.plan.get_shards(&self.tenant).iter();
            if !shards.any(|shard| shard.holders.contains(&host))
                || view.find_healthy(host) != Some(&self.peer)
                || self.state.lock().use_time + MAX_IDLE_TIME < self.context.runtime.now()
            {
                return;
            }
        }
    }

    pub fn has_sessions(&self) -> bool {
        !self.state.lock().ignores_sessions
    }

    /// Returns the holder's reply to the phase `body`.
    pub async fn send_request(
        self: &Arc<Self>,
        request: ShardRequest,
        body: Bytes,
    ) -> Result<Bytes, ShardRefusal> {
        self.pending_request_count.fetch_add(1, Relaxed);
        scopeguard::defer! { self.pending_request_count.fetch_sub(1, Relaxed); }
        let runtime = &self.context.runtime;
        let (start_time, has_session_id) = (runtime.now(), request.session_id.is_some());
        // The threads of queries have no sockets.
        let call = runtime.spawn_on(Pool::Io, self.clone().call_holder(request, body));
        let (session_id, reply) = call.abort_on_drop().await?;
        let (now, mut state) = (runtime.now(), self.state.lock());
        state.ignores_sessions |= has_session_id && session_id.is_none();
        state.reply_time = now;
        state.mean_latency = (state.mean_latency * (LATENCY_SAMPLE_COUNT - 1)
            + now.saturating_sub(start_time))
            / LATENCY_SAMPLE_COUNT;
        Ok(reply)
    }

    /// Returns `None` if the holder does not answer.
    pub async fn fetch_session_cpu_time(
        self: &Arc<Self>,
        session_id: SessionId,
    ) -> Option<Duration> {
        if self.peer == *self.context.get_local() {
            return Some(self.local_server.get_session_cpu_time(&self.tenant, session_id));
        }
        let link = self.clone();
        let message = Message::GetSessionCpuTime { tenant: self.tenant.clone(), session_id };
        let call =
            async move { Some(link.context.call_peer(&link.peer, &message, &[]).await.ok()?.0) };
        self.context.runtime.spawn_on(Pool::Io, call).abort_on_drop().await
    }

    /// Does not wait for the holder, which expires the session if the message is lost.
    pub fn close_session(self: &Arc<Self>, session_id: SessionId) {
        if self.peer == *self.context.get_local() {
            return self.local_server.close_session(&self.tenant, session_id);
        }
        let link = self.clone();
        let message = Message::CloseSession { tenant: self.tenant.clone(), session_id };
        self.context.runtime.spawn_on(Pool::Io, async move {
            drop(
                timeout(MAX_SILENCE, link.context.call_peer::<()>(&link.peer, &message, &[])).await,
            );
        });
    }

    async fn call_holder(
        self: Arc<Self>,
        request: ShardRequest,
        body: Bytes,
    ) -> Result<ShardReply, ShardRefusal> {
        if self.peer == *self.context.get_local() {
            return self.local_server.clone().answer_request(request, body).await;
        }
        let message = Message::SearchShard(request);
        tokio::select! {
            biased;
            reply = self.context.call_peer::<Result<_, _>>(&self.peer, &message, &body) => {
                let (result, reply) = reply.map_err(|_| ShardRefusal::Failed)?;
                result.map(|session_id| (session_id, reply))
            }
            () = self.wait_until_silent() => Err(ShardRefusal::Failed),
        }
    }

    async fn wait_until_silent(&self) {
        let get_remaining_time = || {
            (self.state.lock().reply_time + MAX_SILENCE).saturating_sub(self.context.runtime.now())
        };
        // The minimum gives a holder the time to answer after a pause of this node.
        sleep(get_remaining_time().max(MIN_HEDGE_DELAY)).await;
        while !get_remaining_time().is_zero() {
            sleep(get_remaining_time()).await;
        }
    }
}
