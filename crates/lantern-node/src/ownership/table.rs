//! The tenants that this node serves or is changing, and what it remembers about the others.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::Shared};
use lantern_api::{ApiError, TenantName};
use lantern_cluster::Peer;
use lantern_log::StoredManifest;
use lantern_tenant::Tenant;
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::{
    activity::Activity,
    permit_queue::Permit,
    use_state::{RunningRequest, SuspendedRequest, UseState, UseTracker},
};
use crate::refusal_backlog::RefusalBacklog;

/// A tenant that this node serves.
pub(crate) struct OpenTenant {
    pub name: TenantName,
    pub tenant: Tenant,
    pub open_time: Duration,
    /// Sends the unanswered queries of a tenant that is being released on to its next owner.
    pub query_cancellation: CancellationToken,
    pub activity: Mutex<Activity>,
    pub refusal_backlog: Mutex<RefusalBacklog>,
    pub(super) use_tracker: UseTracker,
    /// The reads of [`super::Ownership::verify_manifest`] that have started, and the last one's index and result.
    pub(super) manifest_read_count: AtomicU64,
    pub(super) last_manifest_check:
        tokio::sync::Mutex<Option<(u64, Result<(), lantern_tenant::TenantError>)>>,
    /// Whether its last owner had not released it.
    pub(super) is_recovered: bool,
    /// The tenant counts as open until its memory is freed.
    pub(super) _slot: Permit,
}

impl OpenTenant {
    pub fn begin_request(&self) -> RunningRequest<'_> {
        self.use_tracker.begin_request()
    }

    /// Lets the tenant be idle while the caller's running request only waits for a change.
    pub fn suspend_request(&self) -> SuspendedRequest<'_> {
        self.use_tracker.suspend_request()
    }

    /// Returns for how long no request has been running, to within two samples.
    pub fn get_idle_time(&self, now: Duration) -> Duration {
        match self.use_tracker.get_state() {
            UseState::Idle { since } => now.saturating_sub(since),
            UseState::InUse => Duration::ZERO,
        }
    }
}

/// What a transition found or did.
#[derive(Clone)]
pub(crate) enum Acquisition {
    Opened(Arc<OpenTenant>),
    /// The tenant does not exist. It has a tombstone if it once did.
    Absent(Option<Arc<StoredManifest>>),
    OwnedBy(Peer),
    /// The tenant needs an owner, but this node is draining or has failed.
    Declined,
    /// The manifest has changed, so look again.
    Changed,
    /// The opening was not admitted.
    Refused(ApiError),
    Failed(ApiError),
}

enum Entry {
    Open(Arc<OpenTenant>),
    /// One task is opening, moving, releasing or deleting the tenant, and requests wait for it.
    /// The tasks in the queue get the next transitions.
    Changing(Waiter, VecDeque<oneshot::Sender<Transition>>),
}

/// Receives the result of a [`Transition`]. Waiters wake in the order of their arrival, which a
/// `watch` channel would shuffle, so the oldest of the held queries is admitted first.
#[derive(Clone)]
pub(crate) struct Waiter {
    result: Shared<oneshot::Receiver<Acquisition>>,
    /// Is cancelled by [`Self::mark_urgent`].
    urgency: CancellationToken,
}

impl Waiter {
    pub async fn wait_result(self) -> Acquisition {
        self.result.await.unwrap_or(Acquisition::Changed)
    }

    /// Lets the lookup of the transition bypass its queue, also if another caller has started it.
    pub fn mark_urgent(&self) {
        self.urgency.cancel();
    }
}

/// The result of [`TenantTable::begin_opening`].
pub(crate) enum Opening {
    Open(Arc<OpenTenant>),
    InProgress(Waiter),
    Started(Transition),
}

/// Holds an entry only for a tenant that is open or changing, so an idle one costs no memory.
#[derive(Clone, Default)]
pub(crate) struct TenantTable {
    entries: Arc<RwLock<BTreeMap<TenantName, Entry>>>,
    /// The tenants that were opened since the last [`Self::take_opened_tenants`].
    opened_tenants: Arc<Mutex<Vec<Arc<OpenTenant>>>>,
    opening_count: Arc<AtomicU64>,
}

impl TenantTable {
    pub fn find_open(&self, name: &TenantName) -> Option<Arc<OpenTenant>> {
        match self.entries.read().get(name)? {
            Entry::Open(open) => Some(open.clone()),
            Entry::Changing(..) => None,
        }
    }

    pub fn contains_tenant(&self, name: &TenantName) -> bool {
        self.entries.read().contains_key(name)
    }

    pub fn list_open(&self) -> Vec<Arc<OpenTenant>> {
        let get_open = |entry: &Entry| match entry {
            Entry::Open(open) => Some(open.clone()),
            Entry::Changing(..) => None,
        };
        self.entries.read().values().filter_map(get_open).collect()
    }

    /// Returns the first open tenant for which `predicate` holds.
    pub fn find_first_open(
        &self,
        predicate: impl Fn(&OpenTenant) -> bool,
    ) -> Option<Arc<OpenTenant>> {
        self.entries.read().values().find_map(|entry| match entry {
            Entry::Open(open) if predicate(open) => Some(open.clone()),
            _ => None,
        })
    }

