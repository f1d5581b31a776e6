//! Tracks whether a change of several steps has written anything, so that no error hides its effect.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

tokio::task_local! {
    /// Whether the change of this task has appended a record or has sent a manifest write.
    static HAS_WRITTEN: Arc<AtomicBool>;
}

/// Makes every later failure of the current task's change, if it has one, an unknown outcome.
pub(crate) fn record_write() {
    let _ = HAS_WRITTEN.try_with(|has_written| has_written.store(true, Relaxed));
}

/// Returns `change` with a flag that its first [`record_write`] sets.
pub(crate) fn track_writes<F: Future>(
    change: F,
) -> (impl Future<Output = F::Output>, Arc<AtomicBool>) {
    let has_written = Arc::new(AtomicBool::new(false));
    (HAS_WRITTEN.scope(has_written.clone(), change), has_written)
}
