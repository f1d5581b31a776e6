//! The upload of one segment: resends the same bytes until the slot's content is known.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lantern_bucket::{BucketError, CreateOutcome, ErrorKind, Payload, Priority};
use tokio::time::sleep;

use crate::{
    LogError, Slot,
    format::{HEADER_BYTES, SlotHeader},
    policy::{UploadCost, UploadPlan},
    stream::StreamWriter,
};

/// What one S3 connection carries. No probe or hedge is useful before the body has been sent.
const UPLOAD_BYTES_PER_SECOND: f64 = 90e6;

/// Bounds how long a segment stays stuck after the bucket becomes reachable again.
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(2);

const MAX_IMMEDIATE_RETRY_COUNT: u32 = 4;

/// What a slot holds.
pub(crate) enum UploadOutcome {
    Stored,
    Sealed,
    Damaged(LogError),
}

/// Numbers the first PUT and each hedge. A retry belongs to the copy whose attempt it replaces.
type CopyIndex = u64;

enum Event {
    PutReturned(CopyIndex, Result<CreateOutcome, BucketError>),
    /// `Ok(None)` is a 404. The index is present if a 412 for that copy caused the probe.
    ProbeReturned(Option<CopyIndex>, Result<Option<Bytes>, BucketError>),
    RetryDue(CopyIndex),
}

struct Upload<'a> {
    writer: &'a Arc<StreamWriter>,
    slot: Slot,
    key: &'a str,
    payload: Payload,
    transfer_time: Duration,
    plan: UploadPlan,
    events: FuturesUnordered<BoxFuture<'a, Event>>,
    failure_count: u32,
    /// The PUTs that are in flight, or ended without a response that rules out a late effect.
    unresolved_put_count: u32,
    cost: UploadCost,
}

/// Uploads `body` to `slot` and reports the outcome to `writer`.
pub(crate) async fn upload_segment(
    writer: &Arc<StreamWriter>,
    slot: Slot,
    body: [Bytes; 2],
    plan: UploadPlan,
) {
    let payload = Payload::from(body.to_vec());
    let mut upload = Upload {
        writer,
        slot,
        key: &writer.id.get_slot_key(slot),
        transfer_time: Duration::from_secs_f64(payload.get_size() as f64 / UPLOAD_BYTES_PER_SECOND),
        payload,
        plan,
        events: FuturesUnordered::new(),
        failure_count: 0,
        unresolved_put_count: 0,
        cost: UploadCost::default(),
    };
    let outcome = upload.find_outcome().await;
    writer.finish_upload(slot, outcome);
    writer.state.lock().pacer.record_cost(upload.cost);
    {
        let mut counters = writer.log.0.counters.lock();
        counters.hedge_count += upload.cost.hedge_count;
        counters.hedge_bytes += upload.cost.hedge_count * upload.payload.get_size();
        counters.retry_count += upload.cost.retry_count;
        counters.probe_count += upload.cost.probe_count;
    }
    // Dropping a request would close its connection, and lose the slow latency samples.
    while let Some(event) = upload.events.next().await {
        upload.record_resolution(&event);
    }
}

impl Drop for Upload<'_> {
    /// A copy that lands after its slot was collected creates the object again.
    fn drop(&mut self) {
        let is_collectable = self.slot < self.writer.state.lock().queue.first_needed_slot;
        if self.unresolved_put_count > 0 || (is_collectable && self.cost.hedge_count > 0) {
            self.writer.schedule_sweep();
        }
    }
}

