//! Barriers and the read lease: evidence that no successor has opened a tenant.
//!
//! A *proof* is a segment in the confirmed prefix. The stream had not ended when it was issued,
//! so no successor can have served anything before that time.

use std::{sync::Arc, time::Duration};

use lantern_bucket::Priority;
use tokio::{sync::oneshot, time::sleep};

use crate::{LogError, ManifestState, TenantLog, mutation::Mutation, stream::StreamWriter};

/// How long after issuing a proof an owner may serve reads from memory. Every takeover waits this
/// long, so it is as short as renewal allows: at half of it, 400 ms remain for one PUT. All nodes
/// of a cluster must use the same value.
pub const READ_LEASE: Duration = Duration::from_millis(800);

/// What a successor waits, which allows for clocks whose rates differ by 10%.
pub(crate) const LEASE_WAIT: Duration = Duration::from_millis(880);

/// A stream that flushed records this recently will probably flush again soon.
const BUSY_PERIOD: Duration = Duration::from_millis(50);

/// A stream's barriers read at most 200 manifests a second, in bursts of 10. Beyond that, empty
/// segments that all of them share cost less.
const MANIFEST_READ_INTERVAL: Duration = Duration::from_millis(5);
const MANIFEST_READ_BURST: Duration = Duration::from_millis(50);

/// A barrier whose manifest read takes longer also requests a segment. The store then throttles
/// reads, or they queue behind cache misses, so for the suspension time barriers read no manifest.
const MANIFEST_READ_TIMEOUT: Duration = Duration::from_millis(500);
const MANIFEST_READ_SUSPENSION: Duration = Duration::from_secs(5);

/// Decides when readers need a segment that writers would not have caused.
#[derive(Default)]
pub(crate) struct ProofDemand {
    /// The next segment is due even if it is empty.
    pub(crate) needs_segment: bool,
    busy_until: Duration,
    renewal_time: Duration,
    next_manifest_read_time: Duration,
}

impl ProofDemand {
    pub(crate) fn record_segment(&mut self, now: Duration, record_count: u64) {
        self.needs_segment = false;
        self.renewal_time = now + READ_LEASE / 2;
        if record_count > 0 {
            self.busy_until = now + BUSY_PERIOD;
        }
    }

    fn admit_manifest_read(&mut self, now: Duration) -> bool {
        let is_admitted = !self.needs_segment
            && now >= self.busy_until
            && self.next_manifest_read_time < now + MANIFEST_READ_BURST;
        if is_admitted {
            self.next_manifest_read_time =
                self.next_manifest_read_time.max(now) + MANIFEST_READ_INTERVAL;
        }
        is_admitted
    }

    fn request_segment(&mut self, writer: &StreamWriter) {
        if !std::mem::replace(&mut self.needs_segment, true) {
            writer.wakeup.notify_one();
        }
    }
}

impl StreamWriter {
    /// Waits until a segment that starts after this call is in the confirmed prefix.
    pub(crate) async fn wait_for_proof(&self) -> Result<(), LogError> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.queue.barriers.push(sender);
            state.demand.request_segment(self);
        }
        let proof = self.stopped.run_until_cancelled(receiver).await;
        proof.and_then(Result::ok).ok_or(LogError::StreamStopped { stream: self.id })
    }
}

impl TenantLog {
    /// Returns a future that succeeds only if no successor had opened the tenant at the time of
    /// this call. Call it when a read arrives, run the query, and await it before replying.
    ///
    /// On a busy stream it waits for the next segment and costs no request. On an idle one it
    /// reads the manifest, unless such reads are slow.
    pub fn take_barrier(&self) -> impl Future<Output = Result<(), LogError>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        let writer = self.get_writer();
        let runtime = &writer.log.0.runtime;
        let mut state = writer.state.lock();
        if self.is_deposed() {
            drop(sender);
        } else if state.queue.ready_bytes == 0 && state.demand.admit_manifest_read(runtime.now()) {
            drop(state);
            runtime.spawn(self.clone().run_manifest_barrier(sender));
        } else {
            state.queue.barriers.push(sender);
            state.demand.request_segment(writer);
        }
        let log = self.clone();
        async move {
            match receiver.await {
                Ok(()) if !log.is_deposed() => Ok(()),
                _ => Err(log.new_deposed_error()),
            }
        }
    }

    async fn run_manifest_barrier(self, barrier: oneshot::Sender<()>) {
        let writer: &Arc<StreamWriter> = self.get_writer();
        let store = &writer.log.0.store;
        writer.log.0.counters.lock().manifest_barrier_count += 1;
        if Mutation::BarrierFromMissingSlot.is_active() {
            let next_slot = writer.state.lock().queue.get_next_slot();
            if let Ok(None) = store.read_header(writer.id, next_slot).await {
                let _ = barrier.send(());
                return;
            }
        }
        let wait_for_segment = async {
            sleep(MANIFEST_READ_TIMEOUT).await;
            writer.state.lock().demand.next_manifest_read_time =
                writer.log.0.runtime.now() + MANIFEST_READ_SUSPENSION;
            let (sender, receiver) = oneshot::channel();
            self.add_segment_barrier(sender);
            receiver.await
        };
        let result = tokio::select! {
            biased;
            result = store.read_manifest(self.get_tenant(), Priority::Query) => result,
            proof = wait_for_segment => {
                let _ = proof.map(|()| barrier.send(()));
                return;
            }
        };
        match result {
            Ok(Some(manifest)) if manifest.epoch == self.get_epoch() => {
                if manifest.state == ManifestState::Open {
                    let _ = barrier.send(());
                }
            }
            Ok(Some(manifest)) => self.depose_for(&manifest),
            // A segment is an equally good proof, and its upload is retried until it has an outcome.
            Ok(None) | Err(_) => self.add_segment_barrier(barrier),
        }
    }

    /// Completes `barrier` with the next proof, or drops it if the tenant is deposed.
    fn add_segment_barrier(&self, barrier: oneshot::Sender<()>) {
        let writer = self.get_writer();
        let mut state = writer.state.lock();
        if !self.is_deposed() {
            state.queue.barriers.push(barrier);
            state.demand.request_segment(writer);
        }
    }

    /// Returns whether a proof was issued after `time`. If not, the next barrier waits for a new one.
    pub fn require_proof_after(&self, time: Duration) -> bool {
        let writer = self.get_writer();
        let mut state = writer.state.lock();
        let has_proof = state.queue.proof_time > Some(time);
        if !has_proof && !self.is_deposed() {
            state.demand.request_segment(writer);
        }
        has_proof
    }

    /// Returns whether a snapshot taken before this call may be served without a barrier.
    ///
    /// A call also renews an ageing lease, with an empty segment if there are no records, so the
    /// lease lasts while reads continue and costs nothing when they stop.
    pub fn holds_read_lease(&self) -> bool {
        let writer = self.get_writer();
        let mut state = writer.state.lock();
        if self.is_deposed() {
            return false;
        }
        let now = writer.log.0.runtime.now();
        if now >= state.demand.renewal_time {
            state.demand.request_segment(writer);
        }
        state.queue.proof_time.is_some_and(|proof_time| now < proof_time + READ_LEASE)
    }
}
