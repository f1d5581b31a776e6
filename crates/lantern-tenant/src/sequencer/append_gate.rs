//! The lock that keeps other commits from overtaking a transaction, and the admission to its queue.
//!
//! It is taken before the replica's view lock. Each guard includes a [`CriticalSection`], so a task
//! that holds or awaits the gate never waits in the CPU queue.

use std::time::Duration;

use lantern_api::{ApiError, Gate};
use lantern_runtime::Runtime;
use lantern_scheduler::{Backlog, CriticalSection, SharedWork, WorkerGuard};
use tokio::sync::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// The wait for exclusive access under overload. The burst that this allows outlasts the cold reads
/// after a takeover.
const TARGET_DELAY: Duration = Duration::from_secs(1);

pub(super) struct AppendGate {
    runtime: Runtime,
    lock: RwLock<()>,
    /// `lock` is fair. Only the holder of this mutex waits there for exclusive access, so a shared
    /// access waits for one transaction at most.
    exclusive_queue: Mutex<()>,
    /// The work of the exclusive holder.
    work: SharedWork,
    backlog: parking_lot::Mutex<Backlog>,
}

pub(super) struct ExclusiveGuard<'a> {
    _guards: (WorkerGuard, RwLockWriteGuard<'a, ()>, MutexGuard<'a, ()>, CriticalSection),
}

/// Counts in the backlog until it is dropped, also by a cancellation.
struct Waiter<'a>(&'a AppendGate);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.backlog.lock().remove_waiter();
    }
}

impl AppendGate {
    pub fn new(runtime: Runtime) -> Self {
        let backlog = Backlog::new(TARGET_DELAY).into();
        let (lock, exclusive_queue, work) = Default::default();
        Self { runtime, lock, exclusive_queue, work, backlog }
    }

    /// Fails with `overloaded` if the queue for exclusive access has a persistent backlog.
    pub fn admit_transaction(&self) -> Result<(), ApiError> {
        let mut backlog = self.backlog.lock();
        if backlog.admit_task(self.runtime.now()) {
            return Ok(());
        }
        let message = format!(
            "{} commits with filters or conflicts are waiting, and a tenant evaluates those one at a time",
            backlog.get_waiting_count()
        );
        Err(ApiError::overloaded(Gate::Transactions, message))
    }

    pub async fn lock_shared(&self) -> (CriticalSection, RwLockReadGuard<'_, ()>) {
        let section = CriticalSection::enter();
        match self.try_lock_shared() {
            Some(guard) => (section, guard),
            None => (section, Box::pin(self.work.wait_for(self.lock.read())).await),
        }
    }

    /// The caller must drop the guard before its next await, since it includes no critical section.
    pub fn try_lock_shared(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.lock.try_read().ok()
    }

    pub async fn lock_exclusive(&self) -> ExclusiveGuard<'_> {
        self.backlog.lock().add_waiter(self.runtime.now());
        let (_waiter, section) = (Waiter(self), CriticalSection::enter());
        let queue_guard = self.work.wait_for(self.exclusive_queue.lock()).await;
        self.backlog.lock().record_completion(self.runtime.now());
        ExclusiveGuard {
            _guards: (self.work.add_worker(), self.lock.write().await, queue_guard, section),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// In virtual time, 100 transactions arrive each second, and 50 can pass.
    #[lantern_virtual_time::test]
    async fn persistent_queue_is_limited_to_the_target_delay() {
        let gate = AppendGate::new(Runtime::new_simulated(1));
        let run_transaction = async |index: u64| {
            sleep(Duration::from_millis(10 * index)).await;
            gate.admit_transaction().ok()?;
            let (start_time, _guard) = (Instant::now(), gate.lock_exclusive().await);
            sleep(Duration::from_millis(20)).await;
            Some(start_time.elapsed())
        };
        let delays = join_all((0..3000).map(run_transaction)).await;
        assert!(delays[..300].iter().all(Option::is_some));
        let late_delays = Vec::from_iter(delays[2000..].iter().flatten());
        assert!((490..510).contains(&late_delays.len()), "{} admitted", late_delays.len());
        assert!(late_delays.iter().all(|delay| **delay < TARGET_DELAY * 5 / 4));
    }
}
