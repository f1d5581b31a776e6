//! The pipelined writer of one stream, for both layouts.

use std::{ops::Range, sync::Arc, time::Duration};

use lantern_runtime::Pool;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    Log, LogError, Slot, StreamId, StreamTail,
    append_lease::{AppendLease, LastEndRecordRead},
    barrier::ProofDemand,
    collect::SWEEP_DELAY,
    end_record::{EndRecord, EndRecordVersion},
    format::encode_segment,
    mutation::Mutation,
    policy::FlushSchedule,
    queue::{QueueId, StreamQueue},
    store::{Backoff, TrimVersion},
    upload::{UploadOutcome, upload_segment},
};

/// How long a writer is idle before it stores its confirmations in an empty segment. Under load the
/// next segment comes sooner, and stores them at no cost.
const IDLE_SEGMENT_DELAY: Duration = Duration::from_millis(500);

/// The end record is raised once it lags by this many slots, and its last write is this old.
const END_RECORD_SLOT_COUNT: u64 = 16;
const END_RECORD_INTERVAL: Duration = Duration::from_secs(2);

/// The end record is also raised once it has lagged by any number of slots for this long.
const MAX_END_RECORD_LAG: Duration = Duration::from_secs(10);

/// A handle to a stream that this process writes. The writer stops when it finds a seal, or when
/// the last handle, including those inside [`crate::TenantLog`], is dropped.
#[derive(Clone)]
pub struct Stream(Arc<StreamHandle>);

struct StreamHandle(Arc<StreamWriter>);

impl Drop for StreamHandle {
    fn drop(&mut self) {
        self.0.stop();
    }
}

impl Stream {
    pub(crate) fn start(log: Log, id: StreamId) -> Self {
        let options = &log.0.options;
        let policy =
            if id.is_dedicated() { &options.dedicated_policy } else { &options.shared_policy };
        let state = WriterState {
            queue: StreamQueue::default(),
            schedule: FlushSchedule::new(policy.clone()),
            demand: ProofDemand::default(),
            is_upload_queued: false,
            idle_segment_time: None,
            last_issue_time: None,
            idle_trimmer: Some(Trimmer::default()),
            next_sweep_time: Duration::ZERO,
        };
        let writer = Arc::new(StreamWriter {
            id,
            log,
            state: Mutex::new(state),
            wakeup: Notify::new(),
            confirmation: Notify::new(),
            last_end_record_read: LastEndRecordRead::default(),
            stopped: CancellationToken::new(),
        });
        writer.spawn_until_stopped(writer.clone().run_flush_loop());
        writer.spawn_until_stopped(writer.clone().run_end_record_loop());
        Self(Arc::new(StreamHandle(writer)))
    }

    pub(crate) fn get_writer(&self) -> &Arc<StreamWriter> {
        &self.0.0
    }

    /// Returns the identifier under which the stream's objects are stored.
    pub fn get_id(&self) -> StreamId {
        self.get_writer().id
    }

    /// Returns what a successor would have to read, and which tenants pin it.
    pub fn get_tail(&self) -> StreamTail {
        let writer = self.get_writer();
        writer.state.lock().queue.get_tail(writer.log.0.runtime.now())
    }

    /// Returns whether the writer has found a seal or was abandoned.
    pub fn is_stopped(&self) -> bool {
        self.get_writer().stopped.is_cancelled()
    }

    /// Completes when [`Self::is_stopped`] becomes true.
    pub async fn wait_stopped(&self) {
        self.get_writer().stopped.cancelled().await;
    }

    /// Stops the writer and deposes all its tenants, without a request.
    pub fn abandon(&self) {
        self.get_writer().stop();
    }
}

pub(crate) struct WriterState {
    pub(crate) queue: StreamQueue,
    pub(crate) schedule: FlushSchedule,
    pub(crate) demand: ProofDemand,
    /// The newest segment waits for the bucket scheduler, so later records stay in `queue`.
    is_upload_queued: bool,
    /// When an empty segment is due, if the newest header counts an earlier slot as unconfirmed.
    /// Until a later header exists, the loss of that slot would look like the end of the stream.
    idle_segment_time: Option<Duration>,
    /// When the newest segment was started.
    last_issue_time: Option<Duration>,
    /// `None` while a task is trimming.
    idle_trimmer: Option<Trimmer>,
    next_sweep_time: Duration,
}

/// The progress of collecting the writer's own stream.
#[derive(Default)]
struct Trimmer {
    version: TrimVersion,
    first_undeleted_slot: Slot,
}

pub(crate) struct StreamWriter {
    pub(crate) id: StreamId,
    pub(crate) log: Log,
    pub(crate) state: Mutex<WriterState>,
    /// Tells the flush loop that its decision may have changed.
    pub(crate) wakeup: Notify,
    /// Tells the tasks that store packs and the end record that a slot has been stored or confirmed.
    pub(crate) confirmation: Notify,
    pub(crate) last_end_record_read: LastEndRecordRead,
    pub(crate) stopped: CancellationToken,
}

