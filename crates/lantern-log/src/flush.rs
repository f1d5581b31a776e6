//! The loop that starts the segments of a stream.
//!
//! A commit waits for the next segment, and then for the slowest PUT up to its own. Each segment
//! therefore also repeats the sections of the last two slots that are not known to be stored:
//!
//! ```text
//! slot 7   │ 5 6 7 │ ··········································▶ 200
//! slot 8        │ 6 7 8 │ ·················▶ 200, which confirms 6, 7 and 8
//! slot 9             │ 7 8 9 │ ·····················▶ 200, which confirms 9
//! ```
//!
//! So every PUT is both a flush and a hedge, and the whole request budget shortens the wait for the
//! next segment. If no further record arrives in time, a segment with an empty section is the hedge.
//! Repeats need spare capacity on the link, and an [end record](crate::end_record) that allows them.
//! `journal/repeated-sections.md` compares this design with concurrent copies of each segment.

use std::{sync::Arc, time::Duration};

use lantern_bucket::Priority;
use tokio::time::sleep;

use crate::{
    Slot,
    append_lease::MIN_REMAINING_LEASE,
    format::{EncodedSection, MAX_REPEAT_COUNT, encode_section, encode_segment},
    mutation::Mutation,
    stream::{StreamWriter, WriterState},
    upload::{SegmentUpload, upload_segment},
};

/// How long a writer is idle before it stores its confirmations in an empty segment. Under load the
/// next segment comes sooner, and stores them at no cost.
const IDLE_SEGMENT_DELAY: Duration = Duration::from_millis(500);

/// The state that only the flush loop uses.
#[derive(Default)]
struct FlushState {
    /// The sections of the slots directly before the next one, which its segment may repeat.
    recent_sections: Vec<EncodedSection>,
    /// When an empty segment should repeat the newest section, if a record or a barrier waits for that.
    hedge_time: Option<Duration>,
    /// When an empty segment is due, if the newest header counts an earlier slot as unconfirmed.
    /// Until a later header exists, the loss of that slot would look like the end of the stream.
    idle_segment_time: Option<Duration>,
}

impl FlushState {
    /// Returns how many of the recent sections the next segment should repeat.
    fn count_repeats(&self, state: &WriterState, now: Duration) -> u64 {
        let WriterState { queue, schedule, allows_repeats, .. } = state;
        let (mut repeat_count, mut repeated_bytes) = (0, 0);
        // A full segment, or a late slot that can no longer be repeated, suggests a saturated link.
        let has_backlog = queue.ready_bytes >= schedule.get_max_segment_bytes()
            || (queue.first_unconfirmed_slot + MAX_REPEAT_COUNT < queue.get_next_slot()
                && schedule.is_late(queue.get_unconfirmed_age(now)));
        let max_count =
            if *allows_repeats && !has_backlog { schedule.get_max_repeat_count() } else { 0 };
        for (count, section) in (1..=max_count).zip(self.recent_sections.iter().rev()) {
            repeated_bytes += section.get_size();
            if repeated_bytes > schedule.get_max_repeated_bytes() {
                break;
            }
            if !queue.is_section_stored(Slot(queue.get_next_slot().0 - count)) {
                repeat_count = count;
            }
        }
        repeat_count
    }
}

impl StreamWriter {
    pub(crate) async fn run_flush_loop(self: Arc<Self>) {
        let mut flush = FlushState::default();
        loop {
            match self.flush_if_due(&mut flush) {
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
    fn flush_if_due(self: &Arc<Self>, flush: &mut FlushState) -> Option<Duration> {
        let (bucket, now) = (&self.log.0.store.bucket, self.log.0.runtime.now());
        let mut state = self.state.lock();
        state.schedule.observe_bucket(bucket);
        state.schedule.request_rates = *self.log.0.request_rates.lock();
        if self.id.is_dedicated() {
            state.schedule.request_rates.spare_rate = 0.0;
        }
        let repeat_count = flush.count_repeats(&state, now);
        let WriterState { queue, schedule, demand, is_upload_queued, .. } = &mut *state;
        let (slot, first_unconfirmed_slot) = (queue.get_next_slot(), queue.first_unconfirmed_slot);
        let max_bytes = schedule.get_max_segment_bytes();
        let has_work = queue.ready_bytes > 0 || demand.needs_segment;
        let hedge_time = (flush.hedge_time)
            .filter(|_| !has_work && repeat_count > 0 && !bucket.is_upload_congested());
        if !has_work {
            let has_confirmed_tail =
                slot == first_unconfirmed_slot && queue.first_needed_slot < slot;
            let due_time = hedge_time.or(flush.idle_segment_time.filter(|_| has_confirmed_tail))?;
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
        if hedge_time.is_none() {
            flush.idle_segment_time =
                (first_unconfirmed_slot < slot).then_some(now + IDLE_SEGMENT_DELAY);
        }
        let is_awaited = queue.ready_bytes > 0 || !queue.barriers.is_empty();
        flush.hedge_time = is_awaited.then(|| now + schedule.get_empty_segment_delay());
        let needs_lease = queue.get_lease_end_time() < now + MIN_REMAINING_LEASE;
        let batches = queue.start_segment(now, max_bytes);
        let record_count = batches.iter().map(|batch| batch.records.len() as u64).sum();
        demand.record_segment(now, record_count);
        let plan = schedule.start_segment(now, record_count);
        if needs_lease {
            self.start_lease_renewal(&mut state);
        }
        drop(state);

        let sections = &mut flush.recent_sections;
        sections.push(encode_section(batches));
        let create_upload = |repeat_count: u64| {
            let sections = &sections[sections.len() - 1 - repeat_count as usize..];
            let payload = encode_segment(self.id, slot, first_unconfirmed_slot, sections).into();
            SegmentUpload {
                slot,
                first_section: Slot(slot.0 - repeat_count),
                payload,
                permit: None,
            }
        };
        let mut upload = create_upload(0);
        let own_bytes = upload.payload.get_size();
        if repeat_count > 0 {
            let repeating = create_upload(repeat_count);
            let size = repeating.payload.get_size();
            if let Some(permit) = bucket.try_acquire_spare_upload_permit(size, Priority::Segment) {
                upload = SegmentUpload { permit: Some(permit), ..repeating };
            }
        }
        if Mutation::ConfirmUnrepeatedSlot.is_active() {
            upload.first_section = Slot(slot.0.saturating_sub(1));
        }
        sections.drain(..sections.len().saturating_sub(self.id.get_max_repeat_count() as usize));
        {
            let mut counters = self.log.0.counters.lock();
            counters.segment_count += 1;
            counters.segment_bytes += own_bytes;
            counters.hedge_bytes += upload.payload.get_size() - own_bytes;
            counters.record_count += record_count;
        }
        self.spawn_until_stopped(upload_segment(self.clone(), upload, plan));
        Some(Duration::ZERO)
    }
}
