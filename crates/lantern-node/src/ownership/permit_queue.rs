//! A semaphore with a bounded queue, a capacity that changes, and permits that cannot be refused.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Grants permits in the order of arrival. Clones share their state.
#[derive(Clone)]
pub(super) struct PermitQueue(Arc<Mutex<QueueState>>);

struct QueueState {
    capacity: usize,
    permit_count: usize,
    max_waiter_count: usize,
    waiters: BTreeMap<u64, oneshot::Sender<Permit>>,
    next_waiter_id: u64,
}

/// Returns to its queue when it is dropped.
pub(crate) struct Permit(PermitQueue);

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.0.lock().permit_count -= 1;
        self.0.grant_permits();
    }
}

impl PermitQueue {
    pub fn new(capacity: usize, max_waiter_count: usize) -> Self {
        let (permit_count, waiters, next_waiter_id) = Default::default();
        let state =
            QueueState { capacity, permit_count, max_waiter_count, waiters, next_waiter_id };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for a permit, or returns `None` at once if the queue is full. Dropping the future removes
    /// it from the queue.
    pub async fn acquire_permit(&self) -> Option<Permit> {
        let (id, receiver) = {
            let mut state = self.0.lock();
            if state.waiters.is_empty() && state.permit_count < state.capacity {
                state.permit_count += 1;
                return Some(Permit(self.clone()));
            }
            if state.waiters.len() >= state.max_waiter_count {
                return None;
            }
            let (id, (sender, receiver)) = (state.next_waiter_id, oneshot::channel());
            state.next_waiter_id += 1;
            state.waiters.insert(id, sender);
            (id, receiver)
        };
        scopeguard::defer! { self.0.lock().waiters.remove(&id); }
        receiver.await.ok()
    }

    /// Returns a permit even if that exceeds the capacity.
    pub fn force_permit(&self) -> Permit {
        self.0.lock().permit_count += 1;
        Permit(self.clone())
    }

    pub fn set_capacity(&self, capacity: usize) {
        self.0.lock().capacity = capacity;
        self.grant_permits();
    }

    pub fn count_waiters(&self) -> usize {
        self.0.lock().waiters.len()
    }

    pub fn is_full(&self) -> bool {
        let state = self.0.lock();
        state.waiters.len() >= state.max_waiter_count
    }

    fn grant_permits(&self) {
        // A permit that cannot be sent is dropped, which takes the lock.
        let take_waiter = || {
            let mut state = self.0.lock();
            let has_capacity = state.permit_count < state.capacity;
            let sender = state.waiters.first_entry().filter(|_| has_capacity)?.remove();
            state.permit_count += 1;
            Some(sender)
        };
        while let Some(sender) = take_waiter() {
            let _ = sender.send(Permit(self.clone()));
        }
    }
}
