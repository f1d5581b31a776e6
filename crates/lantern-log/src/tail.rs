//! The tails of other writers' streams, read once for all tenants that this process recovers.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    LogError, Slot, StreamId,
    format::{Segment, SlotObject},
    seal::StreamEnd,
    store::Store,
};

/// How long segments stay in memory after their first read, for tenants that are claimed later.
/// It starts again if reads are still pending then.
const SEGMENT_RETENTION: Duration = Duration::from_secs(10);

/// How many slots a reader requests ahead. A tail within its bound is requested at once.
const MAX_READ_AHEAD: u64 = 2048;

/// How many unused streams keep their end, which saves a later recovery the lease wait.
const MAX_IDLE_STREAM_COUNT: usize = 1024;

pub(crate) type SharedResult<T> = Shared<BoxFuture<'static, Result<T, LogError>>>;

/// The streams that this process has sealed or read.
pub(crate) struct TailCache {
    store: Store,
    runtime: Runtime,
    streams: Mutex<BTreeMap<StreamId, Arc<SealedStream>>>,
}

impl TailCache {
    pub(crate) fn new(store: Store, runtime: Runtime) -> Self {
        Self { store, runtime, streams: Mutex::default() }
    }

    pub(crate) fn get_stream(&self, id: StreamId) -> Arc<SealedStream> {
        let mut streams = self.streams.lock();
        if streams.len() >= MAX_IDLE_STREAM_COUNT && !streams.contains_key(&id) {
            streams.retain(|_, stream| Arc::strong_count(stream) > 1);
        }
        let create_stream = || SealedStream {
            id,
            store: self.store.clone(),
            runtime: self.runtime.clone(),
            pending_read_count: AtomicU64::new(0),
            known_trim: AtomicU64::new(0),
            end: Mutex::default(),
            segments: Mutex::default(),
        };
        streams.entry(id).or_insert_with(|| Arc::new(create_stream())).clone()
    }
}

/// What this process knows about a stream that is sealed, or being sealed.
pub(crate) struct SealedStream {
    pub(crate) id: StreamId,
    pub(crate) store: Store,
    pub(crate) runtime: Runtime,
    pending_read_count: AtomicU64,
    known_trim: AtomicU64,
    pub(crate) end: Mutex<Option<SharedResult<StreamEnd>>>,
    /// `None` inside stands for a slot that is empty or holds a seal.
    segments: Mutex<BTreeMap<Slot, SharedResult<Option<Arc<Segment>>>>>,
}

impl SealedStream {
    pub(crate) fn get_known_trim(&self) -> Slot {
        Slot(self.known_trim.load(Ordering::Relaxed))
    }

    pub(crate) fn record_trim(&self, trim: Slot) {
        self.known_trim.fetch_max(trim.0, Ordering::Relaxed);
    }

    /// Returns a trim that is at least the one stored when this call began.
    pub(crate) async fn read_trim(&self) -> Result<Slot, LogError> {
        self.record_trim(self.store.read_trim(self.id).await?.slot);
        Ok(self.get_known_trim())
    }

    /// Starts reading `slots`. Each is known to have held a segment, so no result can be stale.
    pub(crate) fn prefetch_segments(self: &Arc<Self>, slots: Range<Slot>) {
        let mut segments = self.segments.lock();
        for slot in slots.start.iterate_until(slots.end.min(slots.start + MAX_READ_AHEAD)) {
            drop(self.start_read(&mut segments, slot));
        }
    }

    fn start_read(
        self: &Arc<Self>,
        segments: &mut BTreeMap<Slot, SharedResult<Option<Arc<Segment>>>>,
        slot: Slot,
    ) -> SharedResult<Option<Arc<Segment>>> {
        if segments.is_empty() {
            let stream = self.clone();
            self.runtime.spawn(async move {
                sleep(SEGMENT_RETENTION).await;
                // On a slow link, forgetting queued reads would queue them again behind themselves.
                while stream.pending_read_count.load(Ordering::Relaxed) > 0 {
                    sleep(SEGMENT_RETENTION).await;
                }
                let _expired = std::mem::take(&mut *stream.segments.lock());
            });
        }
        let read = segments.entry(slot).or_insert_with(|| {
            let stream = self.clone();
            self.pending_read_count.fetch_add(1, Ordering::Relaxed);
            let task = self.runtime.spawn(async move {
                let result = stream.download_segment(slot).await;
                stream.pending_read_count.fetch_sub(1, Ordering::Relaxed);
                if let Err(LogError::Bucket(_)) = result {
                    // A later recovery must not inherit the failure, even if nobody has seen it.
                    stream.segments.lock().remove(&slot);
                }
                result
            });
            task.boxed().shared()
        });
        read.clone()
    }

    async fn download_segment(&self, slot: Slot) -> Result<Option<Arc<Segment>>, LogError> {
        match self.store.read_slot(self.id, slot).await? {
            Some(SlotObject::Segment(segment)) => Ok(Some(Arc::new(segment))),
            Some(SlotObject::Seal) | None => Ok(None),
        }
    }

    async fn read_segment(self: &Arc<Self>, slot: Slot) -> Result<Option<Arc<Segment>>, LogError> {
        let read = self.start_read(&mut self.segments.lock(), slot);
        read.await
    }
}

/// Yields the segments of a range of slots before the end of a stream, skipping trimmed ones.
pub(crate) struct TailReader<'a> {
    stream: &'a Arc<SealedStream>,
    slots: Range<Slot>,
}

impl<'a> TailReader<'a> {
    pub(crate) fn new(stream: &'a Arc<SealedStream>, slots: Range<Slot>) -> Self {
        Self { stream, slots }
    }

    /// Returns the next slot with its segment, or with the corruption found there.
    pub(crate) async fn read_next(
        &mut self,
    ) -> Result<Option<(Slot, Result<Arc<Segment>, LogError>)>, LogError> {
        loop {
            let slot = self.slots.start.max(self.stream.get_known_trim());
            if slot >= self.slots.end {
                return Ok(None);
            }
            self.slots.start = slot + 1;
            // The read is missing at the end of the last prefetch, after a failure, or on expiry.
            if !self.stream.segments.lock().contains_key(&slot) {
                self.stream.prefetch_segments(slot..self.slots.end);
            }
            let corruption = match self.stream.read_segment(slot).await {
                Ok(Some(segment)) => return Ok(Some((slot, Ok(segment)))),
                Ok(None) => {
                    let key = self.stream.id.get_slot_key(slot);
                    LogError::new_corruption(key, "a segment at or above the trim is missing")
                }
                Err(error @ LogError::Corruption { .. }) => error,
                Err(error) => return Err(error),
            };
            // The trim is published before any deletion, so it explains every legitimate absence.
            if self.stream.get_known_trim() <= slot && self.stream.read_trim().await? <= slot {
                return Ok(Some((slot, Err(corruption))));
            }
        }
    }
}
