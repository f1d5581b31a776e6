//! Handles to spawned tasks.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::task::JoinHandle;

/// Lets the task that the caller has just woken run on this thread, and the caller on any thread.
///
/// Tokio puts a woken task into the waking thread's LIFO slot, which no other thread steals from.
/// `tokio::task::yield_now` would free the thread too, but keeps the caller in a list that cannot
/// be stolen from either.
pub async fn yield_to_woken_task() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// A spawned task. Awaiting it gives its output or resumes its panic; dropping it detaches it.
///
/// A task is cancelled only through its own handle, which is then consumed, or together with its
/// whole process. Awaiting a task of a terminated process never completes.
#[derive(Debug)]
pub struct Task<T>(Option<JoinHandle<T>>);

impl<T> Task<T> {
    pub(crate) fn new(handle: JoinHandle<T>) -> Self {
        Self(Some(handle))
    }

    /// Cancels the task at its next await.
    pub fn abort(self) {
        drop(self.abort_on_drop());
    }

    /// Ties the lifetime of the task to the returned handle.
    pub fn abort_on_drop(self) -> AbortOnDrop<T> {
        AbortOnDrop(self)
    }

    /// Returns whether the task has completed, panicked or been cancelled.
    pub fn is_finished(&self) -> bool {
        self.0.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Some(handle) = &mut self.0 else { return Poll::Pending };
        let result = ready!(Pin::new(handle).poll(context));
        self.0 = None;
        match result.map_err(|error| error.try_into_panic()) {
            Ok(output) => Poll::Ready(output),
            Err(Ok(payload)) => std::panic::resume_unwind(payload),
            Err(Err(_cancelled)) => Poll::Pending,
        }
    }
}

/// A [`Task`] that is cancelled when this handle is dropped.
#[derive(Debug)]
pub struct AbortOnDrop<T>(Task<T>);

impl<T> AbortOnDrop<T> {
    /// Returns whether the task has completed or panicked.
    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl<T> Future for AbortOnDrop<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        Pin::new(&mut self.0).poll(context)
    }
}

impl<T> Drop for AbortOnDrop<T> {
    fn drop(&mut self) {
        if let Some(handle) = &self.0.0 {
            handle.abort();
        }
    }
}
