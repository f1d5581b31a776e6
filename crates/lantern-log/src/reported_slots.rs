//! What the other running processes know about the end of a shared stream.
//!
//! The bucket has no evidence of a stream's newest segments, but its writer has reported them to its
//! peers. The process that seals the stream may have missed those reports, because it has just started,
//! or was paused or cut off. So each search also asks the peers, and its end is used only afterwards.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};

use crate::{Log, Slot, StreamId, mutation::Mutation, tail::SealedStream};

/// The highest first unconfirmed slot that the writer of a stream has reported.
pub trait SlotReports: Send + Sync {
    /// Returns the highest one that this process has received.
    fn get_reported_slot(&self, stream: StreamId) -> Slot;

    /// Returns the highest one that the other running processes have received, within a bounded time.
    fn request_reported_slot(&self, stream: StreamId) -> BoxFuture<'static, Slot>;
}

/// The reports of a process without peers.
impl<F: Fn(StreamId) -> Slot + Send + Sync> SlotReports for F {
    fn get_reported_slot(&self, stream: StreamId) -> Slot {
        self(stream)
    }

    fn request_reported_slot(&self, _: StreamId) -> BoxFuture<'static, Slot> {
        std::future::ready(Slot(0)).boxed()
    }
}

impl Log {
    /// Makes every stream end at its reported slot or later, so that the loss of an earlier segment is
    /// corruption and not the end. Only the first call has an effect.
    pub fn use_reported_slots(&self, reports: impl SlotReports + 'static) {
        self.0.tails.reported_slots.get_or_init(|| Box::new(reports));
    }
}

impl SealedStream {
    pub(crate) fn find_slot_reports(&self) -> Option<&dyn SlotReports> {
        let reports = self.reported_slots.get().filter(|_| !self.id.is_dedicated())?;
        (!Mutation::IgnoreReportedSlot.is_active()).then_some(&**reports)
    }

    /// Returns whether this process or a peer has a report of a confirmed slot.
    pub(crate) async fn has_reported_slot(&self) -> bool {
        let Some(reports) = self.find_slot_reports() else { return false };
        let reported_slot = match reports.get_reported_slot(self.id) {
            Slot(0) => reports.request_reported_slot(self.id).await,
            slot => slot,
        };
        self.record_min_end(reported_slot);
        reported_slot > Slot(0)
    }

    /// Asks the peers for their reports, in a task that runs beside the search.
    pub(crate) fn start_report_request(self: &Arc<Self>) {
        let Some(reports) = self.find_slot_reports() else { return };
        let (stream, request) = (self.clone(), reports.request_reported_slot(self.id));
        let task = self.runtime.spawn(async move { stream.record_min_end(request.await) });
        *self.report_request.lock() = Some(task.boxed().shared());
    }

    /// Waits for the peers' reports, and returns whether any evidence is beyond `end`.
    pub(crate) async fn is_end_contradicted(&self, end: Slot) -> bool {
        let request = self.report_request.lock().clone();
        if let Some(request) = request {
            request.await;
        }
        end < self.get_known_min_end()
    }
}
