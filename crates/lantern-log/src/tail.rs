//! The tails of other writers' streams, read once for all tenants that this process recovers.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lantern_bucket::Priority;
use lantern_runtime::Runtime;
use lantern_threshold::Threshold;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    LogError, SealDelegate, Slot, StreamId,
    format::{Section, Segment, SlotObject},
    frontier::StreamListing,
    mutation::Mutation,
    pack::{DecodedRange, PackedTail},
    seal::StreamEnd,
    store::Store,
};

/// How long downloads stay in memory after the first one, for tenants that are claimed later.
/// It starts again if reads are still pending then.
const READ_RETENTION: Duration = Duration::from_secs(10);

/// How many slots a reader requests ahead. The unpacked tail is requested at once.
const MAX_READ_AHEAD: Threshold = Threshold::new(2048, 8..=64);

/// This many payloads are read at once at first, and one more for each that has arrived. On a slow
/// link the queue then stays short, for the open and the first commits.
const INITIAL_PAYLOAD_READ_COUNT: usize = 4;

/// That limit stops growing once the reads queue for this long. More of them would not end sooner, and the
/// responses to a blind write would wait behind them.
const MAX_PAYLOAD_QUEUEING_DELAY: Duration = Duration::from_millis(100);

/// After this many missing segments in a row, a listing finds the next one. A lost trim can expose
/// millions of collected slots.
const MAX_MISSING_READ_COUNT: u64 = 16;

/// How many unused streams keep their end, which saves a later recovery the lease wait.
const MAX_IDLE_STREAM_COUNT: usize = 1024;

pub(crate) type SharedResult<T> = Shared<BoxFuture<'static, Result<T, LogError>>>;

/// The argument of [`crate::Log::use_reported_slots`].
type ReportedSlots = Arc<OnceLock<Box<dyn crate::SlotReports>>>;

/// The streams that this process has sealed or read.
pub(crate) struct TailCache {
    store: Store,
    runtime: Runtime,
    streams: Mutex<BTreeMap<StreamId, Arc<SealedStream>>>,
    pub(crate) reported_slots: ReportedSlots,
    pub(crate) seal_delegate: Arc<OnceLock<SealDelegate>>,
}

impl TailCache {
    pub(crate) fn new(store: Store, runtime: Runtime) -> Self {
        Self {
            store,
            runtime,
            streams: Mutex::default(),
            reported_slots: Arc::default(),
            seal_delegate: Arc::default(),
        }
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
            known_trim: AtomicU64::new(0),
            known_min_end: AtomicU64::new(0),
            has_repeats: AtomicBool::new(false),
            is_sole_successor: AtomicBool::new(false),
            reported_slots: self.reported_slots.clone(),
            report_request: Mutex::default(),
            seal_delegate: self.seal_delegate.clone(),
            delegation: CancellationToken::new(),
            estimated_end: Mutex::default(),
            end: Mutex::default(),
            seal_check: Mutex::default(),
            redaction: Mutex::default(),
            reads: Mutex::default(),
            payload_permits: Semaphore::new(INITIAL_PAYLOAD_READ_COUNT),
            min_payload_latency: Mutex::new(Duration::MAX),
        };
        streams.entry(id).or_insert_with(|| Arc::new(create_stream())).clone()
    }
}