impl StreamWriter {
    pub(crate) fn spawn_until_stopped(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.log
            .0
            .runtime
            .spawn_critical(Pool::Io, self.stopped.clone().run_until_cancelled_owned(future));
    }

    pub(crate) fn stop(&self) {
        let mut state = self.state.lock();
        // Each abandoned tenant calls this. One that is added later is deposed on arrival.
        if !self.stopped.is_cancelled() {
            self.stopped.cancel();
            state.queue.depose_all();
            // The writer trims only confirmed slots, and no member list names a dedicated stream.
            let has_unconfirmed_slots =
                state.queue.first_unconfirmed_slot < state.queue.get_next_slot();
            drop(state);
            if has_unconfirmed_slots && self.id.is_dedicated() {
                self.schedule_sweep();
            }
        }
    }

    pub(crate) fn depose_tenant(&self, id: QueueId) {
        self.state.lock().queue.depose_tenant(id);
        if self.id.is_dedicated() {
            self.stop();
        }
    }

    async fn run_flush_loop(self: Arc<Self>) {
        loop {
            match self.flush_if_due() {
                Some(Duration::ZERO) => {}
                Some(delay) => tokio::select! {
                    biased;
                    () = self.wakeup.notified() => {}
                    () = sleep(delay) => {}
                },
                None => self.wakeup.notified().await,
            }
        }
    }

    /// Starts a segment if one is due. Returns when to check again, or `None` to await a wakeup.
    fn flush_if_due(self: &Arc<Self>) -> Option<Duration> {
        let mut state = self.state.lock();
        let WriterState { queue, schedule, demand, is_upload_queued, idle_segment_time, .. } =
            &mut *state;
        let (slot, first_unconfirmed_slot) = (queue.get_next_slot(), queue.first_unconfirmed_slot);
        schedule.observe_bucket(&self.log.0.store.bucket);
        schedule.max_request_rate = *self.log.0.max_request_rate.lock();
        let max_bytes = schedule.get_max_segment_bytes();
        let has_work = queue.ready_bytes > 0 || demand.needs_segment;
        let now = self.log.0.runtime.now();
        if !has_work {
            let has_confirmed_tail =
                slot == first_unconfirmed_slot && queue.first_needed_slot < slot;
            let due_time = idle_segment_time.filter(|_| has_confirmed_tail)?;
            if now < due_time {
                return Some(due_time - now);
            }
        }
        if *is_upload_queued || slot >= first_unconfirmed_slot + schedule.get_max_pipeline_depth() {
            return None;
        }
        let delay = schedule.get_next_flush_time().saturating_sub(now);
        if !delay.is_zero() && queue.ready_bytes < max_bytes {
            return Some(delay);
        }
        *is_upload_queued = true;
        *idle_segment_time = (first_unconfirmed_slot < slot).then_some(now + IDLE_SEGMENT_DELAY);
        let batches = queue.start_segment(now, max_bytes);
        let record_count = batches.iter().map(|batch| batch.records.len() as u64).sum();
        demand.record_segment(now, record_count);
        let plan = schedule.start_segment(now, record_count);
        let previous_issue_time = state.last_issue_time.replace(now);
        drop(state);

        let writer = self.clone();
        self.spawn_until_stopped(async move {
            let lease = AppendLease::start(writer.clone(), slot, previous_issue_time);
            let body = encode_segment(writer.id, slot, first_unconfirmed_slot, batches);
            {
                let mut counters = writer.log.0.counters.lock();
                counters.segment_count += 1;
                counters.segment_bytes += (body[0].len() + body[1].len()) as u64;
                counters.record_count += record_count;
            }
            upload_segment(&writer, slot, body, plan, lease).await;
        });
        Some(Duration::ZERO)
    }

    /// Records that the first PUT of the newest segment has been admitted.
    pub(crate) fn record_upload_start(&self) {
        self.state.lock().is_upload_queued = false;
        self.wakeup.notify_one();
    }

    pub(crate) fn finish_upload(self: &Arc<Self>, slot: Slot, outcome: UploadOutcome) {
        match outcome {
            UploadOutcome::Stored => {
                self.apply_confirmation(|queue| queue.confirm_slot(slot, self.log.0.runtime.now()));
            }
            UploadOutcome::Sealed => {
                tracing::info!(stream = %self.id, %slot, "found a seal; the writer stops");
                self.stop();
            }
            UploadOutcome::Damaged(error) => {
                tracing::error!(stream = %self.id, %error, "a slot is damaged; the writer stops");
                self.stop();
            }
        }
    }

    /// Runs `confirm`, which may extend the confirmed prefix, and wakes the tasks that wait for that.
    fn apply_confirmation(self: &Arc<Self>, confirm: impl FnOnce(&mut StreamQueue)) {
        let mut state = self.state.lock();
        confirm(&mut state.queue);
        self.start_trimming(&mut state);
        drop(state);
        self.wakeup.notify_one();
        self.confirmation.notify_waiters();
    }

