//! Priority inheritance: work that others wait for runs in each of their classes, as well as in its own.
//!
//! A waiter donates its class to the [`SharedWork`] that it waits for, such as a lock or a download.
//! Whoever does that work inherits the class, and passes it on to all that it waits for in turn,
//! spawned tasks included. The queues of the bucket, the CPU and build memory then read
//! [`InheritedClasses`].
//!
//! ```text
//! commit ──► append gate ──► its holder ──► view lock ──► replay ──► download ──► the queue of GETs
//! ```
//!
//! A task does not donate its *own* class to a task that it awaits. That is how a request can start a
//! compaction in the class of merges. [`run_in_class`] donates one.
//! `journal/priority-inheritance.md` has the alternatives.

use std::{
    ops::{Deref, DerefMut},
    sync::{Arc, OnceLock},
};

use lantern_runtime::{Donation, Inheritor, PriorityMask};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::{Class, WorkContext, time_slice::map_current_task};

impl Class {
    fn get_mask(self) -> PriorityMask {
        1 << self as u8
    }
}

/// The classes that waited for some work when this value was created.
pub struct InheritedClasses {
    inheritor: Option<Inheritor>,
    mask: PriorityMask,
}

impl InheritedClasses {
    pub(crate) fn new(inheritor: Option<Inheritor>) -> Self {
        Self { mask: inheritor.as_ref().map_or(0, Inheritor::get_mask), inheritor }
    }

    /// Returns the classes that wait for the calling code.
    pub fn get_current() -> Self {
        Self::new(Inheritor::get_current())
    }

    pub fn contains(&self, class: Class) -> bool {
        self.mask & class.get_mask() != 0
    }

    /// Returns whether a checkpoint, a commit or a handover waits for the work.
    pub fn has_writer(&self) -> bool {
        Class::ALL.into_iter().any(|class| !class.is_optional() && self.contains(class))
    }

    pub fn is_empty(&self) -> bool {
        self.mask == 0
    }

    /// Returns whether the work has no class of its own; see [`SharedWork::new_ownerless`].
    pub fn is_ownerless(&self) -> bool {
        self.inheritor.as_ref().is_some_and(Inheritor::is_ownerless)
    }

    /// Waits until a class has started or stopped waiting, and updates this value.
    pub async fn wait_for_change(&mut self) {
        let Some(inheritor) = &self.inheritor else { return std::future::pending().await };
        inheritor.wait_for_change(self.mask).await;
        self.mask = inheritor.get_mask();
    }

    /// Completes once [`Self::has_writer`] is true.
    pub async fn wait_for_writer(mut self) {
        while !self.has_writer() {
            self.wait_for_change().await;
        }
    }
}

/// Work that several tasks may wait for. Clones are the same work.
#[derive(Clone, Debug, Default)]
pub struct SharedWork(Inheritor);

/// While this exists, its task inherits the classes that wait for a [`SharedWork`].
#[must_use]
pub struct WorkerGuard {
    _donations: [Option<Donation>; 2],
}

impl SharedWork {
    /// Creates work whose requests to the bucket are queued only in the classes of its waiters.
    pub fn new_ownerless() -> Self {
        Self(Inheritor::new_ownerless())
    }

    /// Records that the calling code waits for this work in `class`, and in all that it inherits.
    pub fn add_waiter(&self, class: Class) -> Donation {
        self.0.add_donor(Inheritor::get_current(), class.get_mask())
    }

    /// Donates `class` for waiters that are no task of this process, such as clients that will retry.
    pub fn donate_class(&self, class: Class) -> Donation {
        self.0.add_donor(None, class.get_mask())
    }

    /// Awaits `future`, which completes when this work has made progress.
    pub async fn wait_for<F: Future>(&self, future: F) -> F::Output {
        // A fair lock is handed to a waiter before that runs again, so later waiters need its next poll.
        let _donations = (self.add_waiter(get_waiting_class()), self.donate_to_cpu_queue());
        future.await
    }

    /// Records that the calling task does this work.
    pub fn add_worker(&self) -> WorkerGuard {
        let donation = Inheritor::get_current().map(|task| task.add_donor(Some(self.0.clone()), 0));
        WorkerGuard { _donations: [donation, self.donate_to_cpu_queue()] }
    }

