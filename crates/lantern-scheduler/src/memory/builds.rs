//! Admits the builds of checkpoints and merges to the ledger.
//!
//! A checkpoint needs memory in order to free memory. So checkpoints own a *share* of the ledger, which
//! grows with the memtables and which no other reservation gets. They enter it in the order of their
//! urgency, and beyond it they compete for free memory like a tenant.
//!
//! A merge can hold its memory for minutes, so it leaves the largest share free. One merge runs even if it does
//! not fit, and so does one more that a checkpoint waits for.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};

use super::{MemoryLedger, MemoryUse, Reservation};
use crate::{Class, InheritedClasses, TenantKey};

/// A waiting build polls, so that releasing memory on the commit path has nobody to wake.
const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The share of checkpoints is the memory of the memtables divided by the first number, and at most the
/// capacity divided by the second. Full memtables take 53% of a node's ledger, and run headers 13%.
const MEMTABLE_SHARE_DIVISOR: u64 = 2;
const MAX_SHARE_DIVISOR: u64 = 5;

/// Checkpoints may always hold the capacity divided by this number, even if their share is smaller.
const MIN_SHARE_DIVISOR: u64 = 16;

/// The bucket uploads about this many runs at once, so each build counts with that part of the share.
const MAX_SHARE_BUILD_COUNT: u64 = 64;

/// Who waits for a checkpoint, most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// The tenant is leaving this node, and admits no commit until then.
    Handover,
    /// The tenant's commits are about to be refused.
    Commits,
    Routine,
}

impl Urgency {
    fn from_waiters(waiters: &InheritedClasses) -> Self {
        match (waiters.contains(Class::Log), waiters.contains(Class::Commit)) {
            (true, _) => Self::Handover,
            (false, true) => Self::Commits,
            (false, false) => Self::Routine,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueuePosition {
    urgency: Urgency,
    arrival_number: u64,
}

#[derive(Default)]
struct ShareQueue {
    waiters: BTreeMap<QueuePosition, Arc<Notify>>,
    arrival_count: u64,
    /// What the builds in the share count with.
    charged_bytes: u64,
}

impl ShareQueue {
    fn wake_first_waiter(&self) {
        self.waiters.values().next().inspect(|wakeup| wakeup.notify_one());
    }
}

pub(super) struct BuildState {
    share_queue: Mutex<ShareQueue>,
    /// The memory of the checkpoints in the share.
    share_bytes: AtomicU64,
    /// The memory of the merges that did not fit.
    overcommitted_merge_bytes: AtomicU64,
    merge_overcommit: Arc<Semaphore>,
    /// Is separate, so that no checkpoint waits for a merge of another tenant that it does not need.
    awaited_merge_overcommit: Arc<Semaphore>,
}

impl Default for BuildState {
    fn default() -> Self {
        Self {
            share_queue: Mutex::default(),
            share_bytes: 0.into(),
            overcommitted_merge_bytes: 0.into(),
            merge_overcommit: Arc::new(Semaphore::new(1)),
            awaited_merge_overcommit: Arc::new(Semaphore::new(1)),
        }
    }
}

/// The memory of one build, released when this is dropped.
pub struct BuildReservation {
    ledger: MemoryLedger,
    reservation: Reservation,
    source: MemorySource,
}

enum MemorySource {
    FreeMemory,
    CheckpointShare { charged_bytes: u64 },
    MergeOvercommit { _permit: OwnedSemaphorePermit },
}

impl Drop for BuildReservation {
    fn drop(&mut self) {
        let (state, byte_count) = (&self.ledger.0.builds, self.reservation.get_bytes());
        match self.source {
            MemorySource::FreeMemory => {}
            MemorySource::CheckpointShare { charged_bytes } => {
                state.share_bytes.fetch_sub(byte_count, Relaxed);
                let mut queue = state.share_queue.lock();
                queue.charged_bytes -= charged_bytes;
                queue.wake_first_waiter();
            }
            MemorySource::MergeOvercommit { .. } => {
                state.overcommitted_merge_bytes.fetch_sub(byte_count, Relaxed);
            }
        }
    }
}

/// A checkpoint's entry in the queue for the share. Dropping it leaves the queue.
struct ShareWaiter<'a> {
    queue: &'a Mutex<ShareQueue>,
    position: QueuePosition,
    wakeup: Arc<Notify>,
}

impl<'a> ShareWaiter<'a> {
    fn new(queue: &'a Mutex<ShareQueue>, urgency: Urgency) -> Self {
        let wakeup = Arc::new(Notify::new());
        let mut locked_queue = queue.lock();
        locked_queue.arrival_count += 1;
        let position = QueuePosition { urgency, arrival_number: locked_queue.arrival_count };
        locked_queue.waiters.insert(position, wakeup.clone());
        Self { queue, position, wakeup }
    }

    fn set_urgency(&mut self, urgency: Urgency) {
        let mut queue = self.queue.lock();
        queue.waiters.remove(&self.position);
        self.position.urgency = urgency;
        queue.waiters.insert(self.position, self.wakeup.clone());
        queue.wake_first_waiter();
    }

    fn is_first(&self) -> bool {
        self.queue.lock().waiters.keys().next() == Some(&self.position)
    }

    /// Returns the charge for `byte_count` if that fits in `share_bytes`. A larger build runs alone.
    fn try_enter_share(&self, byte_count: u64, share_bytes: u64) -> Option<u64> {
        let charged_bytes = byte_count.max(share_bytes / MAX_SHARE_BUILD_COUNT);
        let mut queue = self.queue.lock();
        let fits = queue.charged_bytes == 0 || queue.charged_bytes + charged_bytes <= share_bytes;
        fits.then(|| {
            queue.charged_bytes += charged_bytes;
            charged_bytes
        })
    }
}

impl Drop for ShareWaiter<'_> {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.waiters.remove(&self.position);
        queue.wake_first_waiter();
    }
}

