//! Applies confirmed records, and answers reads.
//!
//! A deposed owner could answer from stale memory, so every reply, errors included, waits for a
//! barrier or is covered by the read lease.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Position, QueryRequest, QueryResponse};
use lantern_query::{DEFAULT_MEMORY_LIMIT, QueryContext, execute_request, get_cursor_position};
use lantern_runtime::yield_to_woken_task;
use lantern_scheduler::{CriticalSection, yield_if_due};
use tokio::sync::MutexGuard;

use crate::{
    engine::{Engine, View},
    error::Result,
    record::decode_record,
};

impl View {
    /// Returns the view after `records`, which follow its position.
    pub async fn apply_records(mut self, records: &[(Position, Bytes)]) -> Result<Self> {
        let mut changes = Vec::with_capacity(records.len());
        for (position, record) in records {
            let change = decode_record(*position, record)?;
            if !change.effects.is_empty() {
                self.last_write_position = *position;
            }
            self.record_bytes += record.len() as u64;
            changes.push(change);
        }
        self.snapshot = self.snapshot.apply(&changes).await?;
        Ok(self)
    }
}

impl Engine {
    /// Returns a view of at least every record that is confirmed now.
    pub async fn apply_confirmed(&self) -> Result<View> {
        let confirmed_position = self.log.get_confirmed_position();
        let view = self.get_view();
        if view.get_position() >= confirmed_position {
            return Ok(view);
        }
        drop(view);
        let section = CriticalSection::enter();
        let (guard, view) = Box::pin(self.lock_confirmed_view()).await?;
        drop(guard);
        // Unlocking passes the lock to the next waiter, which cannot run before this task yields.
        // Without the yield, queries that once queue here go on running one at a time.
        if self.view_lock.try_lock().is_err() {
            yield_to_woken_task().await;
        }
        drop(section);
        yield_if_due().await;
        Ok(view)
    }

    /// Like [`Self::apply_confirmed`]; the view stays the tenant's until the guard is dropped.
    pub async fn lock_confirmed_view(&self) -> Result<(MutexGuard<'_, ()>, View)> {
        let required_position = self.log.get_confirmed_position();
        let guard = self.view_lock.lock().await;
        let (view, records) = {
            let state = self.state.lock();
            let applied_position = state.view.get_position();
            if applied_position >= required_position {
                return Ok((guard, state.view.clone()));
            }
            let records =
                state.recent.get_records(applied_position, self.log.get_confirmed_position());
            (state.view.clone(), records)
        };
        let view = view.apply_records(&records).await?;
        self.replace_view(view.clone());
        Ok((guard, view))
    }

    /// The caller holds `view_lock`.
    pub fn replace_view(&self, view: View) {
        let usage = view.snapshot.get_memory_usage();
        let mut state = self.state.lock();
        state.charge_indexes(usage);
        state.recent.set_applied_position(view.get_position());
        let old_views =
            (std::mem::replace(&mut state.view, view), std::mem::take(&mut state.head_view));
        // Freeing a memtable takes milliseconds, which commits must not wait for.
        drop(state);
        drop(old_views);
    }

    /// Returns a view that includes every write acknowledged before this call, on any node.
    pub async fn read_linearizable_view(&self) -> Result<View> {
        let barrier = self.log.take_barrier();
        let result = self.apply_confirmed().await;
        barrier.await?;
        self.verify_corruption(result).await
    }

    /// `barrier` was taken when the request arrived, if the request needs one in any case.
    pub async fn query(
        self: &Arc<Self>,
        request: &QueryRequest,
        barrier: Option<impl Future<Output = Result<(), lantern_log::LogError>>>,
    ) -> Result<QueryResponse> {
        let view = self.select_view(request).await;
        // A missing position or snapshot may exist at a successor, so no lease covers that error.
        let is_leased = barrier.is_none() && view.is_ok() && self.log.holds_read_lease();
        let late_barrier = (barrier.is_none() && !is_leased).then(|| self.log.take_barrier());
        let check_ownership = async {
            if let Some(barrier) = barrier {
                barrier.await?;
            } else if let Some(barrier) = late_barrier {
                barrier.await?;
            }
            Ok::<_, crate::TenantError>(())
        };
        let execute = async { Ok(self.execute_query(view, request).await) };
        let ((), result) = futures::try_join!(check_ownership, execute)?;
        self.verify_corruption(result).await
    }

    async fn execute_query(
        self: &Arc<Self>,
        view: Result<View>,
        request: &QueryRequest,
    ) -> Result<QueryResponse> {
        let view = view?;
        let tenant = self.log.get_tenant();
        let context = QueryContext { tenant, memory_limit: DEFAULT_MEMORY_LIMIT };
        let response = execute_request(&view.snapshot, request, &context).await?;
        let has_cursor = response.results.iter().any(|result| result.next_cursor.is_some());
        if has_cursor && request.at_position.is_none() {
            self.retain_cursor_view(view);
        }
        Ok(response)
    }

    async fn select_view(self: &Arc<Self>, request: &QueryRequest) -> Result<View> {
        self.state.lock().query_count += 1;
        let cursor_position = get_cursor_position(self.log.get_tenant(), request)?;
        let view = match (request.at_position, cursor_position) {
            (Some(at_position), Some(position)) if position != at_position => {
                let message =
                    format!("at_position is {at_position}, but the cursor is at {position}");
                return Err(ApiError::invalid_request(message).into());
            }
            (Some(position), _) => self.get_pinned_view(position)?,
            (None, Some(position)) => self.get_cursor_view(position).await?,
            (None, None) => {
                // A position that is assigned but unconfirmed was never acknowledged.
                let view = self.apply_confirmed().await?;
                self.start_freeze_if_due(&view);
                view
            }
        };
        // A cursor stays at its first page, whatever the client has written since.
        let reached_position = match request.at_position.or(cursor_position) {
            Some(_) => self.log.get_confirmed_position(),
            None => view.get_position(),
        };
        match request.min_position {
            Some(min_position) if min_position > reached_position => {
                let message = format!(
                    "min_position is {min_position}, but the tenant is at position {reached_position}"
                );
                Err(ApiError::new(ErrorCode::PositionNotReached, message).into())
            }
            _ => Ok(view),
        }
    }
}