/// What this process knows about a stream that is sealed, or being sealed.
pub(crate) struct SealedStream {
    pub(crate) id: StreamId,
    pub(crate) store: Store,
    pub(crate) runtime: Runtime,
    known_trim: AtomicU64,
    /// A manifest or a later object has shown that every earlier slot held a segment.
    known_min_end: AtomicU64,
    /// The search for the end has seen a segment that repeats a section. It selects the order of reads.
    pub(crate) has_repeats: AtomicBool,
    /// This process has replaced the writer at its address, and so recovers all tenants of the stream.
    pub(crate) is_sole_successor: AtomicBool,
    pub(crate) reported_slots: ReportedSlots,
    /// The last [`Self::start_report_request`].
    pub(crate) report_request: Mutex<Option<Shared<BoxFuture<'static, ()>>>>,
    pub(crate) seal_delegate: Arc<OnceLock<SealDelegate>>,
    /// Once this is cancelled, this process searches for the end itself.
    pub(crate) delegation: CancellationToken,
    pub(crate) estimated_end: Mutex<Slot>,
    pub(crate) end: Mutex<Option<SharedResult<StreamEnd>>>,
    /// The last [`Self::check_seal`], and its slot.
    pub(crate) seal_check: Mutex<Option<(Slot, SharedResult<bool>)>>,
    pub(crate) redaction: Mutex<crate::redaction::RedactionState>,
    /// `None` while nothing is retained.
    reads: Mutex<Option<SharedReads>>,
    payload_permits: Semaphore,
    /// The latency of the fastest read that had such a permit.
    min_payload_latency: Mutex<Duration>,
}

/// The pending and the recent downloads from one stream.
#[derive(Default)]
pub(crate) struct SharedReads {
    pending_count: usize,
    /// `None` inside stands for a slot that is empty or holds a seal.
    segments: BTreeMap<Slot, SharedResult<Option<Arc<Segment>>>>,
    /// `None` inside stands for a section that no segment contains.
    sections: BTreeMap<Slot, SharedResult<Option<Arc<Section>>>>,
    /// By the newest pack that was tried.
    pub(crate) indexes: BTreeMap<Slot, SharedResult<Arc<PackedTail>>>,
    /// By pack, start offset and end offset.
    pub(crate) ranges: BTreeMap<(Slot, u64, u64), SharedResult<Arc<DecodedRange>>>,
}

impl SealedStream {
    pub(crate) fn get_known_trim(&self) -> Slot {
        Slot(self.known_trim.load(Ordering::Relaxed))
    }

    pub(crate) fn record_trim(&self, trim: Slot) {
        self.known_trim.fetch_max(trim.0, Ordering::Relaxed);
    }

    pub(crate) fn get_known_min_end(&self) -> Slot {
        let reported_slot =
            self.find_slot_reports().map_or(Slot(0), |reports| reports.get_reported_slot(self.id));
        Slot(self.known_min_end.load(Ordering::Relaxed)).max(reported_slot)
    }

    pub(crate) fn record_estimated_end(&self, slot: Slot) {
        let mut estimated_end = self.estimated_end.lock();
        *estimated_end = slot.max(*estimated_end);
    }

    pub(crate) fn record_min_end(&self, min_end: Slot) {
        self.known_min_end.fetch_max(min_end.0, Ordering::Relaxed);
    }

    /// Returns a trim that is at least the one stored when this call began.
    pub(crate) async fn read_trim(&self) -> Result<Slot, LogError> {
        self.record_trim(self.store.read_trim(self.id).await?.slot);
        Ok(self.get_known_trim())
    }

    /// Starts reading `slots`. Each section is known to have been stored, so no result can be stale.
    pub(crate) fn prefetch_sections(self: &Arc<Self>, slots: Range<Slot>, priority: Priority) {
        let start = slots.start.max(self.get_known_trim());
        let slot_count = MAX_READ_AHEAD.get_limit_for(slots.end.0.saturating_sub(start.0) as usize);
        for slot in start.iterate_until(slots.end.min(start + slot_count as u64)) {
            drop(self.start_section_read(slot, priority));
        }
    }

    /// Returns the slots whose segments may contain the section of `slot`, in the order of reading.
    ///
    /// A busy writer stores most sections three times. The readers of three adjacent sections try the
    /// same segment first, and so download little more than one copy of each.
    fn list_section_sources(&self, slot: Slot) -> Vec<Slot> {
        let mut sources = vec![slot];
        if !Mutation::IgnoreRepeatedSections.is_active() {
            sources.extend(self.id.iterate_repeating_slots(slot));
        }
        if self.has_repeats.load(Ordering::Relaxed) {
            let source_count = sources.len() as u64;
            sources.sort_by_key(|source| !(source.0 + 1).is_multiple_of(source_count));
        }
        sources
    }

