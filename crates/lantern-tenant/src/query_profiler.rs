//! Reports what a query has cost: to its sender with `explain`, in the log if it was slow,
//! and to the [`read_gate`](crate::read_gate) that has admitted it.

use std::{sync::Arc, time::Duration};

use lantern_api::{Explanation, Query, QueryRequest, QueryResponse};
use lantern_scheduler::{Profile, TaskSize, WorkContext};

use crate::{error::Result, read_gate::ReadReservation, scope::TenantScope};

/// Under overload every query is slow, and a line for each would add to the load.
const MAX_LOG_LINES_PER_SECOND: usize = 10;

/// Logs a slow query when it is dropped, so also one that a timeout has cancelled.
pub(crate) struct QueryProfiler {
    scope: Arc<TenantScope>,
    profile: Arc<Profile>,
    /// The start of the query's `timeout_ms`.
    arrival_time: Duration,
    query_types: Vec<&'static str>,
    is_explained: bool,
    hides_rows: bool,
    outcome: &'static str,
    read_reservation: Option<ReadReservation>,
}

fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

impl QueryProfiler {
    /// Call it just before spawning the task of `request`. Fails with `overloaded` if the bucket has
    /// no reads for it.
    pub fn admit_query(
        scope: &Arc<TenantScope>,
        request: &QueryRequest,
        size: TaskSize,
    ) -> Result<Self> {
        let read_reservation = scope.get_context().reserve_reads(scope.get_tenant_key(), size)?;
        let profile = Profile::new(scope.get_runtime().clone());
        let deadline = WorkContext::get_current().deadline;
        let arrival_time =
            deadline.and_then(|deadline| deadline.checked_sub(request.get_timeout()));
        Ok(Self {
            scope: scope.clone(),
            arrival_time: arrival_time.unwrap_or(profile.get_creation_time()),
            profile,
            query_types: request.queries.iter().map(Query::get_type_name).collect(),
            is_explained: request.explain,
            hides_rows: request.filter.is_some(),
            outcome: "cancelled",
            read_reservation,
        })
    }

    pub fn profile_query(
        mut self,
        query: impl Future<Output = Result<QueryResponse>>,
    ) -> impl Future<Output = Result<QueryResponse>> {
        let query = self.profile.clone().attach_to(Box::pin(query));
        async move {
            let mut response = query.await.inspect_err(|_| self.outcome = "failed")?;
            self.outcome = "answered";
            let counts = Some(self.profile.get_counts()).filter(|_| !self.hides_rows);
            response.explain =
                self.is_explained.then(|| Explanation { counts, ..self.get_times() });
            Ok(response)
        }
    }

    fn get_elapsed_time(&self) -> Duration {
        self.scope.get_runtime().now().saturating_sub(self.arrival_time)
    }

    fn get_times(&self) -> Explanation {
        let mut stages = self.profile.list_stages();
        stages.push((
            "admission",
            self.profile.get_creation_time().saturating_sub(self.arrival_time),
        ));
        let convert_stage =
            |(name, duration): (&str, _)| (name.to_owned(), convert_to_milliseconds(duration));
        Explanation {
            queue_ms: convert_to_milliseconds(self.profile.get_queue_time()),
            total_ms: convert_to_milliseconds(self.get_elapsed_time()),
            stages_ms: stages.into_iter().map(convert_stage).collect(),
            counts: None,
        }
    }

    fn admit_log_line(&self) -> bool {
        let mut log_times = self.scope.get_context().slow_query_log_times.lock();
        let now = self.scope.get_runtime().now();
        log_times.retain(|time| now < *time + Duration::from_secs(1));
        let is_admitted = log_times.len() < MAX_LOG_LINES_PER_SECOND;
        log_times.extend(is_admitted.then_some(now));
        is_admitted
    }
}

impl Drop for QueryProfiler {
    fn drop(&mut self) {
        if let Some(reservation) = self.read_reservation.take() {
            let read_count = self.profile.get_counts().bucket_reads;
            let is_answered = self.outcome == "answered";
            self.scope.get_context().release_reads(reservation, read_count, is_answered);
        }
        if self.get_elapsed_time() < self.scope.get_options().slow_query_threshold
            || !self.admit_log_line()
        {
            return;
        }
        let Explanation { total_ms, queue_ms, stages_ms, .. } = self.get_times();
        let counts = self.profile.get_counts();
        let (queries, stages_ms) = (self.query_types.join(","), serde_json::json!(stages_ms));
        tracing::warn!(
            tenant = %self.scope.get_tenant(), queries, outcome = self.outcome,
            total_ms, queue_ms, %stages_ms,
            rows_read = counts.rows_read, runs_read = counts.runs_read,
            cache_hits = counts.cache_hits, cache_misses = counts.cache_misses,
            bucket_reads = counts.bucket_reads, codes_scanned = counts.codes_scanned,
            fine_codes_read = counts.fine_codes_read, vectors_read = counts.vectors_read,
            scan_fallbacks = counts.scan_fallbacks,
            "slow query"
        );
    }
}
