//! Keeps an attempt in the queue of each class that waits for it. The first of them to reach it sends it.
//!
//! The classes have no single order of urgency: queries have the larger share, but checkpoints must go
//! on while queries are stalled. So an attempt does not move to a "highest" class.

use std::sync::Arc;

use lantern_scheduler::{Class, InheritedClasses, QueueKey};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Bucket, Permit, Priority, scheduler::Demand};

/// Is shared by the queue entries of one attempt. The entry that is admitted takes the sender.
pub(crate) type PermitSender = Arc<Mutex<Option<oneshot::Sender<Permit>>>>;

/// Dropping this removes the attempt from all queues.
struct QueuedAttempt<'a> {
    bucket: &'a Bucket,
    demand: Demand,
    sender: PermitSender,
    /// Indexed by [`Class`].
    keys: [Option<QueueKey>; Class::COUNT],
}

impl Bucket {
    pub(crate) async fn acquire_permit(&self, demand: Demand) -> Permit {
        let (sender, mut receiver) = oneshot::channel();
        let sender = Arc::new(Mutex::new(Some(sender)));
        let mut attempt = QueuedAttempt { bucket: self, demand, sender, keys: Default::default() };
        let mut classes = InheritedClasses::get_current();
        loop {
            attempt.set_priorities(select_priorities(demand, &classes));
            tokio::select! {
                biased;
                permit = &mut receiver => {
                    let permit = permit.expect("`attempt` holds the sender until it is used");
                    attempt.keys[permit.get_priority().get_class() as usize] = None;
                    return permit;
                }
                () = classes.wait_for_change() => {}
            }
        }
    }
}

/// Returns the priority of `demand` in each class in which it must be queued.
fn select_priorities(
    demand: Demand,
    classes: &InheritedClasses,
) -> [Option<Priority>; Class::COUNT] {
    let (mut priorities, is_log) = ([None; Class::COUNT], demand.priority <= Priority::Segment);
    for class in Class::ALL.into_iter().filter(|class| !is_log && classes.contains(*class)) {
        let priority = match (class, demand.kind.is_write()) {
            (_, false) => Priority::from_class(class),
            // The upload of a run must not delay blobs, which hold commits that are being confirmed.
            (_, true) if !class.is_optional() && demand.priority > Priority::Checkpoint => {
                Priority::Checkpoint
            }
            (_, true) => continue,
        };
        priorities[priority.get_class() as usize] = Some(priority);
    }
    if is_log || !classes.is_ownerless() {
        priorities[demand.priority.get_class() as usize] = Some(demand.priority);
    }
    priorities
}

impl QueuedAttempt<'_> {
    /// Adds and removes queue entries. One that stays keeps its position.
    fn set_priorities(&mut self, priorities: [Option<Priority>; Class::COUNT]) {
        let (demand, now) = (self.demand, self.bucket.0.runtime.now());
        self.bucket.update_scheduler(demand.kind, |scheduler| {
            let channel = scheduler.get_channel(demand.kind);
            for (key, priority) in self.keys.iter_mut().zip(priorities) {
                if let Some(key) = key.take_if(|_| priority.is_none()) {
                    channel.remove_waiter(key, now);
                } else if let (None, Some(priority)) = (&key, priority) {
                    let (sender, is_inherited) = (self.sender.clone(), priority != demand.priority);
                    let demand = Demand { priority, ..demand };
                    *key = Some(channel.add_waiter(demand, is_inherited, sender, now));
                }
            }
        });
    }
}

impl Drop for QueuedAttempt<'_> {
    fn drop(&mut self) {
        if self.keys.iter().any(Option::is_some) {
            self.set_priorities([None; Class::COUNT]);
        }
    }
}