/// What builds change in the computation of the free memory.
pub(super) struct BuildUsage {
    /// The share of checkpoints, and the part of it that none holds.
    pub share_bytes: u64,
    pub unused_share_bytes: u64,
    /// The memory of the builds that were admitted whether or not they fit.
    pub overcommitted_bytes: u64,
}

impl MemoryLedger {
    /// Waits until a build may allocate `byte_count`. It must not wait for another build afterwards.
    /// All builds together count as one tenant, so they leave memory for requests.
    pub async fn reserve_build(&self, memory_use: MemoryUse, byte_count: u64) -> BuildReservation {
        let mut reservation = self.open_account(TenantKey::NODE, memory_use).record_bytes(0);
        let source = match memory_use {
            MemoryUse::Checkpoint => self.admit_checkpoint(&mut reservation, byte_count).await,
            _ => self.admit_merge(&mut reservation, byte_count).await,
        };
        reservation.set_bytes(byte_count);
        BuildReservation { ledger: self.clone(), reservation, source }
    }

    /// Only the first waiter polls, so hundreds of waiting checkpoints cost no CPU time.
    async fn admit_checkpoint(
        &self,
        reservation: &mut Reservation,
        byte_count: u64,
    ) -> MemorySource {
        let state = &self.0.builds;
        let mut classes = InheritedClasses::get_current();
        let mut waiter = ShareWaiter::new(&state.share_queue, Urgency::from_waiters(&classes));
        loop {
            let is_first = waiter.is_first();
            let share_bytes = self.get_checkpoint_share().max(self.0.capacity / MIN_SHARE_DIVISOR);
            if is_first && let Some(charged_bytes) = waiter.try_enter_share(byte_count, share_bytes)
            {
                state.share_bytes.fetch_add(byte_count, Relaxed);
                return MemorySource::CheckpointShare { charged_bytes };
            }
            if reservation.grow(byte_count as usize).is_ok() {
                return MemorySource::FreeMemory;
            }
            tokio::select! {
                biased;
                () = waiter.wakeup.notified() => {}
                () = classes.wait_for_change() => waiter.set_urgency(Urgency::from_waiters(&classes)),
                () = sleep(BUILD_POLL_INTERVAL), if is_first => {}
            }
        }
    }

    async fn admit_merge(&self, reservation: &mut Reservation, byte_count: u64) -> MemorySource {
        let state = &self.0.builds;
        let mut acquisition = pin!(async {
            let awaited_acquisition = async {
                InheritedClasses::get_current().wait_for_writer().await;
                state.awaited_merge_overcommit.clone().acquire_owned().await
            };
            tokio::select! {
                biased;
                permit = state.merge_overcommit.clone().acquire_owned() => permit,
                permit = awaited_acquisition => permit,
            }
        });
        while reservation.grow(byte_count as usize).is_err() {
            if let Ok(permit) = timeout(BUILD_POLL_INTERVAL, &mut acquisition).await {
                state.overcommitted_merge_bytes.fetch_add(byte_count, Relaxed);
                let _permit = permit.expect("the semaphores are never closed");
                return MemorySource::MergeOvercommit { _permit };
            }
        }
        MemorySource::FreeMemory
    }

    /// Returns the bytes that checkpoints own while memtables are full.
    pub fn get_max_checkpoint_share(&self) -> u64 {
        self.0.capacity / MAX_SHARE_DIVISOR
    }

    fn get_checkpoint_share(&self) -> u64 {
        (self.get_bytes(MemoryUse::Memtable) / MEMTABLE_SHARE_DIVISOR)
            .min(self.get_max_checkpoint_share())
    }

    /// Returns the bytes by which the share of checkpoints can still grow.
    pub(super) fn get_share_growth_bytes(&self) -> u64 {
        self.get_max_checkpoint_share() - self.get_checkpoint_share()
    }

    pub(super) fn get_build_usage(&self) -> BuildUsage {
        let share_bytes = self.get_checkpoint_share();
        let held_bytes = self.0.builds.share_bytes.load(Relaxed);
        BuildUsage {
            share_bytes,
            unused_share_bytes: share_bytes.saturating_sub(held_bytes),
            overcommitted_bytes: held_bytes.saturating_sub(share_bytes)
                + self.0.builds.overcommitted_merge_bytes.load(Relaxed),
        }
    }
}
