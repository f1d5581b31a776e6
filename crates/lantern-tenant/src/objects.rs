//! Reference counts of bucket objects, and their deletion.
//!
//! An object is deleted when two things are true: a manifest write that is known to have won does
//! not name it ([`ObjectSet::unlink_except`]), and the last [`ObjectSet`] that holds it, which
//! every reader keeps beside its snapshot, has been dropped.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_bucket::Priority;
use lantern_cache::Cache;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::counters::Counters;

/// Takes the keys that any tenant of a node wants deleted.
pub(crate) type DeletionQueue = mpsc::UnboundedSender<DeletionRequest>;

pub(crate) enum DeletionRequest {
    Key(String),
    /// Is dropped once all earlier keys with this prefix have been deleted.
    Barrier(String, oneshot::Sender<()>),
}

/// Deletes queued keys in bulk, `interval` after the first of them arrives, until the queue closes.
/// A flush request ends the wait, and is dropped after the attempt.
pub(crate) async fn delete_queued_objects(
    mut queue: mpsc::UnboundedReceiver<DeletionRequest>,
    mut flush_requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
    cache: Cache,
    interval: Duration,
    counters: Arc<Counters>,
) {
    let (mut keys, mut barriers) = (Vec::new(), Vec::new());
    loop {
        let mut requests = Vec::new();
        let wait_for_keys = async {
            let is_open = !keys.is_empty() || queue.recv_many(&mut requests, usize::MAX).await > 0;
            tokio::time::sleep(interval).await;
            is_open
        };
        let _flush_request = tokio::select! {
            biased;
            Some(request) = flush_requests.recv() => Some(request),
            is_open = wait_for_keys => if is_open { None } else { return },
        };
        let mut failed_keys = std::mem::take(&mut keys);
        for request in requests.into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok())) {
            match request {
                DeletionRequest::Key(key) => keys.push(key),
                DeletionRequest::Barrier(prefix, sender) => barriers.push((prefix, sender)),
            }
        }
        // The store may refuse some keys permanently, so new keys precede them.
        keys.append(&mut failed_keys);
        for key in &keys {
            cache.remove_object(key).await;
        }
        let key_count = keys.len();
        let result = cache.get_bucket().delete_pending_keys(&mut keys, Priority::Background).await;
        counters.deleted_object_count.fetch_add((key_count - keys.len()) as u64, Relaxed);
        barriers.retain(|(prefix, _)| keys.iter().any(|key| key.starts_with(prefix)));
        match result {
            Ok(()) => {}
            Err(_) if queue.is_closed() => return,
            Err(error) => {
                tracing::warn!(%error, key_count = keys.len(), "deletion will be retried")
            }
        }
    }
}

struct TrackedObject {
    key: String,
    is_unlinked: AtomicBool,
    deletion_queue: DeletionQueue,
}

impl Drop for TrackedObject {
    fn drop(&mut self) {
        if *self.is_unlinked.get_mut() {
            // The queue is closed only when the process ends; the object is then an orphan.
            let _ = self.deletion_queue.send(DeletionRequest::Key(std::mem::take(&mut self.key)));
        }
    }
}

/// Objects that are not deleted while this value, or a clone of it, exists.
#[derive(Clone, Default)]
pub(crate) struct ObjectSet {
    /// Sorted by key.
    objects: Arc<[Arc<TrackedObject>]>,
}

impl ObjectSet {
    pub fn iterate_keys(&self) -> impl Iterator<Item = &str> {
        self.objects.iter().map(|object| object.key.as_str())
    }

    /// Marks for deletion the members that are not in `linked`, the objects of the last manifest.
    pub fn unlink_except(&self, linked: &ObjectSet) {
        for object in self.objects.iter() {
            if linked.objects.binary_search_by(|other| other.key.cmp(&object.key)).is_err() {
                object.is_unlinked.store(true, Relaxed);
            }
        }
    }
}

/// The objects of one tenant that some [`ObjectSet`] holds.
pub(crate) struct ObjectRegistry {
    objects: Mutex<BTreeMap<String, Weak<TrackedObject>>>,
    deletion_queue: DeletionQueue,
}

impl ObjectRegistry {
    pub fn new(deletion_queue: DeletionQueue) -> Self {
        Self { objects: Mutex::default(), deletion_queue }
    }

    /// Completes once the objects under `prefix` that are queued now have been deleted.
    pub async fn wait_for_deletions(&self, prefix: String) {
        let (barrier, completion) = oneshot::channel();
        drop(self.deletion_queue.send(DeletionRequest::Barrier(prefix, barrier)));
        let _ = completion.await;
    }

    pub fn list_keys(&self) -> Vec<String> {
        let objects = self.objects.lock();
        objects
            .iter()
            .filter(|(_, object)| object.strong_count() > 0)
            .map(|(key, _)| key.clone())
            .collect()
    }

    /// Returns the keys of the objects that only readers keep from being deleted.
    pub fn list_unlinked_keys(&self) -> Vec<String> {
        let objects = self.objects.lock();
        (objects.values().filter_map(Weak::upgrade))
            .filter(|object| object.is_unlinked.load(Relaxed))
            .map(|object| object.key.clone())
            .collect()
    }

    pub fn hold_objects(&self, keys: impl IntoIterator<Item = impl Into<String>>) -> ObjectSet {
        let mut keys: Vec<String> = keys.into_iter().map(Into::into).collect();
        keys.sort_unstable();
        keys.dedup();
        let mut objects = self.objects.lock();
        objects.retain(|_, object| object.strong_count() > 0);
        let hold_object = |key: String| {
            objects.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
                let object = Arc::new(TrackedObject {
                    key: key.clone(),
                    is_unlinked: AtomicBool::new(false),
                    deletion_queue: self.deletion_queue.clone(),
                });
                objects.insert(key, Arc::downgrade(&object));
                object
            })
        };
        ObjectSet { objects: keys.into_iter().map(hold_object).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn object_is_deleted_once_it_is_unlinked_and_has_no_reader() {
        let (sender, mut deleted_keys) = mpsc::unbounded_channel();
        let registry = ObjectRegistry::new(sender);
        let old_manifest = registry.hold_objects(["read", "kept", "unread"]);
        let reader = registry.hold_objects(["read"]);
        let new_manifest = registry.hold_objects(["kept"]);
        old_manifest.unlink_except(&new_manifest);
        drop(old_manifest);
        assert!(
            matches!(deleted_keys.try_recv(), Ok(DeletionRequest::Key(key)) if key == "unread")
        );
        assert!(deleted_keys.is_empty());

        drop((reader, new_manifest));
        assert!(matches!(deleted_keys.try_recv(), Ok(DeletionRequest::Key(key)) if key == "read"));
        assert!(deleted_keys.is_empty());
    }
}
