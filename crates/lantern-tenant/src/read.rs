//! Answers reads on the owner: selects their view, and proves that it is fresh.
//!
//! A deposed owner could answer from stale memory, so every reply, errors included, waits for a
//! barrier or is covered by the read lease. The exception is the result of a request with
//! `allow_stale`, whose caller decides how long it waits for such a proof.

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use lantern_api::{
    ApiError, ErrorCode, Position, Query, QueryRequest, QueryResponse, parse_time_ms,
};
use lantern_log::TenantLog;
use lantern_query::get_cursor_position;
use lantern_scheduler::StageTimer;

use crate::{
    cursors::Cursors,
    error::{Result, verify_corruption},
    held_snapshots::HeldSnapshots,
    mutation::Mutation,
    pins::Pins,
    replica::Replica,
    replication::{FeedOrigin, ReadPosition},
    retention::Retention,
    search_pages::{SearchPages, find_approximate_offset, report_expired_ranking},
    view::View,
};

pub(crate) struct Reads {
    log: TenantLog,
    replica: Arc<Replica>,
    pins: Arc<Pins>,
    cursors: Arc<Cursors>,
    pub search_pages: SearchPages,
    pub held_snapshots: Arc<HeldSnapshots>,
    retention: Arc<Retention>,
    query_count: AtomicU64,
    /// Excludes the queries that only wait for their barrier.
    running_query_count: AtomicUsize,
}

impl Reads {
    pub fn new(
        log: TenantLog,
        replica: Arc<Replica>,
        pins: Arc<Pins>,
        cursors: Arc<Cursors>,
        search_pages: SearchPages,
        held_snapshots: Arc<HeldSnapshots>,
        retention: Arc<Retention>,
    ) -> Arc<Self> {
        Arc::new(Self {
            log,
            replica,
            pins,
            cursors,
            search_pages,
            held_snapshots,
            retention,
            query_count: 0.into(),
            running_query_count: 0.into(),
        })
    }

    pub fn get_query_count(&self) -> u64 {
        self.query_count.load(Relaxed)
    }

    /// Returns a view that includes every write acknowledged before this call, on any node.
    pub async fn read_linearizable_view(&self) -> Result<View> {
        let barrier = self.log.take_barrier();
        let result = self.replica.apply_confirmed().await;
        barrier.await?;
        verify_corruption(&self.log, result).await
    }

    pub fn count_running_queries(&self) -> usize {
        self.running_query_count.load(Relaxed)
    }

    /// Applies the rules of [`Self::start_query`] to a query that a reader will execute.
    pub fn delegate_query(
        &self,
        request: &QueryRequest,
    ) -> Option<(ReadPosition, impl Future<Output = Result<()>> + use<>)> {
        let position = self.log.get_confirmed_position();
        // The snapshots of pins and pages are kept here, and most scans return a cursor.
        let has_pages = request.has_paged_search()
            || request.queries.iter().any(|query| {
                matches!(query, Query::Scan(_) | Query::Aggregate(_))
                    || query.get_cursor().is_some()
            });
        if has_pages || request.has_fixed_position() || request.min_position > Some(position) {
            return None;
        }
        self.query_count.fetch_add(1, Relaxed);
        let is_proven = request.allow_stale
            || request.min_position.is_some() && self.log.holds_read_lease()
            || Mutation::DelegateWithoutProof.is_active();
        let barrier =
            futures::future::OptionFuture::from((!is_proven).then(|| self.log.take_barrier()));
        let proof = async move { Ok(barrier.await.unwrap_or(Ok(()))?) };
        Some((ReadPosition { origin: FeedOrigin::from_log(&self.log), position }, proof))
    }

    /// Counts the query as running from now on, so also while it waits for a thread.
    /// `barrier` was taken when the request arrived, if the request needs one in any case.
    /// With a `hold_id`, the snapshot is held under that id, and the response has no results.
    pub fn start_query<B>(
        self: &Arc<Self>,
        request: QueryRequest,
        barrier: Option<B>,
        hold_id: Option<u128>,
    ) -> impl Future<Output = Result<QueryResponse>> + use<B>
    where
        B: Future<Output = Result<(), lantern_log::LogError>>,
    {
        self.running_query_count.fetch_add(1, Relaxed);
        let count_guard = scopeguard::guard(self.clone(), |reads| {
            _ = reads.running_query_count.fetch_sub(1, Relaxed)
        });
        let reads = self.clone();
        async move { reads.answer_query(&request, barrier, hold_id, count_guard).await }
    }

    async fn answer_query(
        &self,
        request: &QueryRequest,
        barrier: Option<impl Future<Output = Result<(), lantern_log::LogError>>>,
        hold_id: Option<u128>,
        count_guard: impl Sized,
    ) -> Result<QueryResponse> {
        let view = self.select_view(request).await;
        // A missing position or snapshot may exist at a successor, so no lease covers that error.
        let is_leased = barrier.is_none()
            && view.is_ok()
            && (request.allow_stale || self.log.holds_read_lease());
        let late_barrier = (barrier.is_none() && !is_leased).then(|| self.log.take_barrier());
        let check_ownership = async {
            if let Some(barrier) = barrier {
                barrier.await?;
            } else if let Some(barrier) = late_barrier {
                barrier.await?;
            }
            Ok::<_, crate::TenantError>(())
        };
        let execute = async {
            let _count_guard = count_guard;
            let result = self.execute_query(view, request, hold_id).await;
            // Only the wait after the execution delays the reply.
            Ok((result, (!is_leased).then(|| StageTimer::start("barrier"))))
        };
        let ((), (result, barrier_timer)) = futures::try_join!(check_ownership, execute)?;
        drop(barrier_timer);
        verify_corruption(&self.log, result).await
    }

