//! Runs tasks on the write and compute pools, through one queue, and charges them the CPU time of their polls.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use lantern_api::{ApiError, Gate};
use lantern_runtime::{Inheritor, Runtime, Task, hand_over_thread, yield_to_woken_task};

use crate::{
    Class, WorkContext,
    cpu_times::CpuTimes,
    threads::{GroupKey, PoolThreads, Registration},
    time_slice::run_time_slice,
};

/// What is known about the CPU time of a task before it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TaskSize {
    /// Much less than is usual in its class, such as a point read. It precedes its tenant's other tasks.
    Short,
    /// Depends on stored data.
    Unbounded,
    /// Has long polls, such as the parsing of megabytes.
    Bulk,
}

/// How checkpoints share the cores with queries, warming and merges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CheckpointPriority {
    /// By the weights of their classes.
    Fair,
    /// Checkpoints precede all other work on three quarters of the cores.
    Urgent,
    /// In addition, merges get only cores that no other work needs, and so do queries beyond a quarter of
    /// the CPU time.
    Exclusive,
}

/// What one class uses of the CPU.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuUsage {
    /// Since the start of the process.
    pub cpu_time: Duration,
    /// The tasks that wait for a thread.
    pub queue_length: usize,
}

impl Class {
    /// Returns the refusal of a request of this class by `gate`, which is `Cpu` or `BucketReads`.
    pub fn report_exceeded_share(self, gate: Gate) -> ApiError {
        let requests = if self == Self::Commit { "commits" } else { "queries" };
        let resource = if gate == Gate::Cpu { "CPU time" } else { "reads from the bucket" };
        let message = format!("the tenant's {requests} exceed its share of the node's {resource}");
        ApiError::overloaded(gate, message)
    }
}

/// Shares the CPU time of a node among classes and tenants. Clones are cheap.
#[derive(Clone)]
pub struct CpuScheduler {
    runtime: Runtime,
    threads: Arc<PoolThreads>,
}

impl CpuScheduler {
    pub fn new(runtime: Runtime) -> Self {
        Self { threads: PoolThreads::new(&runtime), runtime }
    }

    /// Returns whether a request should be admitted, which it is unless tasks of the same tenant,
    /// class and size have a persistent backlog.
    pub fn admit_task(&self, context: WorkContext, size: TaskSize) -> bool {
        self.threads.admit_task(GroupKey::new(context, size))
    }

    pub fn set_checkpoint_priority(&self, priority: CheckpointPriority) {
        self.threads.set_checkpoint_priority(priority);
    }

    /// Counts `cpu_time` of work that has run outside the queue towards the share of `context`.
    pub fn charge_cpu_time(&self, context: WorkContext, cpu_time: Duration) {
        self.threads.charge_cpu_time(context.tenant, context.class, cpu_time);
    }

    /// Returns the CPU time that each tenant has used since the previous call.
    pub fn take_cpu_times(&self) -> CpuTimes {
        self.threads.take_cpu_times()
    }

    /// Returns an array that is indexed by [`Class`].
    pub fn get_usage(&self) -> [CpuUsage; Class::COUNT] {
        self.threads.get_usage()
    }

    /// Runs `future` with `context`. Each poll waits in the fair queue, except for [`Class::Log`]
    /// and within a [`CriticalSection`](crate::CriticalSection).
    pub fn spawn<F>(&self, context: WorkContext, size: TaskSize, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let pool = GroupKey::new(context, size).select_pool();
        self.runtime.spawn_on(pool, self.run_polls(context, size, future))
    }

    fn run_polls<F: Future>(
        &self,
        context: WorkContext,
        size: TaskSize,
        future: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let mut registration =
            Registration::new(self.threads.clone(), GroupKey::new(context, size));
        let runtime = self.runtime.clone();
        async move {
            let mut future = pin!(context.attach_to(future));
            let _donation = registration.task.inheritor.add_donor(Inheritor::get_current(), 0);
            loop {
                registration.acquire_thread().await;
                let start_time = runtime.now();
                runtime.simulate_poll_time().await;
                let (poll, has_yielded) = poll_fn(|task_context| {
                    let poll = || future.as_mut().poll(task_context);
                    Poll::Ready(run_time_slice(&runtime, &registration.task, context.class, poll))
                })
                .await;
                registration.record_poll(runtime.measure_poll(start_time));
                if let Poll::Ready(output) = poll {
                    hand_over_thread(|| drop(registration));
                    return output;
                }
                // Tokio defers the wake-up of a task that has exhausted its cooperative budget.
                let is_runnable = has_yielded || !tokio::task::coop::has_budget_remaining();
                hand_over_thread(|| registration.release_thread(is_runnable));
                match is_runnable {
                    // It has requested a thread, so it must run again. `future` may have yielded to
                    // another waker, as within `now_or_never`.
                    true => yield_to_woken_task().await,
                    // `future` has registered this task's waker.
                    false => futures::pending!(),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
