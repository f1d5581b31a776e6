//! Runs blocking disk operations with a timeout, so that a hung disk blocks no caller for long.

use std::{io, sync::Arc, time::Duration};

use futures::FutureExt;
use lantern_runtime::Runtime;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::{sync::Semaphore, task::coop::unconstrained};

const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);

/// The two queues of a cache leave a quarter of Tokio's 512 blocking threads, which DNS lookups need.
const MAX_THREAD_COUNT: usize = 192;

pub(crate) struct DiskQueue {
    runtime: Runtime,
    thread_permits: Semaphore,
    /// The operations that have exceeded [`OPERATION_TIMEOUT`] and have not finished.
    overdue_count: AtomicUsize,
}

impl DiskQueue {
    pub(crate) fn new(runtime: &Runtime) -> Arc<Self> {
        let thread_permits = Semaphore::new(MAX_THREAD_COUNT);
        Arc::new(Self { runtime: runtime.clone(), thread_permits, overdue_count: 0.into() })
    }

    /// Like [`Self::start_operation`], but skips `operation` while another one is overdue.
    pub(crate) async fn try_operation<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let output = match self.overdue_count.load(Relaxed) {
            0 => self.start_operation(operation).await,
            _ => None,
        };
        output.ok_or_else(|| {
            let message = format!("a disk operation has taken more than {OPERATION_TIMEOUT:?}");
            io::Error::new(io::ErrorKind::TimedOut, message)
        })
    }

    /// Starts `operation`, which finishes even if the future is dropped. The future returns `None`
    /// after [`OPERATION_TIMEOUT`], or at once if another operation is overdue.
    pub(crate) fn start_operation<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> {
        let (queue, (sender, receiver)) = (self.clone(), futures::channel::oneshot::channel());
        let mut execution = Box::pin(async move {
            let _permit = unconstrained(queue.thread_permits.acquire()).await;
            queue.runtime.run_blocking(operation).await
        });
        // A simulated runtime has finished by now, and needs no task.
        if let Some(output) = execution.as_mut().now_or_never() {
            let _ = sender.send(output);
        } else {
            let queue = self.clone();
            let sender = (self.overdue_count.load(Relaxed) == 0).then_some(sender);
            self.runtime.spawn(async move {
                match tokio::time::timeout(OPERATION_TIMEOUT, &mut execution).await {
                    Ok(output) => drop(sender.map(|sender| sender.send(output))),
                    Err(_) => {
                        queue.overdue_count.fetch_add(1, Relaxed);
                        drop(sender);
                        execution.await;
                        queue.overdue_count.fetch_sub(1, Relaxed);
                    }
                }
            });
        }
        receiver.map(Result::ok)
    }
}