impl Upload<'_> {
    async fn find_outcome(&mut self) -> UploadOutcome {
        let runtime = &self.writer.log.0.runtime;
        let sent_time = runtime.now() + self.transfer_time;
        let mut hedge_delays = std::mem::take(&mut self.plan.hedge_delays).into_iter();
        let mut probe_delays = std::mem::take(&mut self.plan.probe_delays).into_iter();
        let mut resend_interval = self.plan.resend_interval;
        let mut hedge_time = sent_time + hedge_delays.next().unwrap_or(resend_interval);
        let mut probe_time = probe_delays.next().map(|delay| sent_time + delay);
        self.send_put(0);
        loop {
            let due_time = probe_time.map_or(hedge_time, |probe_time| probe_time.min(hedge_time));
            let delay = due_time.saturating_sub(runtime.now());
            let event = tokio::select! {
                biased;
                Some(event) = self.events.next() => Some(event),
                () = sleep(delay) => None,
            };
            if let Some(event) = event {
                if let Some(outcome) = self.handle_event(event) {
                    return outcome;
                }
            } else if due_time < hedge_time {
                self.send_probe(None);
                probe_time = probe_delays.next().map(|delay| sent_time + delay);
            } else {
                self.cost.hedge_count += 1;
                self.send_put(self.cost.hedge_count);
                let planned_time = hedge_delays.next().map(|delay| sent_time + delay);
                hedge_time = planned_time.unwrap_or_else(|| {
                    let interval = resend_interval;
                    resend_interval = (interval * 2).min(MAX_RESEND_INTERVAL).max(interval);
                    runtime.now() + self.transfer_time + interval
                });
            }
        }
    }

    fn record_resolution(&mut self, event: &Event) {
        if let Event::PutReturned(_, result) = event {
            let kind = result.as_ref().err().map(BucketError::get_kind);
            let is_ambiguous = matches!(kind, Some(ErrorKind::Timeout | ErrorKind::Unavailable));
            self.unresolved_put_count -= u32::from(!is_ambiguous);
        }
    }

    fn handle_event(&mut self, event: Event) -> Option<UploadOutcome> {
        self.record_resolution(&event);
        match event {
            Event::PutReturned(_, Ok(CreateOutcome::Created(_))) => {
                return Some(UploadOutcome::Stored);
            }
            // The object may be a seal or our own other attempt.
            Event::PutReturned(copy, Ok(CreateOutcome::Exists)) => self.send_probe(Some(copy)),
            Event::PutReturned(copy, Err(error)) => {
                tracing::debug!(%error, "a segment PUT failed");
                if error.get_kind() == ErrorKind::Conflict {
                    // A race with our own other attempt is no sign of overload.
                    self.failure_count = self.failure_count.min(MAX_IMMEDIATE_RETRY_COUNT);
                }
                self.schedule_retry(copy);
            }
            Event::ProbeReturned(_, Ok(Some(header))) => {
                return Some(self.classify_header(&header));
            }
            Event::ProbeReturned(Some(copy), _) => self.schedule_retry(copy),
            Event::ProbeReturned(None, _) => {}
            Event::RetryDue(copy) => {
                self.cost.retry_count += 1;
                self.send_put(copy);
            }
        }
        None
    }

    /// The header names the stream and the slot and has a checksum over all batches, so it is
    /// the segment's unique identifier.
    fn classify_header(&self, header: &[u8]) -> UploadOutcome {
        if self.payload.get_chunks()[0][..HEADER_BYTES] == *header {
            return UploadOutcome::Stored;
        }
        match SlotHeader::decode(self.writer.id, self.slot, header) {
            Ok(SlotHeader::Seal) => UploadOutcome::Sealed,
            _ => {
                let reason = "it is neither this writer's segment nor a seal";
                UploadOutcome::Damaged(LogError::new_corruption(self.key, reason))
            }
        }
    }

    /// Replaces a failed attempt of one of the two newest copies, so that retries never multiply.
    fn schedule_retry(&mut self, copy: CopyIndex) {
        if copy + 2 <= self.cost.hedge_count {
            return;
        }
        let (bucket, failure_count) = (&self.writer.log.0.store.bucket, self.failure_count);
        let backoff_count = match self.plan.retries_immediately {
            true => failure_count.checked_sub(MAX_IMMEDIATE_RETRY_COUNT),
            false => Some(failure_count + 2),
        };
        self.failure_count += 1;
        let retry = async move {
            if let Some(backoff_count) = backoff_count {
                bucket.back_off(Priority::Log, backoff_count).await;
            }
            Event::RetryDue(copy)
        };
        self.events.push(retry.boxed());
    }

    fn send_put(&mut self, copy: CopyIndex) {
        let (writer, key, payload) = (self.writer, self.key, self.payload.clone());
        let transfer_time = self.transfer_time;
        self.unresolved_put_count += 1;
        let put = async move {
            let (bucket, runtime) = (&writer.log.0.store.bucket, &writer.log.0.runtime);
            let sent_time = runtime.now() + transfer_time;
            let result = bucket.try_create(key, payload, Priority::Log).await;
            if result.is_ok() {
                writer.state.lock().pacer.record_latency(runtime.now().saturating_sub(sent_time));
            }
            Event::PutReturned(copy, result)
        };
        self.events.push(put.boxed());
    }

    fn send_probe(&mut self, rejected_copy: Option<CopyIndex>) {
        let (bucket, key) = (&self.writer.log.0.store.bucket, self.key);
        self.cost.probe_count += 1;
        let probe = async move {
            let result = bucket.try_get_range(key, 0..HEADER_BYTES as u64, Priority::Log).await;
            let header = result.map(|object| object.map(|object| object.bytes));
            Event::ProbeReturned(rejected_copy, header)
        };
        self.events.push(probe.boxed());
    }
}
