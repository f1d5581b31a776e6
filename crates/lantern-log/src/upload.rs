//! The upload of one segment: resends the same bytes until the slot's content is known, or a later
//! segment has stored the slot's section.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use lantern_bucket::{
    AttemptMonitor, BucketError, CreateOutcome, ErrorKind, Payload, Permit, Priority,
};
use tokio::time::sleep;

use crate::{
    LogError, Slot,
    format::{HEADER_BYTES, SlotHeader},
    policy::{UploadCost, UploadPlan},
    stream::StreamWriter,
};

/// What one S3 connection carries. That part of a PUT's latency is not the store's.
const UPLOAD_BYTES_PER_SECOND: f64 = 90e6;

/// While a resend waits for the link, the slot is probed this often: an earlier PUT may have landed.
const QUEUED_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// This many of the first unconfirmed slots are resent promptly if the store does not answer.
const PROMPT_RESEND_SLOT_COUNT: u64 = 8;

/// How often a slot that was refused such a resend asks again.
const PROMPT_RESEND_CHECK_INTERVAL: Duration = Duration::from_millis(100);

const MAX_IMMEDIATE_RETRY_COUNT: u32 = 4;

/// What a slot holds.
pub(crate) enum UploadOutcome {
    Stored,
    /// Unknown, and no longer needed: a later segment with the slot's section is stored.
    Repeated,
    Sealed,
    Damaged(LogError),
}

/// A segment to upload.
pub(crate) struct SegmentUpload {
    pub(crate) slot: Slot,
    pub(crate) first_section: Slot,
    pub(crate) payload: Payload,
    /// The permit of the first PUT, if the flush loop has acquired it.
    pub(crate) permit: Option<Permit>,
}

/// Numbers the PUTs of a segment from 0.
type PutIndex = usize;

enum Event {
    PutReturned {
        index: PutIndex,
        latency: Duration,
        result: Result<CreateOutcome, BucketError>,
    },
    /// `header` is `None` after a 404 or an error. `follows_rejection` if a 412 caused the probe.
    ProbeReturned {
        header: Option<Bytes>,
        follows_rejection: bool,
    },
    /// `replaces_failure` is false if the earlier PUTs are overdue instead.
    ResendAdmitted {
        permit: Permit,
        replaces_failure: bool,
    },
}

struct Upload<'a> {
    writer: &'a Arc<StreamWriter>,
    slot: Slot,
    key: &'a str,
    payload: Payload,
    transfer_time: Duration,
    plan: UploadPlan,
    events: FuturesUnordered<BoxFuture<'a, Event>>,
    put_count: usize,
    /// The PUTs that have not failed.
    monitors: BTreeMap<PutIndex, AttemptMonitor>,
    /// No prompt resend starts before this time.
    min_prompt_resend_time: Duration,
    /// The longest latency of a PUT that got a 409. The next one must be alone for as long.
    conflict_latency: Duration,
    /// Waits for a backoff and for a permit. There is at most one, so resends never multiply.
    pending_resend: Option<BoxFuture<'a, Event>>,
    failure_count: u32,
    /// The PUTs that are in flight, or ended without a response that rules out a late effect.
    unresolved_put_count: u32,
    /// Whether a PUT was in flight after a hedge or a later segment could confirm the slot.
    may_land_after_confirmation: bool,
    cost: UploadCost,
}

