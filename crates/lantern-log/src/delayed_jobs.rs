//! Runs many background jobs after their delays, a bounded number at a time.
//!
//! A sleeping task takes kilobytes, and a node may have a collection pending for each of 100,000
//! deleted tenants. A job that waits here is only its closure, and gets its future and its task when
//! it starts.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use lantern_runtime::Runtime;
use tokio::{
    sync::{Semaphore, mpsc},
    time::sleep,
};

type Job = Box<dyn FnOnce() -> BoxFuture<'static, ()> + Send>;

/// Starts jobs in the order of their due times.
pub struct DelayedJobs {
    runtime: Runtime,
    max_running_count: usize,
    /// The first job starts the dispatcher. That task owns the jobs, since they may own this value.
    sender: OnceLock<mpsc::UnboundedSender<(Duration, Job)>>,
}

impl DelayedJobs {
    pub fn new(runtime: Runtime, max_running_count: usize) -> Self {
        Self { runtime, max_running_count, sender: OnceLock::new() }
    }

    /// Runs `job` after `delay`, as soon as fewer than `max_running_count` jobs are running.
    pub fn schedule_job<F: Future<Output = ()> + Send + 'static>(
        &self,
        delay: Duration,
        job: impl FnOnce() -> F + Send + 'static,
    ) {
        let sender = self.sender.get_or_init(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let permits = Arc::new(Semaphore::new(self.max_running_count));
            self.runtime.spawn(dispatch_jobs(self.runtime.clone(), receiver, permits));
            sender
        });
        // The dispatcher is gone only when the process is terminating.
        let _ = sender.send((self.runtime.now() + delay, Box::new(move || job().boxed())));
    }
}

async fn dispatch_jobs(
    runtime: Runtime,
    mut receiver: mpsc::UnboundedReceiver<(Duration, Job)>,
    permits: Arc<Semaphore>,
) {
    let (mut jobs, mut next_id) = (BTreeMap::<(Duration, u64), Job>::new(), 0);
    loop {
        let due_time = jobs.first_key_value().map(|((due_time, _), _)| *due_time);
        let wait_for_start = async {
            let delay = due_time?.saturating_sub(runtime.now());
            if !delay.is_zero() {
                sleep(delay).await;
            }
            permits.clone().acquire_owned().await.ok()
        };
        tokio::select! {
            biased;
            Some(permit) = wait_for_start => {
                let (_, job) = jobs.pop_first().expect("a job is due");
                runtime.spawn(job().map(move |()| drop(permit)));
            }
            Some((due_time, job)) = receiver.recv() => {
                jobs.insert((due_time, next_id), job);
                next_id += 1;
            }
            else => return,
        }
    }
}
