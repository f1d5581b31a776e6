//! Runs the blocking operations that one poll starts on one thread, and wakes their callers once.
//!
//! The rows of a search are in about ten files. The query has already tried each read without blocking, which
//! starts its I/O, so the device reads them in parallel and all that remains is to wait. A thread for each
//! file would cost two wake-ups for each, and the query would wait for the slowest of them. So the operations
//! are collected until the poll returns. One thread then runs them in sequence, and delivers the outputs
//! after the last one.
//!
//! Each thread collects its own batch, so that a long poll does not delay the operations of other threads.

use std::{
    collections::hash_map::Entry,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    thread::ThreadId,
};

use futures::FutureExt;
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Runs an operation, and returns the function that delivers its output.
type Operation = Box<dyn FnOnce() -> Box<dyn FnOnce()> + Send>;

#[derive(Clone, Default)]
pub(crate) struct BlockingBatches(Arc<Mutex<foldhash::HashMap<ThreadId, Vec<Operation>>>>);

impl BlockingBatches {
    /// Like [`Runtime::run_blocking`], but `operation` shares a thread with the others of the current poll.
    pub(crate) async fn run_operation<T: Send + 'static>(
        &self,
        runtime: &Runtime,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // A simulated runtime has no threads, and runs a blocking operation inline.
        if runtime.is_simulated() {
            return operation();
        }
        let (sender, receiver) = oneshot::channel();
        self.add_operation(
            runtime,
            Box::new(move || {
                let output = catch_unwind(AssertUnwindSafe(operation));
                Box::new(move || drop(sender.send(output)))
            }),
        );
        match receiver.await {
            Ok(output) => output.unwrap_or_else(|payload| resume_unwind(payload)),
            // The sender is dropped without an output only when the process is terminating.
            Err(_) => std::future::pending().await,
        }
    }

    fn add_operation(&self, runtime: &Runtime, operation: Operation) {
        let thread_id = std::thread::current().id();
        match self.0.lock().entry(thread_id) {
            Entry::Occupied(batch) => return batch.into_mut().push(operation),
            Entry::Vacant(entry) => drop(entry.insert(vec![operation])),
        }
        let (batches, batch_runtime) = (self.clone(), runtime.clone());
        runtime.call_after_poll(move || {
            let operations = batches.0.lock().remove(&thread_id).unwrap_or_default();
            let run_batch = move || {
                let deliveries = Vec::from_iter(operations.into_iter().map(|run| run()));
                deliveries.into_iter().for_each(|deliver| deliver());
            };
            // The first poll starts the thread, which continues when the future is dropped.
            batch_runtime.run_blocking(run_batch).now_or_never();
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::{join, join_all};

    use super::*;

    #[tokio::test]
    async fn operations_of_one_poll_share_a_thread_and_finish_before_the_first_output() {
        let (runtime, batches) = (Runtime::from_current(), BlockingBatches::default());
        for _ in 0..3 {
            let finished_count = Arc::new(AtomicUsize::new(0));
            let run_operation = async |_| {
                let counter = finished_count.clone();
                let operation =
                    move || (counter.fetch_add(1, Relaxed), std::thread::current().id());
                let output = batches.run_operation(&runtime, operation).await;
                assert_eq!(finished_count.load(Relaxed), 10);
                output
            };
            let outputs = join_all((0..10).map(run_operation)).await;
            let thread_id = outputs[0].1;
            assert_ne!(thread_id, std::thread::current().id());
            assert_eq!(outputs, Vec::from_iter((0..10).map(|index| (index, thread_id))));
        }
    }

    #[tokio::test]
    async fn blocked_batch_does_not_delay_the_next_one() {
        let (runtime, batches) = (Runtime::from_current(), BlockingBatches::default());
        let (start_sender, start_receiver) = oneshot::channel();
        let (value_sender, value_receiver) = std::sync::mpsc::channel();
        let blocked_operation = batches.run_operation(&runtime, move || {
            start_sender.send(()).unwrap();
            value_receiver.recv().unwrap()
        });
        let next_operation = async {
            start_receiver.await.unwrap();
            value_sender.send(batches.run_operation(&runtime, || 7).await).unwrap();
        };
        assert_eq!(join(blocked_operation, next_operation).await.0, 7);
    }

    #[tokio::test]
    async fn panic_reaches_only_the_caller_of_its_operation() {
        let (runtime, batches) = (Runtime::from_current(), BlockingBatches::default());
        let failing_operation = batches.run_operation(&runtime, || panic!("expected by the test"));
        let (result, output): (Result<(), _>, _) = join(
            AssertUnwindSafe(failing_operation).catch_unwind(),
            batches.run_operation(&runtime, || 7),
        )
        .await;
        assert_eq!((result.is_err(), output), (true, 7));
    }
}