    async fn execute_query(
        &self,
        view: Result<View>,
        request: &QueryRequest,
        hold_id: Option<u128>,
    ) -> Result<QueryResponse> {
        let view = view?;
        if let Some(id) = hold_id {
            let position = view.get_position();
            Box::pin(self.held_snapshots.hold_snapshot(id, view, request)).await?;
            return Ok(QueryResponse { position, ..QueryResponse::default() });
        }
        let response = self.replica.execute_query(&view, request).await?;
        let has_cursor = response.results.iter().any(|result| result.next_cursor.is_some());
        if has_cursor && !request.has_fixed_position() {
            if let Some(view) = self.find_renewable_view(&view).await {
                self.cursors.retain_view(view, self.log.get_checkpoint_position());
            }
        } else if has_cursor
            && self.cursors.has_position(view.get_position())
            && let Some(view) = self.find_present_view(view.get_position())
        {
            // The next page may omit the position, and would then renew older runs.
            self.cursors.retain_view(view, self.log.get_checkpoint_position());
        }
        Ok(response)
    }

    async fn select_view(&self, request: &QueryRequest) -> Result<View> {
        self.query_count.fetch_add(1, Relaxed);
        let _timer = StageTimer::start("snapshot");
        let cursor_position = get_cursor_position(self.log.get_tenant(), request)?;
        let at_position = match (&request.at_time, cursor_position) {
            (Some(time), None) => {
                Some(self.retention.find_position(parse_time_ms("at_time", time)?).await?)
            }
            (Some(_), position) => position,
            (None, _) => request.at_position,
        };
        let view = match (at_position, cursor_position) {
            (Some(at_position), Some(position)) if position != at_position => {
                let message =
                    format!("at_position is {at_position}, but the cursor is at {position}");
                return Err(ApiError::invalid_request(message).into());
            }
            (Some(position), _) => match self.search_pages.find_view(request, position) {
                Some(view) => view,
                // An owner of an earlier release ranks a first page on parts that no retention keeps.
                None if find_approximate_offset(request) > Some(0) => self
                    .pins
                    .get_pinned_view(position)
                    .map_err(|_| report_expired_ranking(position))?,
                None => self.read_past_view(position).await?,
            },
            (None, Some(position)) => self.get_cursor_view(position).await?,
            // A position that is assigned but unconfirmed was never acknowledged.
            (None, None) => self.replica.prepare_query_view().await?,
        };
        // A cursor stays at its first page, whatever the client has written since.
        let reached_position = match at_position.or(cursor_position) {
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
            _ => Ok(self.select_page_view(request, view).await),
        }
    }

    /// Returns the view on which `request` is ranked, and keeps it for the next page of a search.
    async fn select_page_view(&self, request: &QueryRequest, mut view: View) -> View {
        if request.has_paged_search() {
            let Some(renewable_view) = self.find_renewable_view(&view).await else { return view };
            view = renewable_view;
        }
        self.search_pages.select_view(request, view, self.log.get_checkpoint_position())
    }

    /// Returns the view to keep after a page on `view`. One from a pin or from the history may have
    /// runs from before a compaction, so it is renewed only while its position is pinned or retained.
    async fn find_renewable_view(&self, view: &View) -> Option<View> {
        let position = view.get_position();
        if !view.is_past() || self.pins.get_pinned_view(position).is_ok() {
            return Some(view.clone());
        }
        if let Some(present_view) = self.find_present_view(position) {
            return Some(present_view);
        }
        self.retention.has_position(position).await.then(|| view.clone())
    }

    /// Returns the replica's view, which has the newest runs, if it is at `position`.
    fn find_present_view(&self, position: Position) -> Option<View> {
        Some(self.replica.get_view()).filter(|view| view.get_position() == position)
    }

    /// Returns the view at `position`, which must be pinned or within the retention.
    #[lantern_runtime::boxed_future]
    pub async fn read_past_view(&self, position: Position) -> Result<View> {
        match self.pins.get_pinned_view(position) {
            Ok(view) => Ok(view),
            Err(_) => Box::pin(self.retention.read_view(position)).await,
        }
    }

    /// Returns the view for a cursor at `position`.
    async fn get_cursor_view(&self, position: Position) -> Result<View> {
        if let Some(view) = self.cursors.renew_view(position) {
            return Ok(view);
        }
        if let Ok(view) = self.pins.get_pinned_view(position) {
            return Ok(view);
        }
        // After a takeover, a tenant that nobody has written still has the cursor's state.
        let mut view = self.replica.apply_confirmed().await?;
        if (view.last_write_position..view.get_position()).contains(&position) {
            view.snapshot = view.snapshot.rewind_to(position).await?;
        }
        if view.get_position() != position {
            if view.snapshot.get_schema().get_retention_ms() > 0 {
                return self.read_past_view(position).await;
            }
            let message = format!("the snapshot of the cursor at position {position} has expired");
            return Err(ApiError::new(ErrorCode::SnapshotExpired, message).into());
        }
        Ok(view)
    }
}
