//! Runs a tenant's tasks through the node's CPU scheduler.
//!
//! Commits and queries have their own classes. Tasks that only coordinate take locks that requests
//! wait for, so they run as [`Class::Log`], which is never queued, and spawn their builds apart.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use lantern_api::{ApiError, ErrorCode};
use lantern_runtime::{AbortOnDrop, Task};
use lantern_scheduler::{Class, MemoryAccount, TaskSize, WorkContext};

use crate::{TenantError, engine::Engine, error::Result};

impl Engine {
    /// Fails with `overloaded` if the tenant's tasks of `class` and `size` have a persistent backlog.
    pub fn admit_task(&self, class: Class, size: TaskSize) -> Result<()> {
        if self.context.cpu.admit_task(WorkContext::new(class, self.tenant_key), size) {
            return Ok(());
        }
        let requests = if class == Class::Commit { "commits" } else { "queries" };
        let message = format!("the tenant's {requests} exceed its share of the node's CPU time");
        Err(ApiError::new(ErrorCode::Overloaded, message).into())
    }

    /// Runs `future` as a part of the current request, whose deadline and memory account it inherits.
    pub fn spawn_request_task<T: Send + 'static>(
        &self,
        class: Class,
        size: TaskSize,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> AbortOnDrop<Result<T>> {
        let context = WorkContext { class, tenant: self.tenant_key, ..WorkContext::get_current() };
        let future = MemoryAccount::get_current().attach_to(future);
        self.spawn_with_context(context, size, future).abort_on_drop()
    }

    /// Runs `future` without a deadline.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        class: Class,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Task<Result<T>> {
        self.spawn_with_context(
            WorkContext::new(class, self.tenant_key),
            TaskSize::Unbounded,
            future,
        )
    }

    /// Runs `future` until the tenant stops. A panic becomes an `internal` error.
    fn spawn_with_context<T: Send + 'static>(
        &self,
        context: WorkContext,
        size: TaskSize,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Task<Result<T>> {
        let cancellation = self.cancellation.clone();
        let future = AssertUnwindSafe(Box::pin(future)).catch_unwind();
        self.context.cpu.spawn(context, size, async move {
            tokio::select! {
                biased;
                () = cancellation.cancelled() => Err(TenantError::NotOwner),
                result = future => result.unwrap_or_else(|_| {
                    Err(ApiError::new(ErrorCode::Internal, "a task of the tenant panicked").into())
                }),
            }
        })
    }
}