    /// Returns the number of tenants that are open or changing.
    pub fn count_entries(&self) -> usize {
        self.entries.read().len()
    }

    /// Returns the names of the tenants that are open or changing.
    pub fn list_names(&self) -> BTreeSet<TenantName> {
        self.entries.read().keys().cloned().collect()
    }

    /// Returns how many tenants this process has opened.
    pub fn get_opening_count(&self) -> u64 {
        self.opening_count.load(Relaxed)
    }

    pub fn take_opened_tenants(&self) -> Vec<Arc<OpenTenant>> {
        std::mem::take(&mut self.opened_tenants.lock())
    }

    pub fn is_empty(&self) -> bool {
        self.entries.read().is_empty()
    }

    /// Starts a transition for a tenant that has no entry.
    pub fn begin_opening(&self, name: &TenantName) -> Opening {
        let mut entries = self.entries.write();
        match entries.get(name) {
            Some(Entry::Open(open)) => Opening::Open(open.clone()),
            Some(Entry::Changing(waiter, _)) => Opening::InProgress(waiter.clone()),
            None => Opening::Started(self.insert_transition(&mut entries, name)),
        }
    }

    /// Starts a transition as soon as the earlier ones have ended, unless one opens the tenant.
    pub async fn wait_for_transition(&self, name: &TenantName) -> Option<Transition> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut entries = self.entries.write();
            match entries.get_mut(name) {
                Some(Entry::Open(_)) => return None,
                Some(Entry::Changing(_, queue)) => queue.push_back(sender),
                None => return Some(self.insert_transition(&mut entries, name)),
            }
        }
        receiver.await.ok()
    }

    /// Takes `open` out of service, unless another task has already done so.
    pub fn begin_closing(&self, open: &Arc<OpenTenant>) -> Option<Transition> {
        let mut entries = self.entries.write();
        matches!(entries.get(&open.name), Some(Entry::Open(entry)) if Arc::ptr_eq(entry, open))
            .then(|| self.insert_transition(&mut entries, &open.name))
    }

    fn insert_transition(
        &self,
        entries: &mut BTreeMap<TenantName, Entry>,
        name: &TenantName,
    ) -> Transition {
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter { result: receiver.shared(), urgency: CancellationToken::new() };
        match entries.get_mut(name) {
            Some(Entry::Changing(last_waiter, _)) => *last_waiter = waiter.clone(),
            _ => _ = entries.insert(name.clone(), Entry::Changing(waiter.clone(), VecDeque::new())),
        }
        Transition {
            table: self.clone(),
            name: name.clone(),
            sender: Some(sender),
            waiter,
            open: None,
        }
    }
}

/// The exclusive right to change one tenant's entry. Dropping it, also by a panic, ends the
/// transition and wakes the waiting requests.
pub(crate) struct Transition {
    table: TenantTable,
    pub name: TenantName,
    sender: Option<oneshot::Sender<Acquisition>>,
    waiter: Waiter,
    open: Option<Arc<OpenTenant>>,
}

impl Transition {
    pub fn create_waiter(&self) -> Waiter {
        self.waiter.clone()
    }

    /// Returns whether a [`Waiter`] exists besides those of this value and of the table's entry.
    pub fn has_waiters(&self) -> bool {
        self.waiter.result.strong_count() > Some(2)
    }

    /// Completes once [`Waiter::mark_urgent`] has been called.
    pub async fn wait_until_urgent(&self) {
        self.waiter.urgency.cancelled().await;
    }

    /// Updates the table first, so that a woken request finds the new state.
    pub fn finish(mut self, result: Acquisition) {
        if let Acquisition::Opened(open) = &result {
            self.open = Some(open.clone());
        }
        let sender = self.sender.take().expect("only this method takes the sender");
        drop(self);
        let _ = sender.send(result);
    }
}

impl Drop for Transition {
    fn drop(&mut self) {
        let mut entries = self.table.entries.write();
        if let Some(open) = self.open.take() {
            self.table.opening_count.fetch_add(1, Relaxed);
            self.table.opened_tenants.lock().push(open.clone());
            entries.insert(self.name.clone(), Entry::Open(open));
        } else if let Some(Entry::Changing(_, queue)) = entries.get_mut(&self.name)
            && let Some(successor) = queue.pop_front()
        {
            let transition = self.table.insert_transition(&mut entries, &self.name);
            drop(entries);
            let _ = successor.send(transition);
        } else {
            entries.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use lantern_runtime::Runtime;

    use super::*;

    #[lantern_virtual_time::test]
    async fn waiters_of_a_transition_wake_in_arrival_order() {
        let name = TenantName::new("lab").unwrap();
        let Opening::Started(transition) = TenantTable::default().begin_opening(&name) else {
            panic!("an empty table did not start a transition");
        };
        let (runtime, wake_order) = (Runtime::new_simulated(1), Arc::new(Mutex::new(Vec::new())));
        for index in 0..20 {
            let (waiter, wake_order) = (transition.create_waiter(), wake_order.clone());
            runtime.spawn(async move {
                waiter.wait_result().await;
                wake_order.lock().push(index);
            });
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        transition.finish(Acquisition::Declined);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(*wake_order.lock(), Vec::from_iter(0..20));
    }
}
