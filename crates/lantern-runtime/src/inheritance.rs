//! The graph of which work waits for which, along which priorities are inherited.
//!
//! Each task, and each piece of work that tasks share, has an [`Inheritor`]. A [`Donation`] is an edge
//! from a waiter to the work that it waits for. While the edge exists, that work inherits all that the
//! waiter has inherited, and the priorities that the waiter adds. Awaiting a [`Task`](crate::Task) creates
//! such an edge. This crate treats a priority as one bit; `lantern-scheduler` gives the bits their meaning.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use tokio::{sync::Notify, task::futures::TaskLocalFuture};

/// A set of priorities, with one bit for each.
pub type PriorityMask = u8;

/// Work that inherits the priorities of its waiters. Clones are the same work.
#[derive(Clone, Default)]
pub struct Inheritor(Arc<Node>);

#[derive(Default)]
struct Node {
    /// The priorities whose entry in `Edges::donor_counts` is positive.
    mask: AtomicU8,
    mask_changes: Notify,
    is_ownerless: bool,
    edges: Mutex<Edges>,
}

#[derive(Default)]
struct Edges {
    /// No two nodes are locked together, so a decrement can arrive before its increment.
    donor_counts: [i32; PriorityMask::BITS as usize],
    /// The work that this one waits for, by the id of the donation.
    targets: BTreeMap<u64, Inheritor>,
    next_id: u64,
}

tokio::task_local! {
    static CURRENT_INHERITOR: Inheritor;
}

impl Inheritor {
    /// Creates work that has no priority of its own, because it runs only for its waiters.
    pub fn new_ownerless() -> Self {
        Self(Arc::new(Node { is_ownerless: true, ..Node::default() }))
    }

    pub fn is_ownerless(&self) -> bool {
        self.0.is_ownerless
    }

    /// Returns the innermost attached inheritor. Each task of a [`Runtime`](crate::Runtime) has one.
    pub fn get_current() -> Option<Self> {
        CURRENT_INHERITOR.try_with(Self::clone).ok()
    }

    /// Makes this the current inheritor whenever `future` is polled.
    pub fn attach_to<F: Future>(self, future: F) -> TaskLocalFuture<Self, F> {
        CURRENT_INHERITOR.scope(self, future)
    }

    pub fn get_mask(&self) -> PriorityMask {
        self.0.mask.load(SeqCst)
    }

    /// Completes once [`Self::get_mask`] differs from `known_mask`.
    pub async fn wait_for_change(&self, known_mask: PriorityMask) {
        loop {
            let change = pin!(self.0.mask_changes.notified());
            if self.get_mask() != known_mask {
                return;
            }
            change.await;
        }
    }

    /// Makes this work inherit `added_mask` and all that `donor` inherits, until the result is dropped.
    pub fn add_donor(&self, donor: Option<Self>, added_mask: PriorityMask) -> Donation {
        self.update_counts(added_mask, 1);
        let edge = donor.map(|donor| {
            let mut edges = donor.0.edges.lock();
            let (id, mask) = (edges.next_id, donor.get_mask());
            edges.next_id += 1;
            edges.targets.insert(id, self.clone());
            drop(edges);
            self.update_counts(mask, 1);
            (donor, id)
        });
        Donation { target: self.clone(), edge, added_mask }
    }

    /// Adds `delta` to the donor count of each priority in `mask`. Only a priority that appears or
    /// disappears is passed on, so the recursion also ends in a cycle.
    fn update_counts(&self, mask: PriorityMask, delta: i32) {
        if mask == 0 {
            return;
        }
        let (mut edges, mut new_mask) = (self.0.edges.lock(), 0);
        for (bit, count) in edges.donor_counts.iter_mut().enumerate() {
            *count += delta * i32::from(mask >> bit & 1);
            new_mask |= PriorityMask::from(*count > 0) << bit;
        }
        let changed_mask = self.0.mask.swap(new_mask, SeqCst) ^ new_mask;
        if changed_mask != 0 {
            let targets = Vec::from_iter(edges.targets.values().cloned());
            drop(edges);
            self.0.mask_changes.notify_waiters();
            targets.iter().for_each(|target| target.update_counts(changed_mask, delta));
        }
    }
}

impl std::fmt::Debug for Inheritor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Inheritor({:#b})", self.get_mask())
    }
}

/// An edge from a waiter to the work that it waits for. Dropping it removes the edge.
#[derive(Debug)]
#[must_use]
pub struct Donation {
    target: Inheritor,
    /// The donor, and the key of `target` in its `Edges::targets`.
    edge: Option<(Inheritor, u64)>,
    added_mask: PriorityMask,
}

impl Drop for Donation {
    fn drop(&mut self) {
        if let Some((donor, id)) = &self.edge {
            let mut edges = donor.0.edges.lock();
            edges.targets.remove(id);
            let mask = donor.get_mask();
            drop(edges);
            self.target.update_counts(mask, -1);
        }
        self.target.update_counts(self.added_mask, -1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::Runtime;

    #[test]
    fn priority_passes_along_a_chain_and_ends_with_its_last_donor() {
        let [first, second, third] = [(); 3].map(|()| Inheritor::default());
        let _first_edge = second.add_donor(Some(first.clone()), 0b100);
        let donations = [first.add_donor(None, 0b1), first.add_donor(None, 0b11)];
        let second_edge = third.add_donor(Some(second.clone()), 0);
        assert_eq!(third.get_mask(), 0b111);
        let [single_donation, double_donation] = donations;
        drop(double_donation);
        assert_eq!(third.get_mask(), 0b101);
        drop(second_edge);
        assert_eq!([second.get_mask(), third.get_mask()], [0b101, 0]);
        drop(single_donation);
        assert_eq!([first.get_mask(), second.get_mask()], [0, 0b100]);
    }

    #[test]
    fn cycle_keeps_no_priority_after_it_is_opened() {
        let [task, lock] = [(); 2].map(|()| Inheritor::default());
        let _holder_edge = task.add_donor(Some(lock.clone()), 0);
        let waiter_edge = lock.add_donor(Some(task.clone()), 0b10);
        drop((lock.add_donor(None, 0b1), waiter_edge));
        assert_eq!([task.get_mask(), lock.get_mask()], [0, 0]);
    }

    #[lantern_virtual_time::test]
    async fn task_inherits_only_while_it_is_awaited() {
        let (runtime, waiter) = (Runtime::new_simulated(1), Inheritor::default());
        let _donation = waiter.add_donor(None, 0b10);
        let mut task = runtime.spawn(async {
            let inheritor = Inheritor::get_current().unwrap();
            inheritor.wait_for_change(0).await;
            inheritor.get_mask()
        });
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!((&mut task).now_or_never(), None);
        assert_eq!(waiter.attach_to(task).await, 0b10);
    }
}
