//! The owner's connection to one reader of one tenant: keeps it up to date, and sends it queries.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_cluster::{MovingAverage, Peer, TransportError};
use lantern_tenant::{Feed, ReadPosition, ReaderRefusal, ReaderStatus};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::set::MIN_HEDGE_DELAY;
use crate::{context::NodeContext, message::Message};

/// Without records, an update is sent this often. It carries new checkpoints and polls the status.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A reader gets queries for this long after the start of an update that left it up to date. One
/// that lags for less only has more unanswered queries, and so gets fewer new ones.
const STATUS_LIFETIME: Duration = Duration::from_secs(1);

/// Bounds the queries that wait on a reader for any reason, such as records that it has yet to apply.
pub(super) const MAX_PENDING_QUERIES_PER_CORE: usize = 12;

/// A reader may also have as many queries as it answers in this time, which is the bound of the `cpu` gate.
/// With fewer, it would idle between two bursts whose excess the owner has refused.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(250);

/// Its rate follows from the latencies and the queue lengths of about this many answers.
const RATE_SAMPLE_COUNT: u32 = 32;

const UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

/// A reader gets no queries for this long after it has failed one, or lost one to a hedge.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Availability {
    start_time: Duration,
    end_time: Duration,
}

pub(super) struct ReaderLink {
    context: Arc<NodeContext>,
    tenant: TenantName,
    peer: Peer,
    availability: Mutex<Availability>,
    pending_query_count: AtomicUsize,
    /// Falls to `pending_query_count` when the reader refuses a query, and rises by one with each answer.
    /// Otherwise every waiting query would repeat its hedge, and each refusal costs both nodes CPU time.
    max_query_count: AtomicUsize,
    /// Of its answered queries: the seconds that each took, and `pending_query_count` when it was sent.
    answer_averages: Mutex<[MovingAverage; 2]>,
    last_answer_time: Mutex<Duration>,
    /// The confirmed records that the reader lacked after its last update.
    lag_record_count: AtomicU64,
}

impl PartialEq for ReaderLink {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl ReaderLink {
    pub fn new(context: Arc<NodeContext>, tenant: TenantName, peer: Peer) -> Arc<Self> {
        Arc::new(Self {
            context,
            tenant,
            peer,
            availability: Mutex::default(),
            pending_query_count: 0.into(),
            max_query_count: (usize::MAX / 2).into(),
            answer_averages: Mutex::default(),
            last_answer_time: Mutex::default(),
            lag_record_count: 0.into(),
        })
    }

    /// Returns the number of its unanswered queries, or `None` if it should get no query now.
    /// A hedge may exceed the limit, because new queries would otherwise take every free slot first.
    pub fn find_load(&self, is_hedge: bool, now: Duration) -> Option<usize> {
        let (availability, query_count) =
            (self.availability.lock(), self.pending_query_count.load(Relaxed));
        let [latency, queue_length] = self.answer_averages.lock().map(|average| average.value);
        let is_full = query_count
            >= MAX_PENDING_QUERIES_PER_CORE * self.context.runtime.get_core_count()
            && query_count as f64 * latency >= MAX_QUEUE_TIME.as_secs_f64() * queue_length;
        let has_free_slot =
            query_count < self.max_query_count.load(Relaxed) && (is_hedge || !is_full);
        ((availability.start_time..availability.end_time).contains(&now) && has_free_slot)
            .then_some(query_count)
    }

    /// Returns when a query that it got at `start_time` is overdue. Most of `hedge_delay` is the wait
    /// behind its other queries, so a reader that answers none of them gets only one query's part.
    pub fn get_hedge_time(&self, start_time: Duration, hedge_delay: Duration) -> Duration {
        let query_count = self.pending_query_count.load(Relaxed).max(1) as u32;
        let max_answer_interval = MIN_HEDGE_DELAY.max(hedge_delay / query_count);
        let progress_time = start_time.max(*self.last_answer_time.lock());
        (start_time + hedge_delay).min(progress_time + max_answer_interval)
    }