/// Uploads `segment` and reports the outcome to `writer`.
pub(crate) async fn upload_segment(
    writer: Arc<StreamWriter>,
    segment: SegmentUpload,
    plan: UploadPlan,
) {
    let (writer, SegmentUpload { slot, first_section, payload, permit }) = (&writer, segment);
    let mut upload = Upload {
        writer,
        slot,
        key: &writer.id.get_slot_key(slot),
        transfer_time: Duration::from_secs_f64(payload.get_size() as f64 / UPLOAD_BYTES_PER_SECOND),
        payload,
        plan,
        events: FuturesUnordered::new(),
        put_count: 0,
        monitors: BTreeMap::new(),
        min_prompt_resend_time: Duration::ZERO,
        conflict_latency: Duration::ZERO,
        pending_resend: None,
        failure_count: 0,
        unresolved_put_count: 0,
        may_land_after_confirmation: false,
        cost: UploadCost::default(),
    };
    let outcome = upload.find_outcome(permit).await;
    upload.pending_resend = None;
    upload.may_land_after_confirmation = upload.cost.hedge_count > 0 || upload.is_section_stored();
    writer.state.lock().schedule.record_cost(upload.cost);
    {
        let mut counters = writer.log.0.counters.lock();
        counters.hedge_count += upload.cost.hedge_count;
        counters.hedge_bytes += upload.cost.hedge_count * upload.payload.get_size();
        counters.retry_count += upload.cost.retry_count;
        counters.probe_count += upload.cost.probe_count;
    }
    writer.finish_upload(first_section..slot + 1, outcome);
    // Dropping a request would close its connection, and lose the slow latency samples.
    while let Some(event) = upload.events.next().await {
        upload.record_response(&event);
        // The segment may still be the first to store one of the sections that it repeats.
        if let Event::PutReturned { result: Ok(CreateOutcome::Created(_)), .. } = event {
            writer.finish_upload(first_section..slot + 1, UploadOutcome::Stored);
        }
    }
}

impl Drop for Upload<'_> {
    /// A copy that lands after its slot was collected creates the object again.
    fn drop(&mut self) {
        let is_collectable = self.slot < self.writer.state.lock().queue.first_needed_slot;
        if self.unresolved_put_count > 0 || (is_collectable && self.may_land_after_confirmation) {
            self.writer.schedule_sweep();
        }
    }
}