    /// Makes `future` this work. The other futures of its task inherit nothing from it.
    pub fn attach_to<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        self.0.clone().attach_to(future)
    }

    fn donate_to_cpu_queue(&self) -> Option<Donation> {
        map_current_task(|task| task.inheritor.add_donor(Some(self.0.clone()), 0))
    }
}

/// Returns the class in which the calling code reads and waits. Tasks of [`Class::Log`] coordinate a
/// tenant's background work, and have that class only to bypass the CPU queue.
pub fn get_waiting_class() -> Class {
    match WorkContext::get_current() {
        WorkContext::NODE => Class::Query,
        WorkContext { class: Class::Log, .. } => Class::Checkpoint,
        WorkContext { class, .. } => class,
    }
}

/// Makes `future`, and the tasks that it awaits, inherit `class`.
pub async fn run_in_class<F: Future>(class: Class, future: F) -> F::Output {
    let work = SharedWork::default();
    let _donation = work.add_waiter(class);
    work.attach_to(future).await
}

/// A fair asynchronous mutex whose holder inherits the classes of its waiters.
#[derive(Debug, Default)]
pub struct PriorityMutex<T> {
    work: SharedWork,
    mutex: Arc<Mutex<T>>,
}

pub struct PriorityGuard<T> {
    worker: WorkerGuard,
    work: SharedWork,
    guard: OwnedMutexGuard<T>,
}

impl<T> PriorityMutex<T> {
    pub fn new(value: T) -> Self {
        Self { work: SharedWork::default(), mutex: Arc::new(value.into()) }
    }

    pub fn get_work(&self) -> &SharedWork {
        &self.work
    }

    pub fn try_lock(&self) -> Option<PriorityGuard<T>> {
        self.mutex.clone().try_lock_owned().ok().map(|guard| self.create_guard(guard))
    }

    /// Locks the mutex. All futures of the calling task inherit from its waiters.
    pub async fn lock(&self) -> PriorityGuard<T> {
        self.create_guard(self.acquire_guard().await)
    }

    /// Awaits `future` under the lock. Only its reads inherit from the waiters, so use this in code that a
    /// query runs, whose task may have thousands of other reads.
    pub async fn run_locked<F: Future>(&self, future: F) -> F::Output {
        let _guard = self.acquire_guard().await;
        let _donation = self.work.0.add_donor(Inheritor::get_current(), 0);
        let _cpu_donation = self.work.donate_to_cpu_queue();
        self.work.attach_to(future).await
    }

    async fn acquire_guard(&self) -> OwnedMutexGuard<T> {
        match self.mutex.clone().try_lock_owned() {
            Ok(guard) => guard,
            Err(_) => Box::pin(self.work.wait_for(self.mutex.clone().lock_owned())).await,
        }
    }

    fn create_guard(&self, guard: OwnedMutexGuard<T>) -> PriorityGuard<T> {
        PriorityGuard { worker: self.work.add_worker(), work: self.work.clone(), guard }
    }
}

impl<T> PriorityGuard<T> {
    /// Call this in the task to which the guard has been moved.
    pub fn transfer_to_current_task(&mut self) {
        self.worker = self.work.add_worker();
    }
}

impl<T> Deref for PriorityGuard<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.guard
    }
}

impl<T> DerefMut for PriorityGuard<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.guard
    }
}

/// A value that its first user computes, in the classes of all who wait for it.
#[derive(Debug)]
pub struct PriorityCell<T> {
    value: OnceLock<T>,
    lock: PriorityMutex<()>,
}

impl<T> Default for PriorityCell<T> {
    fn default() -> Self {
        Self { value: OnceLock::new(), lock: PriorityMutex::default() }
    }
}

impl<T> PriorityCell<T> {
    pub fn get(&self) -> Option<&T> {
        self.value.get()
    }

    /// Returns the value. If `compute` fails or is cancelled, the next waiter runs its own.
    pub async fn get_or_try_init<E, F: Future<Output = Result<T, E>>>(
        &self,
        compute: impl FnOnce() -> F,
    ) -> Result<&T, E> {
        if let Some(value) = self.get() {
            return Ok(value);
        }
        let initialize = async {
            match self.get() {
                Some(value) => Ok(value),
                None => Box::pin(compute()).await.map(|value| self.value.get_or_init(|| value)),
            }
        };
        self.lock.run_locked(initialize).await
    }
}
