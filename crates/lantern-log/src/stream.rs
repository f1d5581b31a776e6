//! The pipelined writer of one stream, for both layouts.

use std::{ops::Range, sync::Arc, time::Duration};

use lantern_runtime::{Pool, Timestamp};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    Log, LogError, Slot, StreamId, StreamTail, UnconfirmedRecord,
    barrier::ProofDemand,
    collect::SWEEP_DELAY,
    end_record::EndRecordVersion,
    mutation::Mutation,
    policy::FlushSchedule,
    queue::{QueueId, StreamQueue},
    store::{Backoff, TrimVersion},
    upload::UploadOutcome,
};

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
            is_renewing_lease: false,
            clock_check_time: log.0.runtime.read_timestamp(),
            allows_repeats: false,
            idle_trimmer: Some(Trimmer::default()),
            next_sweep_time: Duration::ZERO,
        };
        let writer = Arc::new(StreamWriter {
            id,
            log,
            state: Mutex::new(state),
            wakeup: Notify::new(),
            confirmation: Notify::new(),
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

    /// Returns the record that has waited longest for its confirmation.
    pub fn find_oldest_unconfirmed_record(&self) -> Option<UnconfirmedRecord> {
        self.get_writer().state.lock().queue.find_oldest_unconfirmed_record()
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
    pub(crate) is_upload_queued: bool,
    /// A task is reading the end record for the append lease.
    pub(crate) is_renewing_lease: bool,
    /// When the writer last checked that its monotonic clock has not stopped.
    pub(crate) clock_check_time: Timestamp,
    /// This writer has stored an end record that allows repeated sections.
    pub(crate) allows_repeats: bool,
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

    /// Records that the first PUT of the newest segment has been admitted.
    pub(crate) fn record_upload_start(&self) {
        self.state.lock().is_upload_queued = false;
        self.wakeup.notify_one();
    }

    /// Applies the outcome of the segment that contains the sections of `slots`.
    pub(crate) fn finish_upload(self: &Arc<Self>, slots: Range<Slot>, outcome: UploadOutcome) {
        match outcome {
            UploadOutcome::Stored => {
                let now = self.log.0.runtime.now();
                self.apply_confirmation(|state| state.queue.record_stored_sections(slots, now));
            }
            UploadOutcome::Repeated => {}
            UploadOutcome::Sealed => {
                tracing::info!(stream = %self.id, slot = slots.end.0 - 1, "found a seal; the writer stops");
                self.stop();
            }
            UploadOutcome::Damaged(error) => {
                tracing::error!(stream = %self.id, %error, "a slot is damaged; the writer stops");
                self.stop();
            }
        }
    }

    /// Runs `confirm`, which may extend the confirmed prefix, and wakes the tasks that wait for that.
    pub(crate) fn apply_confirmation(self: &Arc<Self>, confirm: impl FnOnce(&mut WriterState)) {
        let mut state = self.state.lock();
        state.revoke_leases_after_clock_stop(self.log.0.runtime.read_timestamp());
        confirm(&mut state);
        if state.queue.is_blocked_by_append_lease() {
            self.start_lease_renewal(&mut state);
        }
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
            let (min_end, deadline) = {
                let queue = &self.state.lock().queue;
                (queue.find_first_unstored_slot(), queue.get_end_record_deadline())
            };
            let routine_time = match min_end.0.saturating_sub(version.record.min_end.0) {
                0 => None,
                END_RECORD_SLOT_COUNT.. => Some(due_time),
                _ => Some(*lag_deadline.get_or_insert(runtime.now() + MAX_END_RECORD_LAG)),
            };
            let write_time = routine_time.into_iter().chain(deadline).min();
            let delay = write_time.map(|time| time.saturating_sub(runtime.now()));
            if delay != Some(Duration::ZERO) {
                tokio::select! {
                    biased;
                    () = confirmation => {}
                    () = sleep(delay.unwrap_or_default()), if delay.is_some() => {}
                }
                continue;
            }
            let mut backoff = Backoff::new(runtime);
            while let Err(error) =
                Box::pin(store.raise_end_record(self.id, &mut version, min_end, false)).await
            {
                tracing::warn!(stream = %self.id, %error, "raising the end record failed");
                backoff.wait_before_retry().await;
            }
            (due_time, lag_deadline) = (runtime.now() + END_RECORD_INTERVAL, None);
            self.apply_confirmation(|state| {
                state.allows_repeats |= (version.record.allows_repeats
                    && !version.record.is_sealed)
                    || Mutation::RepeatWithoutEndRecord.is_active();
                state.queue.set_first_unrecorded_slot(version.record.min_end);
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
            let mut record_version = EndRecordVersion::default();
            store.raise_end_record(self.id, &mut record_version, slots.end, false).await?;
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
