//! The operations of a [`Tenant`] that run queries, or let readers and coordinators run them.

use bytes::Bytes;
use lantern_api::{ApiError, QueryRequest, QueryResponse};
use lantern_scheduler::{Class, WorkContext};

use super::Tenant;
use crate::{
    Feed, QueryCountReport, ReadPosition, error::Result, query_profiler::QueryProfiler,
    replica::classify_query,
};

impl Tenant {
    /// Runs validated queries, within their `timeout_ms`. With `allow_stale`, the caller has to prove
    /// that this node still owns the tenant, or mark the result as stale.
    pub async fn query(&self, request: QueryRequest) -> Result<QueryResponse> {
        let response = self.query_and_encode(request, |response| Ok(response.parse_fields()?));
        response.await.inspect(|_| self.record_answered_query())
    }

    /// Like [`Self::query`], but calls `encode` in the query's task. The deadline of the current
    /// [`WorkContext`], if it has one, is the end of `timeout_ms`.
    pub async fn query_and_encode<T: Send + 'static>(
        &self,
        request: QueryRequest,
        encode: fn(QueryResponse) -> Result<T>,
    ) -> Result<T> {
        self.run_query(request, None, encode).await
    }

    /// Holds the snapshot that `request` would read for its `timeout_ms`, and describes it.
    #[lantern_runtime::boxed_future]
    pub async fn hold_snapshot(
        &self,
        request: QueryRequest,
        id_prefix: Option<u64>,
    ) -> Result<Bytes> {
        // An id of the sender's choice alone could name two snapshots, if its request arrived twice.
        let id = self.engine.scope.get_runtime().random_u128();
        let id = id_prefix.map_or(id, |prefix| u128::from(prefix) << 64 | id >> 64);
        let hold = self.engine.reads.held_snapshots.open_hold(id);
        self.run_query(request, Some(id), |_| Ok(())).await?;
        Ok(hold.confirm_snapshot()?)
    }

    /// Runs the phase in `body` on the held snapshot `id`. That was current when it was taken, so
    /// this needs no proof of ownership.
    #[lantern_runtime::boxed_future]
    pub async fn search_snapshot(&self, id: u128, body: Bytes) -> Result<Bytes> {
        let snapshot = self.engine.reads.held_snapshots.find_snapshot(id)?;
        let result = snapshot.answer_phase(&body).await.map_err(Into::into);
        crate::error::verify_corruption(&self.engine.log, result).await
    }

    /// Releases the snapshots whose id has the same upper half as `id`.
    pub fn release_snapshot(&self, id: u128) {
        self.engine.reads.held_snapshots.release_prefix(id);
    }

    async fn run_query<T: Send + 'static>(
        &self,
        request: QueryRequest,
        hold_id: Option<u128>,
        encode: fn(QueryResponse) -> Result<T>,
    ) -> Result<T> {
        self.engine.maintenance.request_indexes(&request);
        let size = classify_query(&request);
        self.admit_task(Class::Query, size)?;
        let profiler = QueryProfiler::admit_query(&self.engine.scope, &request, size)?;
        let (timeout, now) = (request.get_timeout(), self.engine.scope.get_runtime().now());
        let remaining_time = WorkContext::get_current()
            .deadline
            .map_or(timeout, |deadline| deadline.saturating_sub(now));
        let needs_barrier =
            request.min_position.or(request.at_position).is_none() && !request.allow_stale;
        let barrier = needs_barrier.then(|| self.engine.log.take_barrier());
        let query =
            profiler.profile_query(self.engine.reads.start_query(request, barrier, hold_id));
        let query = async move { encode(query.await?) };
        let task = self.engine.scope.spawn_request_task(Class::Query, size, query);
        let result = tokio::time::timeout(remaining_time, task).await;
        result.map_err(|_| ApiError::query_timeout(timeout))?
    }

    /// Returns the position with which a reader may execute `request`, and the proof of ownership
    /// that must complete before its answer is used. `None` means that only the owner can execute it.
    pub fn delegate_query(
        &self,
        request: &QueryRequest,
    ) -> Option<(ReadPosition, impl Future<Output = Result<()>> + use<>)> {
        self.engine.maintenance.request_indexes(request);
        self.engine.reads.delegate_query(request)
    }

    /// Adds a query to the tenant's usage. [`Self::query_and_encode`] leaves that to its caller.
    pub fn record_answered_query(&self) {
        let (epoch, now) = (self.engine.log.get_epoch(), self.engine.scope.get_runtime().now());
        self.engine.head.lock_state().get_query_counts().add_query(epoch, now);
        self.engine.maintenance.schedule_query_count_write();
    }

    /// Returns the queries that this owner has answered, or has got from earlier ones, for a later owner.
    pub fn create_query_count_reports(&self) -> Vec<QueryCountReport> {
        let incarnation = self.engine.log.get_incarnation();
        self.engine.head.lock_state().get_query_counts().create_reports(incarnation)
    }

    /// Adds the queries of an earlier owner to the tenant's usage. Returns false if `report` is for another owner.
    pub fn add_reported_queries(&self, report: QueryCountReport) -> bool {
        let log = &self.engine.log;
        if report.incarnation != log.get_incarnation()
            || report.epoch >= log.get_epoch()
            || log.is_deposed()
        {
            return false;
        }
        let now = self.engine.scope.get_runtime().now();
        self.engine.head.lock_state().get_query_counts().raise_epoch_count(
            report.epoch,
            report.query_count,
            now,
        );
        self.engine.maintenance.schedule_query_count_write();
        true
    }

    /// Starts to collect the updates for one reader.
    pub fn open_feed(&self) -> Feed {
        Feed::new(self.engine.clone())
    }
}