    /// Keeps the end record near the first unstored slot, and stops the writer if it is sealed.
    async fn run_end_record_loop(self: Arc<Self>) {
        let (store, runtime) = (&self.log.0.store, &self.log.0.runtime);
        let (mut version, mut due_time) = (EndRecordVersion::default(), Duration::ZERO);
        let mut lag_deadline = None;
        while !version.record.is_sealed {
            let confirmation = self.confirmation.notified();
            let (min_end, is_urgent) = {
                let queue = &self.state.lock().queue;
                (queue.find_first_unstored_slot(), queue.is_blocked_by_end_record())
            };
            let write_time = match min_end.0.saturating_sub(version.record.min_end.0) {
                0 => None,
                END_RECORD_SLOT_COUNT.. => Some(due_time),
                _ => Some(*lag_deadline.get_or_insert(runtime.now() + MAX_END_RECORD_LAG)),
            };
            let is_lagging = write_time.is_some();
            let delay = write_time.unwrap_or_default().saturating_sub(runtime.now());
            if !(is_urgent || (is_lagging && delay.is_zero())) {
                tokio::select! {
                    biased;
                    () = confirmation => {}
                    () = sleep(delay), if is_lagging => {}
                }
                continue;
            }
            let (record, mut backoff) =
                (EndRecord { min_end, is_sealed: false }, Backoff::new(runtime));
            while let Err(error) =
                Box::pin(store.raise_end_record(self.id, &mut version, record)).await
            {
                tracing::warn!(stream = %self.id, %error, "raising the end record failed");
                backoff.wait_before_retry().await;
            }
            (due_time, lag_deadline) = (runtime.now() + END_RECORD_INTERVAL, None);
            self.apply_confirmation(|queue| {
                queue.set_first_unrecorded_slot(version.record.min_end)
            });
        }
        tracing::info!(stream = %self.id, "found a sealed end record; the writer stops");
        self.stop();
    }

    /// Starts a task that collects the slots below the first needed one, unless one is running.
    pub(crate) fn start_trimming(self: &Arc<Self>, state: &mut WriterState) {
        let target = state.queue.first_needed_slot;
        if let Some(trimmer) = state.idle_trimmer.take_if(|idle| idle.first_undeleted_slot < target)
        {
            self.log.0.runtime.spawn_critical(Pool::Io, self.clone().run_trimmer(trimmer));
        }
    }

    /// Makes sure that a sweep of the collected slots starts at least [`SWEEP_DELAY`] from now.
    pub(crate) fn schedule_sweep(&self) {
        let now = self.log.0.runtime.now();
        let mut state = self.state.lock();
        if state.next_sweep_time < now + SWEEP_DELAY {
            state.next_sweep_time = now + 2 * SWEEP_DELAY;
            drop(state);
            self.log.schedule_writer_sweep(self.id, self.stopped.clone());
        }
    }

    /// Overwrites a damaged trim with the end of `slots`, and deletes them. Other nodes raise the
    /// trim only after the stream has ended, so a proof that follows the read of the damaged
    /// version shows that this write lowers no trim.
    async fn replace_damaged_trim(
        &self,
        version: &mut TrimVersion,
        slots: Range<Slot>,
    ) -> Result<(), LogError> {
        let store = &self.log.0.store;
        let damaged_version = store.read_trim_despite_damage(self.id).await?;
        if !Mutation::ReplaceTrimWithoutProof.is_active() {
            self.wait_for_proof().await?;
        }
        tracing::warn!(stream = %self.id, "replacing a damaged trim");
        *version = damaged_version;
        store.trim_stream(self.id, version, slots).await
    }

    async fn trim_slots(
        &self,
        version: &mut TrimVersion,
        slots: Range<Slot>,
    ) -> Result<(), LogError> {
        let store = &self.log.0.store;
        // Without an end record, a stream that loses its trim and has no segment would look unused.
        if version.slot == Slot(0) && self.state.lock().queue.first_unrecorded_slot == Slot(0) {
            let record = EndRecord { min_end: slots.end, is_sealed: false };
            store.raise_end_record(self.id, &mut EndRecordVersion::default(), record).await?;
        }
        match store.trim_stream(self.id, version, slots.clone()).await {
            Err(LogError::Corruption { .. }) => self.replace_damaged_trim(version, slots).await,
            result => result,
        }
    }

    async fn run_trimmer(self: Arc<Self>, mut trimmer: Trimmer) {
        let mut backoff = Backoff::new(&self.log.0.runtime);
        loop {
            let target = {
                let mut state = self.state.lock();
                if trimmer.first_undeleted_slot >= state.queue.first_needed_slot {
                    state.idle_trimmer = Some(trimmer);
                    return;
                }
                state.queue.first_needed_slot
            };
            match self.trim_slots(&mut trimmer.version, trimmer.first_undeleted_slot..target).await
            {
                Ok(()) => trimmer.first_undeleted_slot = target,
                Err(LogError::StreamStopped { .. }) => {
                    return self.log.schedule_collection(self.id);
                }
                Err(error) => {
                    tracing::warn!(stream = %self.id, %error, "trimming failed");
                    if self.stopped.is_cancelled() && !self.id.is_dedicated() {
                        return;
                    }
                    backoff.wait_before_retry().await;
                }
            }
            sleep(self.log.0.options.trim_interval).await;
        }
    }
}
