//! Background work of which at most one task runs at a time.

use std::sync::Arc;

use lantern_scheduler::Class;
use parking_lot::Mutex;

use crate::{error::Result, scope::TenantScope};

#[derive(Clone, Copy, PartialEq)]
enum JobState {
    Idle,
    Running,
    RepetitionRequested,
}

pub(crate) struct Job {
    name: &'static str,
    scope: Arc<TenantScope>,
    state: Arc<Mutex<JobState>>,
}

impl Job {
    pub fn new(name: &'static str, scope: &Arc<TenantScope>) -> Self {
        Self { name, scope: scope.clone(), state: Arc::new(Mutex::new(JobState::Idle)) }
    }

    pub fn is_running(&self) -> bool {
        *self.state.lock() != JobState::Idle
    }

    pub fn is_repetition_requested(&self) -> bool {
        *self.state.lock() == JobState::RepetitionRequested
    }

    /// Runs `run(target)`, unless the job is running.
    pub fn start_if_idle<T, F>(&self, target: &Arc<T>, run: impl Fn(Arc<T>) -> F + Send + 'static)
    where
        T: Send + Sync + 'static,
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.start_task(target, run, false);
    }

    /// Runs `run(target)` now or, if the job is running, once more after that.
    pub fn start_or_repeat<T, F>(&self, target: &Arc<T>, run: impl Fn(Arc<T>) -> F + Send + 'static)
    where
        T: Send + Sync + 'static,
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.start_task(target, run, true);
    }

    fn start_task<T, F>(
        &self,
        target: &Arc<T>,
        run: impl Fn(Arc<T>) -> F + Send + 'static,
        should_repeat: bool,
    ) where
        T: Send + Sync + 'static,
        F: Future<Output = Result<()>> + Send + 'static,
    {
        match &mut *self.state.lock() {
            state @ JobState::Idle => *state = JobState::Running,
            state => {
                if should_repeat {
                    *state = JobState::RepetitionRequested;
                }
                return;
            }
        }
        let (name, scope, state, target) =
            (self.name, self.scope.clone(), self.state.clone(), target.clone());
        let mut task = scope.spawn_task(Class::Log, run(target.clone()));
        self.scope.get_runtime().spawn(async move {
            loop {
                if let Err(error) = task.await {
                    scope.report_failure(name, &error);
                }
                let mut state = state.lock();
                if *state == JobState::Running {
                    *state = JobState::Idle;
                    return;
                }
                *state = JobState::Running;
                task = scope.spawn_task(Class::Log, run(target.clone()));
            }
        });
    }
}
