//! Runs the streams of an HTTP/2 connection inside the connection's task.
//!
//! With a task for each stream, most requests wake a second I/O thread, and each reply wakes the
//! connection for a socket write of its own. Here a confirmed segment wakes one task, which sends
//! up to [`MAX_REPLY_COUNT`] replies in one write. See `journal/commit-cpu.md`.

use std::{
    future::poll_fn,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU8, Ordering::AcqRel},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, maybe_done},
    stream::FuturesUnordered,
    task::AtomicWaker,
};
use lantern_runtime::Runtime;
use tokio::task::coop::unconstrained;

/// If more requests than this arrive together, one thread is not keeping up with the connection, so
/// the others get tasks of their own.
const MAX_NEW_STREAM_COUNT: usize = 8;

/// The task writes and yields after this many replies, which take about 0.25 ms. When a slow segment
/// confirms the later ones too, its commits then do not wait for the replies to theirs.
const MAX_REPLY_COUNT: usize = 16;

/// The task also yields after polling the connection and its streams this many times.
const MAX_ROUND_COUNT: usize = 4;

/// Collects the streams that a connection accepts.
#[derive(Clone)]
pub(crate) struct StreamExecutor(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>, Runtime);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        let mut new_streams = self.0.lock().expect("no holder of the lock panics");
        if new_streams.len() < MAX_NEW_STREAM_COUNT {
            // Tokio's budget is for one task, and the connection may have used it up.
            new_streams
                .push(AssertUnwindSafe(unconstrained(stream)).catch_unwind().map(drop).boxed());
        } else {
            self.1.spawn(stream);
        }
    }
}

impl StreamExecutor {
    pub(crate) fn new(runtime: &Runtime) -> Self {
        Self(Arc::default(), runtime.clone())
    }

    /// Runs `connection`, which must use this executor, and its streams until all have ended.
    pub(crate) async fn run_connection<F: Future>(self, connection: F) -> F::Output {
        let (mut connection, mut streams) = (pin!(maybe_done(connection)), FuturesUnordered::new());
        let signal = Arc::new(WakeSignal::default());
        let waker = Waker::from(signal.clone());
        poll_fn(|task_context| {
            signal.task.register(task_context.waker());
            let context = &mut Context::from_waker(&waker);
            let mut reply_count = 0;
            for _ in 0..MAX_ROUND_COUNT {
                signal.state.swap(POLLING, AcqRel);
                poll_streams(&mut streams, &mut reply_count, context);
                let _ = connection.as_mut().poll(context);
                streams.extend(self.0.lock().expect("no holder of the lock panics").drain(..));
                if reply_count == MAX_REPLY_COUNT {
                    break;
                }
                poll_streams(&mut streams, &mut reply_count, context);
                if streams.is_empty()
                    && let Some(output) = connection.as_mut().take_output()
                {
                    return Poll::Ready(output);
                }
                if signal.state.fetch_and(WOKEN, AcqRel) == POLLING && reply_count < MAX_REPLY_COUNT
                {
                    return Poll::Pending;
                }
            }
            signal.task.wake();
            Poll::Pending
        })
        .await
    }
}

/// Polls the woken `streams` in the order of their wake-ups, and counts those that end.
fn poll_streams(
    streams: &mut FuturesUnordered<BoxFuture<()>>,
    reply_count: &mut usize,
    context: &mut Context,
) {
    while *reply_count < MAX_REPLY_COUNT
        && streams.poll_next_unpin(context) == Poll::Ready(Some(()))
    {
        *reply_count += 1;
    }
}

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

/// Wakes `task` unless it is running, so that it does not pass through its pool's queue for each round.
#[derive(Default)]
struct WakeSignal {
    /// The flags [`POLLING`] and [`WOKEN`].
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        if self.state.fetch_or(WOKEN, AcqRel) == 0 {
            self.task.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use hyper::rt::Executor;
    use tokio::sync::{mpsc, watch};

    use super::*;

    #[tokio::test]
    async fn connection_gets_the_replies_of_one_event_in_full_batches() {
        let (executor, confirmation) =
            (StreamExecutor::new(&Runtime::from_current()), watch::Sender::new(()));
        let connection = executor.clone().run_connection(async {
            let (sender, mut receiver) = mpsc::unbounded_channel();
            for _ in 0..20 * MAX_REPLY_COUNT {
                let (sender, mut confirmation) = (sender.clone(), confirmation.subscribe());
                executor.execute(async move { sender.send(confirmation.changed().await).unwrap() });
                tokio::task::yield_now().await;
            }
            tokio::spawn(async move { confirmation.send(()) });
            drop(sender);
            let mut batch_sizes = Vec::new();
            while let size @ 1.. = receiver.recv_many(&mut Vec::new(), usize::MAX).await {
                batch_sizes.push(size);
            }
            batch_sizes
        });
        assert_eq!(connection.await, [MAX_REPLY_COUNT; 20]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn burst_gets_other_tasks_and_a_panic_ends_only_its_stream() {
        let executor = StreamExecutor::new(&Runtime::from_current());
        let connection = executor.clone().run_connection(async move {
            let (sender, mut receiver) = mpsc::unbounded_channel();
            executor.execute(async { panic!("defect in a handler") });
            for sender in vec![sender; 100] {
                executor.execute(async move { sender.send(tokio::task::id()).unwrap() });
            }
            let mut counts = [0, 0];
            while let Some(task_id) = receiver.recv().await {
                counts[usize::from(task_id == tokio::task::id())] += 1;
            }
            counts
        });
        let inline_count = MAX_NEW_STREAM_COUNT - 1;
        assert_eq!(tokio::spawn(connection).await.unwrap(), [100 - inline_count, inline_count]);
    }
}