    /// Reads an intact copy of the section of `slot`. Without one, the result is the error of an unreadable
    /// copy, or the damaged copy in the lowest slot, or else the result for the section's own slot.
    fn start_section_read(
        self: &Arc<Self>,
        slot: Slot,
        priority: Priority,
    ) -> SharedResult<Option<Arc<Section>>> {
        let stream = self.clone();
        self.share_read(|reads| &mut reads.sections, slot, async move {
            let (mut damaged_copies, mut own_result) = (BTreeMap::new(), Ok(None));
            let mut read_error = None;
            for source in stream.list_section_sources(slot) {
                match stream.start_segment_read(source, priority).await {
                    Ok(segment) => match segment.and_then(|segment| segment.find_section(slot)) {
                        Some(section) if section.is_intact() => return Ok(Some(section)),
                        Some(section) => drop(damaged_copies.insert(source, section)),
                        None => {}
                    },
                    Err(error @ LogError::Corruption { .. }) if source == slot => {
                        own_result = Err(error);
                    }
                    Err(LogError::Corruption { .. }) => {}
                    Err(error) if stream.store.is_unreadable(&stream.id.get_slot_key(source)) => {
                        read_error = Some(error);
                    }
                    Err(error) => return Err(error),
                }
            }
            read_error.map_or(Ok(()), Err)?;
            damaged_copies.into_values().next().map_or(own_result, |section| Ok(Some(section)))
        })
    }

    fn start_segment_read(
        self: &Arc<Self>,
        slot: Slot,
        priority: Priority,
    ) -> SharedResult<Option<Arc<Segment>>> {
        let stream = self.clone();
        self.share_read(|reads| &mut reads.segments, slot, async move {
            let read = stream.store.read_slot(stream.id, slot, priority);
            let object = match priority {
                Priority::Blob => stream.pace_payload_read(read).await,
                _ => read.await,
            };
            match object? {
                Some(SlotObject::Segment(segment)) => Ok(Some(Arc::new(segment))),
                Some(SlotObject::Seal) | None => Ok(None),
            }
        })
    }

    /// Awaits `read`, which no open has to wait for, within the limit on such reads.
    pub(crate) async fn pace_payload_read<T>(&self, read: impl Future<Output = T>) -> T {
        let _permit = self.payload_permits.acquire().await;
        let (start_time, result) = (self.runtime.now(), read.await);
        let latency = self.runtime.now().saturating_sub(start_time);
        let min_latency = &mut *self.min_payload_latency.lock();
        *min_latency = latency.min(*min_latency);
        if latency < 2 * *min_latency + MAX_PAYLOAD_QUEUEING_DELAY {
            self.payload_permits.add_permits(1);
        }
        result
    }

    /// Starts `download`, unless the map that `select_map` returns has a result for `key`.
    pub(crate) fn share_read<K, T>(
        self: &Arc<Self>,
        select_map: fn(&mut SharedReads) -> &mut BTreeMap<K, SharedResult<T>>,
        key: K,
        download: impl Future<Output = Result<T, LogError>> + Send + 'static,
    ) -> SharedResult<T>
    where
        K: Copy + Ord + Send + 'static,
        T: Clone + Send + 'static,
    {
        let mut reads = self.reads.lock();
        let reads = reads.get_or_insert_with(|| {
            self.runtime.spawn(self.clone().expire_reads());
            SharedReads::default()
        });
        if let Some(read) = select_map(reads).get(&key) {
            return read.clone();
        }
        reads.pending_count += 1;
        let stream = self.clone();
        let task = self.runtime.spawn(async move {
            let result = download.await;
            if let Some(reads) = &mut *stream.reads.lock() {
                reads.pending_count -= 1;
                if let Err(LogError::Bucket(_)) = result {
                    // A later recovery must not inherit the failure, even if nobody has seen it.
                    select_map(reads).remove(&key);
                }
            }
            result
        });
        select_map(reads).entry(key).or_insert(task.boxed().shared()).clone()
    }

