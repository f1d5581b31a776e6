//! Runs a change of several steps so that no disconnect ends it, and no error hides its effect.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use lantern_scheduler::Class;

use crate::{
    engine::Engine,
    error::{Result, verify_corruption},
};

tokio::task_local! {
    /// Whether the change of this task has appended a record or has sent a manifest write.
    static HAS_WRITTEN: Arc<AtomicBool>;
}

/// Makes every later failure of the current task's change, if it has one, an unknown outcome.
pub(crate) fn record_write() {
    let _ = HAS_WRITTEN.try_with(|has_written| has_written.store(true, Relaxed));
}

impl Engine {
    /// Runs `change` in a task of its own. Its failure, also by the end of the epoch, is a refusal
    /// only before its first [`record_write`]. The request's deadline limits only its start: the
    /// generation or the order of a lock keeps a slow change from undoing a later one.
    pub async fn run_change<T, F>(
        self: &Arc<Self>,
        change: impl FnOnce(Arc<Self>) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.scope.get_context().check_write_deadline()?;
        let has_written = Arc::new(AtomicBool::new(false));
        let change = HAS_WRITTEN.scope(has_written.clone(), change(self.clone()));
        let result = self.scope.spawn_task(Class::Log, change).await;
        match verify_corruption(&self.log, result).await {
            Err(error) if has_written.load(Relaxed) => Err(error.mark_outcome_unknown().into()),
            result => result,
        }
    }
}