impl Upload<'_> {
    fn is_section_stored(&self) -> bool {
        self.writer.state.lock().queue.is_section_stored(self.slot)
    }

    async fn find_outcome(&mut self, permit: Option<Permit>) -> UploadOutcome {
        let (bucket, runtime) = (&self.writer.log.0.store.bucket, &self.writer.log.0.runtime);
        self.send_put(match permit {
            Some(permit) => permit,
            None => bucket.acquire_upload_permit(self.payload.get_size(), Priority::Segment).await,
        });
        self.writer.record_upload_start();
        let first_put = self.monitors[&0].clone();
        let mut hedge_delays = std::mem::take(&mut self.plan.hedge_delays).into_iter().peekable();
        let get_hedge_delay = |delay: &Duration| first_put.get_time_until_idle_for(*delay);
        let mut probe_time = runtime.now() + QUEUED_PROBE_INTERVAL;
        loop {
            let delay = (hedge_delays.peek().map_or(Duration::MAX, get_hedge_delay))
                .min(self.get_next_check_delay(probe_time))
                .min(self.get_prompt_resend_delay());
            let event = tokio::select! {
                biased;
                Some(event) = self.events.next() => Some(event),
                Some(event) = OptionFuture::from(self.pending_resend.as_mut()) => Some(event),
                () = sleep(delay) => None,
            };
            if self.is_section_stored() {
                event.iter().for_each(|event| self.record_response(event));
                return match event {
                    Some(Event::PutReturned { result: Ok(CreateOutcome::Created(_)), .. }) => {
                        UploadOutcome::Stored
                    }
                    _ => UploadOutcome::Repeated,
                };
            } else if let Some(event) = event {
                if let Some(outcome) = self.handle_event(event) {
                    return outcome;
                }
            } else if hedge_delays.next_if(|delay| get_hedge_delay(delay).is_zero()).is_some() {
                self.try_send_hedge();
            } else if self.get_prompt_resend_delay().is_zero() {
                self.try_resend_promptly();
            } else if self.get_next_check_delay(probe_time).is_zero() {
                // If only the responses were lost, the probe saves the resend.
                self.send_probe(false);
                probe_time = runtime.now() + QUEUED_PROBE_INTERVAL;
                if self.pending_resend.is_none() {
                    self.schedule_resend(None, false);
                }
            }
        }
    }

    /// Returns zero if all PUTs are overdue, or if a resend waits and `probe_time` has come.
    fn get_next_check_delay(&self, probe_time: Duration) -> Duration {
        match self.pending_resend {
            Some(_) => probe_time.saturating_sub(self.writer.log.0.runtime.now()),
            None => (self.monitors.values().map(AttemptMonitor::get_next_check_delay))
                .max()
                .unwrap_or_default(),
        }
    }

    /// Returns the time until the newest PUT has been idle for its resend interval.
    fn get_prompt_resend_delay(&self) -> Duration {
        let Some(newest_put) = self.monitors.get(&(self.put_count - 1)) else {
            return Duration::MAX;
        };
        let interval = newest_put.get_resend_interval().max(2 * self.conflict_latency);
        let min_delay = self.min_prompt_resend_time.saturating_sub(self.writer.log.0.runtime.now());
        newest_put.get_time_until_idle_for(interval).max(min_delay)
    }

    /// Sends another PUT if the slot is among the oldest, and the budget of prompt resends allows it.
    fn try_resend_promptly(&mut self) {
        let runtime = &self.writer.log.0.runtime;
        let first_slot = self.writer.state.lock().queue.first_unconfirmed_slot;
        self.min_prompt_resend_time = runtime.now() + PROMPT_RESEND_CHECK_INTERVAL;
        if self.slot < first_slot + PROMPT_RESEND_SLOT_COUNT
            && let Some((_, newest_put)) = self.monitors.last_key_value()
            && let Some(permit) = newest_put.try_acquire_resend_permit(self.slot <= first_slot)
        {
            self.pending_resend = None;
            self.cost.hedge_count += 1;
            // If only the responses are lost, no PUT can confirm the slot.
            self.send_probe(false);
            self.send_put(permit);
        }
    }

    fn record_response(&mut self, event: &Event) {
        let &Event::PutReturned { latency, ref result, .. } = event else { return };
        let error = result.as_ref().err().map(BucketError::get_kind);
        let is_ambiguous = matches!(error, Some(ErrorKind::Timeout | ErrorKind::Unavailable));
        self.unresolved_put_count -= u32::from(!is_ambiguous);
        if matches!(error, None | Some(ErrorKind::Conflict)) {
            let schedule = &mut self.writer.state.lock().schedule;
            schedule.record_latency(latency.saturating_sub(self.transfer_time));
        }
    }

    fn handle_event(&mut self, event: Event) -> Option<UploadOutcome> {
        self.record_response(&event);
        match event {
            Event::PutReturned { result: Ok(CreateOutcome::Created(_)), .. } => {
                return Some(UploadOutcome::Stored);
            }
            // The object may be a seal or our own other attempt. The PUT's monitor stays, and
            // becomes overdue if the probe hangs.
            Event::PutReturned { result: Ok(CreateOutcome::Exists), .. } => self.send_probe(true),
            Event::PutReturned { index, latency, result: Err(error) } => {
                tracing::debug!(%error, "a segment PUT failed");
                self.monitors.remove(&index);
                if error.get_kind() == ErrorKind::Conflict {
                    self.conflict_latency = self.conflict_latency.max(latency);
                }
                self.handle_failure(index, error.get_kind());
            }
            Event::ProbeReturned { header: Some(header), .. } => {
                return Some(self.classify_header(&header));
            }
            Event::ProbeReturned { follows_rejection: true, .. } => self.schedule_retry(),
            Event::ProbeReturned { .. } => {}
            // The bytes of a PUT have moved again while the resend waited.
            Event::ResendAdmitted { replaces_failure: false, .. }
                if !self.monitors.values().all(AttemptMonitor::is_overdue) =>
            {
                self.pending_resend = None;
            }
            Event::ResendAdmitted { permit, replaces_failure } => {
                self.pending_resend = None;
                self.cost.retry_count += u64::from(replaces_failure);
                self.cost.hedge_count += u64::from(!replaces_failure);
                self.send_put(permit);
            }
        }
        None
    }

    /// Replaces a failed PUT, unless a later hedge can still succeed in time. A store may reject all
    /// of the PUTs that overlap. Only the newest is replaced, so that one is alone in the end.
    fn handle_failure(&mut self, index: PutIndex, error: ErrorKind) {
        if error == ErrorKind::Conflict {
            // A race with our own other attempt is no sign of overload.
            self.failure_count = self.failure_count.min(MAX_IMMEDIATE_RETRY_COUNT);
        }
        if self.monitors.range(index..).all(|(_, monitor)| monitor.is_overdue()) {
            self.schedule_retry();
        }
    }

    /// The header names the stream and the slot and has a checksum over all batches, so it is
    /// the segment's unique identifier.
    fn classify_header(&self, header: &[u8]) -> UploadOutcome {
        if self.payload.get_chunks()[0][..HEADER_BYTES] == *header {
            return UploadOutcome::Stored;
        }
        match SlotHeader::decode(self.writer.id, self.slot, header) {
            Ok(SlotHeader::Seal { .. }) => UploadOutcome::Sealed,
            _ => {
                let reason = "it is neither this writer's segment nor a seal";
                UploadOutcome::Damaged(LogError::new_corruption(self.key, reason))
            }
        }
    }

    fn schedule_retry(&mut self) {
        if self.pending_resend.is_none() {
            let backoff_count = match self.plan.retries_immediately {
                true => self.failure_count.checked_sub(MAX_IMMEDIATE_RETRY_COUNT),
                false => Some(self.failure_count + 2),
            };
            self.failure_count += 1;
            self.schedule_resend(backoff_count, true);
        }
    }

    fn schedule_resend(&mut self, backoff_count: Option<u32>, replaces_failure: bool) {
        let (bucket, size) = (&self.writer.log.0.store.bucket, self.payload.get_size());
        let resend = async move {
            if let Some(backoff_count) = backoff_count {
                bucket.back_off(Priority::Segment, backoff_count).await;
            }
            let permit = bucket.acquire_upload_permit(size, Priority::Segment).await;
            Event::ResendAdmitted { permit, replaces_failure }
        };
        self.pending_resend = Some(resend.boxed());
    }

    /// Sends another PUT if the link has capacity to spare.
    fn try_send_hedge(&mut self) {
        let (bucket, size) = (&self.writer.log.0.store.bucket, self.payload.get_size());
        if let Some(permit) = bucket.try_acquire_spare_upload_permit(size, Priority::Segment) {
            self.cost.hedge_count += 1;
            self.send_put(permit);
        }
    }

    fn send_put(&mut self, mut permit: Permit) {
        let (runtime, key, payload) = (&self.writer.log.0.runtime, self.key, self.payload.clone());
        let (index, start_time) = (self.put_count, runtime.now());
        self.put_count += 1;
        self.unresolved_put_count += 1;
        permit.set_repetition_count(index as u32);
        self.monitors.insert(index, permit.get_monitor());
        let put = async move {
            let result = permit.try_create(key, payload).await;
            Event::PutReturned { index, latency: runtime.now().saturating_sub(start_time), result }
        };
        self.events.push(put.boxed());
    }

    fn send_probe(&mut self, follows_rejection: bool) {
        let (bucket, key) = (&self.writer.log.0.store.bucket, self.key);
        self.cost.probe_count += 1;
        let probe = async move {
            let range = 0..HEADER_BYTES as u64;
            // After a 412, another PUT would only be rejected too.
            let result = match follows_rejection {
                true => Box::pin(bucket.get_range(key, range, Priority::Log)).await,
                false => bucket.try_get_range(key, range, Priority::Log).await,
            };
            let header = result.ok().flatten().map(|object| object.bytes);
            Event::ProbeReturned { header, follows_rejection }
        };
        self.events.push(probe.boxed());
    }
}