    async fn expire_reads(self: Arc<Self>) {
        loop {
            sleep(READ_RETENTION).await;
            // On a slow link, forgetting queued reads would queue them again behind themselves.
            let expired = self.reads.lock().take_if(|reads| reads.pending_count == 0);
            if expired.is_some() {
                return;
            }
        }
    }
}

/// Yields the sections of a range of slots before the end of a stream, skipping trimmed ones.
pub(crate) struct TailReader<'a> {
    stream: &'a Arc<SealedStream>,
    slots: Range<Slot>,
    priority: Priority,
    /// How many slots directly before `slots` have lost their sections.
    missing_count: u64,
    /// Whether a section with an unreadable copy and no intact one is returned like a damaged one.
    passes_unreadable_sections: bool,
}

impl<'a> TailReader<'a> {
    pub(crate) fn new(
        stream: &'a Arc<SealedStream>,
        slots: Range<Slot>,
        priority: Priority,
    ) -> Self {
        Self { stream, slots, priority, missing_count: 0, passes_unreadable_sections: false }
    }

    /// Only for a caller that reports the error of a section unchanged, and deletes nothing because of it.
    pub(crate) fn pass_unreadable_sections(self) -> Self {
        Self { passes_unreadable_sections: true, ..self }
    }

    fn may_pass_section(&self, slot: Slot) -> bool {
        let SealedStream { store, id, .. } = &**self.stream;
        let mut sources = id.iterate_repeating_slots(slot).chain([slot]);
        self.passes_unreadable_sections
            && sources.any(|source| store.is_unreadable(&id.get_slot_key(source)))
    }

    /// Returns the next slot with its section, or with the corruption found there. Of a long
    /// run of missing sections, it returns only the first ones.
    pub(crate) async fn read_next(
        &mut self,
    ) -> Result<Option<(Slot, Result<Arc<Section>, LogError>)>, LogError> {
        if self.missing_count >= MAX_MISSING_READ_COUNT {
            let SealedStream { store, id, .. } = &**self.stream;
            let listing = StreamListing::list_objects(store, *id, self.slots.start, self.priority);
            self.slots.start = listing.await?.segments.first().map_or(self.slots.end, |listed| {
                Slot(listed.0.saturating_sub(id.get_max_repeat_count())).max(self.slots.start)
            });
            self.missing_count = 0;
        }
        let missing_count = std::mem::take(&mut self.missing_count);
        loop {
            let slot = self.slots.start.max(self.stream.get_known_trim());
            if slot >= self.slots.end {
                return Ok(None);
            }
            self.slots.start = slot + 1;
            // The read is missing at the end of the last prefetch, after a failure, or on expiry.
            let has_read = |reads: &SharedReads| reads.sections.contains_key(&slot);
            if !self.stream.reads.lock().as_ref().is_some_and(has_read) {
                self.stream.prefetch_sections(slot..self.slots.end, self.priority);
            }
            let corruption = match self.stream.start_section_read(slot, self.priority).await {
                Ok(Some(section)) => return Ok(Some((slot, Ok(section)))),
                Ok(None) => None,
                Err(error @ LogError::Corruption { .. }) => Some(error),
                Err(error @ LogError::Bucket(_)) if self.may_pass_section(slot) => Some(error),
                Err(error) => return Err(error),
            };
            // The trim is published before any deletion, so it explains every legitimate absence.
            if self.stream.get_known_trim() <= slot && self.stream.read_trim().await? <= slot {
                let corruption = corruption.unwrap_or_else(|| {
                    self.missing_count = missing_count + 1;
                    let reason = "the segment is missing, and no trim records its collection";
                    LogError::new_corruption(self.stream.id.get_slot_key(slot), reason)
                });
                return Ok(Some((slot, Err(corruption))));
            }
        }
    }
}
