//! Runs tasks on the query and background pools, and charges them the time that their polls take.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::Poll,
};

use lantern_runtime::{Pool, Runtime, Task, yield_to_woken_task};

use crate::{
    Class, WorkContext,
    cpu_times::{CpuMeter, CpuTimes},
    threads::{GroupKey, PoolThreads, Registration},
    time_slice::run_time_slice,
};

/// What is known about the CPU time of a task before it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TaskSize {
    /// About one time slice, such as a point read. It precedes its tenant's other tasks.
    Short,
    /// Depends on stored data.
    Unbounded,
    /// Has long polls, such as the parsing of megabytes, so it runs on the background pool.
    Bulk,
    /// Short work that the I/O threads do themselves unless they are saturated. It runs on the
    /// background pool, so that they keep the CPU time for refusals (journal/scheduler.md).
    Offloaded,
}

impl TaskSize {
    pub(crate) fn is_short(self) -> bool {
        matches!(self, Self::Short | Self::Offloaded)
    }
}

/// Shares the CPU time of a node among classes and tenants. Clones are cheap.
#[derive(Clone)]
pub struct CpuScheduler {
    runtime: Runtime,
    query_threads: Arc<PoolThreads>,
    background_threads: Arc<PoolThreads>,
    meter: Arc<CpuMeter>,
}

impl CpuScheduler {
    pub fn new(runtime: Runtime) -> Self {
        let query_threads = PoolThreads::new(&runtime, Pool::Query);
        let background_threads = PoolThreads::new(&runtime, Pool::Background);
        Self { runtime, query_threads, background_threads, meter: Arc::default() }
    }

    /// Returns whether a request should be admitted, which it is unless tasks of the same tenant,
    /// class and size have a persistent backlog.
    pub fn admit_task(&self, context: WorkContext, size: TaskSize) -> bool {
        let (_, threads, group) = self.select_pool(context, size);
        threads.admit_task(group)
    }

    /// Returns the CPU time that each tenant has used since the previous call.
    pub fn take_cpu_times(&self) -> CpuTimes {
        self.meter.take_times()
    }

    /// Runs `future` on the calling thread, unscheduled, and adds its time to the current tenant's.
    pub fn measure_polls<F: Future>(
        &self,
        mut future: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |task_context| {
            let (context, start_time) = (WorkContext::get_current(), self.runtime.now());
            let poll = future.as_mut().poll(task_context);
            self.meter.record_poll(
                context.tenant,
                context.class,
                self.runtime.now().saturating_sub(start_time),
            );
            poll
        })
    }

    /// Returns the number of tasks of `size` that wait for a thread.
    pub fn count_waiting_tasks(&self, size: TaskSize) -> usize {
        self.query_threads.count_waiting_tasks(size)
            + self.background_threads.count_waiting_tasks(size)
    }

    /// Runs `future` with `context`. Each poll waits in the fair queue, except for [`Class::Log`]
    /// and within a [`CriticalSection`](crate::CriticalSection).
    pub fn spawn<F>(&self, context: WorkContext, size: TaskSize, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let (pool, threads, group) = self.select_pool(context, size);
        let mut registration = Registration::new(threads.clone(), group);
        let (runtime, meter) = (self.runtime.clone(), self.meter.clone());
        self.runtime.spawn_on(pool, async move {
            let mut future = pin!(context.attach_to(future));
            loop {
                let start_time = registration.acquire_thread().await;
                runtime.simulate_poll_time().await;
                let (poll, has_yielded) = poll_fn(|task_context| {
                    let poll = || future.as_mut().poll(task_context);
                    Poll::Ready(run_time_slice(&runtime, &registration.task, start_time, poll))
                })
                .await;
                meter.record_poll(
                    context.tenant,
                    context.class,
                    runtime.now().saturating_sub(start_time),
                );
                if let Poll::Ready(output) = poll {
                    return output;
                }
                // Tokio defers the wake-up of a task that has exhausted its cooperative budget.
                let is_out_of_budget = !tokio::task::coop::has_budget_remaining();
                registration.release_thread(has_yielded || is_out_of_budget);
                match is_out_of_budget {
                    true => yield_to_woken_task().await,
                    // `future` has registered this task's waker.
                    false => futures::pending!(),
                }
            }
        })
    }

    fn select_pool(
        &self,
        context: WorkContext,
        size: TaskSize,
    ) -> (Pool, &Arc<PoolThreads>, GroupKey) {
        let group = GroupKey { tenant: context.tenant, class: context.class, size };
        match context.class > Class::Query || matches!(size, TaskSize::Bulk | TaskSize::Offloaded) {
            true => (Pool::Background, &self.background_threads, group),
            false => (Pool::Query, &self.query_threads, group),
        }
    }
}

#[cfg(test)]
mod tests;
