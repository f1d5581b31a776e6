//! Handles to spawned tasks.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::task::JoinHandle;

use crate::{Donation, Inheritor};

/// Moves the caller to the end of its pool's queue, behind any task that it has just woken. If the
/// queue is empty, it continues on the same thread. `tokio::task::yield_now` would also poll the reactor.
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
///
/// From the first poll of this handle, the task inherits the priorities that its waiter has inherited.
#[derive(Debug)]
pub struct Task<T> {
    handle: Option<TaskHandle<T>>,
    inheritor: Option<Inheritor>,
    donation: Option<Box<Donation>>,
}

#[derive(Debug)]
enum TaskHandle<T> {
    Tokio(JoinHandle<T>),
    Pool(async_task::Task<T>),
}

impl<T> Task<T> {
    pub(crate) fn from_tokio(handle: JoinHandle<T>) -> Self {
        Self { handle: Some(TaskHandle::Tokio(handle)), inheritor: None, donation: None }
    }

    pub(crate) fn from_pool(task: async_task::Task<T>) -> Self {
        Self { handle: Some(TaskHandle::Pool(task)), inheritor: None, donation: None }
    }

    pub(crate) fn with_inheritor(mut self, inheritor: Inheritor) -> Self {
        self.inheritor = Some(inheritor);
        self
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
        match &self.handle {
            Some(TaskHandle::Tokio(handle)) => handle.is_finished(),
            Some(TaskHandle::Pool(task)) => task.is_finished(),
            None => true,
        }
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        if let (None, Some(inheritor)) = (&self.donation, &self.inheritor) {
            let donate = |waiter| Box::new(inheritor.add_donor(Some(waiter), 0));
            self.donation = Inheritor::get_current().map(donate);
        }
        let result = match &mut self.handle {
            Some(TaskHandle::Tokio(handle)) => ready!(Pin::new(handle).poll(context)),
            Some(TaskHandle::Pool(task)) => Ok(ready!(Pin::new(task).poll(context))),
            None => return Poll::Pending,
        };
        (self.handle, self.inheritor, self.donation) = (None, None, None);
        match result.map_err(|error| error.try_into_panic()) {
            Ok(output) => Poll::Ready(output),
            Err(Ok(payload)) => std::panic::resume_unwind(payload),
            Err(Err(_cancelled)) => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(TaskHandle::Pool(task)) = self.handle.take() {
            task.detach();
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
        // Dropping the handle of a pool's task cancels it.
        if let Some(TaskHandle::Tokio(handle)) = self.0.handle.take() {
            handle.abort();
        }
    }
}
