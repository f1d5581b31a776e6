//! The lock that keeps other commits from overtaking a transaction.
//!
//! It is taken before the replica's view lock. Each guard includes a [`CriticalSection`], so a task
//! that holds or awaits the gate never waits in the CPU queue.

use lantern_scheduler::CriticalSection;
use tokio::sync::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

#[derive(Default)]
pub(super) struct AppendGate {
    lock: RwLock<()>,
    /// `lock` is fair. Only the holder of this mutex waits there for exclusive access, so a shared
    /// access waits for one transaction at most.
    exclusive_queue: Mutex<()>,
}

pub(super) struct ExclusiveGuard<'a> {
    _guards: (RwLockWriteGuard<'a, ()>, MutexGuard<'a, ()>, CriticalSection),
}

impl AppendGate {
    pub async fn lock_shared(&self) -> (CriticalSection, RwLockReadGuard<'_, ()>) {
        (CriticalSection::enter(), self.lock.read().await)
    }

    pub async fn lock_exclusive(&self) -> ExclusiveGuard<'_> {
        let section = CriticalSection::enter();
        let queue_guard = self.exclusive_queue.lock().await;
        ExclusiveGuard { _guards: (self.lock.write().await, queue_guard, section) }
    }
}
