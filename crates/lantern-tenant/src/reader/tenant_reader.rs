//! Follows one owner of one tenant, and executes the queries that it passes on.

use std::{sync::Arc, time::Duration};

use lantern_api::{Position, QueryRequest, QueryResponse};
use lantern_scheduler::Class;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use super::{generation::download_index, state::ReaderState};
use crate::{
    error::Result,
    job::Job,
    mutation::Mutation,
    query_profiler::QueryProfiler,
    replica::{Replica, classify_query},
    replication::{FeedCheckpoint, FeedUpdate, ReaderRefusal, ReaderStatus},
    scope::TenantScope,
};

/// A query can overtake the records up to its position, by the transfer time of a few updates.
/// The owner's hedge bounds its latency, and a refusal would suspend the reader.
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the time for which a reader serves from runs that the manifest no longer names.
const LOAD_TIMEOUT: Duration = Duration::from_secs(60);
const LOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A reader skips to a newer checkpoint this many times, each after a shorter download.
const MAX_SKIP_COUNT: usize = 3;

pub(super) struct TenantReader {
    scope: Arc<TenantScope>,
    load_job: Job,
    apply_job: Job,
    state: Mutex<ReaderState>,
    update_arrival: Notify,
}

impl TenantReader {
    pub fn new(scope: Arc<TenantScope>, checkpoint: FeedCheckpoint) -> Arc<Self> {
        let state = Mutex::new(ReaderState::new(&scope, checkpoint));
        let load_job = Job::new("ReplicaLoad", &scope);
        let apply_job = Job::new("ReplicaApply", &scope);
        Arc::new(Self { scope, load_job, apply_job, state, update_arrival: Notify::new() })
    }

    pub fn apply_update(self: &Arc<Self>, update: FeedUpdate) -> ReaderStatus {
        let mut state = self.state.lock();
        if let Some(checkpoint) = update.checkpoint {
            self.scope.drop_in_background(state.add_checkpoint(checkpoint));
            self.load_job.start_or_repeat(self, Self::load_with_retries);
        }
        let update_bytes = update.records.iter().map(|(_, record)| record.len()).sum();
        for (position, record) in update.records {
            state.add_record(position, record);
        }
        self.update_arrival.notify_waiters();
        let (status, replica) = (state.get_status(), state.find_serving_replica());
        drop(state);
        if let Some(replica) = replica
            && let Some(count) = status.position.0.checked_sub(replica.get_view().get_position().0)
            && replica.has_apply_backlog(count, update_bytes)
        {
            self.apply_job.start_if_idle(&replica, async |replica| {
                // The next query repeats a failed apply, and is then refused.
                drop(replica.prepare_query_view().await);
                replica.start_row_preparation();
                Ok(())
            });
        }
        status
    }

    async fn load_with_retries(self: Arc<Self>) -> Result<()> {
        loop {
            let load = self.scope.spawn_task(Class::Checkpoint, self.clone().load_checkpoint());
            // A missing object is no corruption here: the owner may have replaced it.
            match timeout(LOAD_TIMEOUT, load.abort_on_drop()).await {
                Ok(Ok(())) => return Ok(()),
                result => {
                    tracing::debug!(tenant = %self.scope.get_tenant(), ?result, "loading a replica failed")
                }
            }
            self.scope.drop_in_background(self.state.lock().remove_generations());
            tokio::time::sleep(LOAD_RETRY_DELAY).await;
        }
    }

    async fn load_checkpoint(self: Arc<Self>) -> Result<()> {
        // After a long download, the checkpoint is old and has many records to apply.
        for _ in 0..MAX_SKIP_COUNT {
            let checkpoint = self.state.lock().get_newest_checkpoint();
            download_index(&self.scope, &checkpoint).await?;
            if self.state.lock().get_status().newest_number == checkpoint.number {
                break;
            }
        }
        let Some(generation) = self.state.lock().start_loading(&self.scope)? else { return Ok(()) };
        download_index(&self.scope, &generation.checkpoint).await?;
        generation.prepare_queries().await?;
        self.scope.drop_in_background(self.state.lock().finish_loading());
        Ok(())
    }

    pub async fn execute_query<T: Send + 'static>(
        &self,
        min_position: Position,
        request: QueryRequest,
        encode: fn(QueryResponse) -> Result<T>,
    ) -> Result<T, ReaderRefusal> {
        let replica = timeout(RECORD_TIMEOUT, self.wait_for_position(min_position)).await;
        let replica = replica.ok().flatten().ok_or(ReaderRefusal::NotReady)?;
        let is_declared =
            |path: &str| replica.get_view().snapshot.get_schema().text.contains_key(path);
        self.scope.get_word_paths().record_request(&request, is_declared);
        let size = classify_query(&request);
        self.scope.admit_task(Class::Query, size)?;
        let query =
            QueryProfiler::admit_query(&self.scope, &request, size)?.profile_query(async move {
                replica.execute_query(&replica.prepare_query_view().await?, &request).await
            });
        let query = async move {
            let response = query.await?;
            let has_cursor = response.results.iter().any(|result| result.next_cursor.is_some());
            (!has_cursor).then(|| encode(response)).transpose()
        };
        self.scope
            .spawn_request_task(Class::Query, size, query)
            .await?
            .ok_or(ReaderRefusal::NeedsOwner)
    }

    /// Returns a replica that has the records up to `position`, or `None` if the reader is cold.
    async fn wait_for_position(&self, position: Position) -> Option<Arc<Replica>> {
        loop {
            let arrival = self.update_arrival.notified();
            {
                let state = self.state.lock();
                let replica = state.find_serving_replica()?;
                if state.get_status().position >= position
                    || Mutation::AnswerAtStalePosition.is_active()
                {
                    return Some(replica);
                }
            }
            arrival.await;
        }
    }

    /// Queries decode run headers without replacing the view, so their memory is sampled.
    pub fn charge_indexes(&self) {
        let replica = self.state.lock().find_serving_replica();
        replica.inspect(|replica| replica.charge_indexes(&replica.get_view()));
    }
}