    /// Returns whether the reader has a cached index and has recently been up to date.
    pub fn is_serving(&self, now: Duration) -> bool {
        now < self.availability.lock().end_time
    }

    pub fn get_lag_record_count(&self) -> u64 {
        self.lag_record_count.load(Relaxed)
    }

    pub fn suspend_queries(&self) {
        self.availability.lock().start_time = self.context.runtime.now() + SUSPENSION_DURATION;
    }

    /// Sends one update at a time, for as long as `is_needed` returns true.
    pub async fn run_updates(&self, mut feed: Feed, mut is_needed: impl FnMut() -> bool) {
        let mut previous_position = None;
        while is_needed() {
            let (start_time, position) = (self.context.runtime.now(), feed.get_position());
            let status = self.send_update(&mut feed).await;
            let reader_position = status.map(|status| status.position);
            if let Some(reader_position) = reader_position {
                let record_count = feed.get_position().0.saturating_sub(reader_position.0);
                self.lag_record_count.store(record_count, Relaxed);
            }
            let is_serving = status.is_some_and(|status| status.is_serving());
            if !is_serving {
                self.availability.lock().end_time = Duration::ZERO;
            }
            match reader_position.filter(|reader_position| *reader_position >= position) {
                Some(position) => {
                    if is_serving {
                        self.availability.lock().end_time = start_time + STATUS_LIFETIME;
                    }
                    if let Ok(Err(_deposed)) =
                        timeout(HEARTBEAT_INTERVAL, feed.wait_for_record(position)).await
                    {
                        return;
                    }
                }
                None if reader_position > previous_position => {}
                // It did not answer, has no memory or waits for a checkpoint.
                None => sleep(SUSPENSION_DURATION).await,
            }
            previous_position = reader_position;
        }
    }

    async fn send_update(&self, feed: &mut Feed) -> Option<ReaderStatus> {
        let message =
            Message::UpdateReplica { tenant: self.tenant.clone(), update: feed.create_update() };
        let reply =
            timeout(UPDATE_TIMEOUT, self.context.call_peer(&self.peer, &message, &[])).await;
        let status = reply.ok().and_then(Result::ok).and_then(|(status, _)| status);
        feed.set_status(status);
        status
    }

    /// Returns the JSON response to the query `body`. The query counts as load from the first poll.
    pub async fn send_query(
        &self,
        position: ReadPosition,
        body: &[u8],
        deadline: Duration,
    ) -> Result<Bytes, ReaderRefusal> {
        let queue_length = self.pending_query_count.fetch_add(1, Relaxed) + 1;
        scopeguard::defer! { self.pending_query_count.fetch_sub(1, Relaxed); }
        let start_time = self.context.runtime.now();
        let timeout = deadline.saturating_sub(start_time);
        let message = Message::QueryReplica { tenant: self.tenant.clone(), position, timeout };
        let refusal = match self.context.call_peer(&self.peer, &message, body).await {
            Ok((Ok(()), response)) => {
                let now = self.context.runtime.now();
                *self.last_answer_time.lock() = now;
                self.max_query_count.fetch_add(1, Relaxed);
                let [mean_latency, mean_length] = &mut *self.answer_averages.lock();
                mean_latency
                    .add_sample(now.saturating_sub(start_time).as_secs_f64(), RATE_SAMPLE_COUNT);
                mean_length.add_sample(queue_length as f64, RATE_SAMPLE_COUNT);
                return Ok(response);
            }
            Ok((Err(refusal), _)) => refusal,
            Err(TransportError::MemoryRefused { .. }) => ReaderRefusal::Overloaded,
            Err(_) => ReaderRefusal::NotReady,
        };
        match refusal {
            ReaderRefusal::NotReady => self.suspend_queries(),
            ReaderRefusal::Overloaded => {
                let other_count = self.pending_query_count.load(Relaxed) - 1;
                self.max_query_count.store(other_count.max(1), Relaxed);
            }
            ReaderRefusal::NeedsOwner => {}
        }
        Err(refusal)
    }
}
