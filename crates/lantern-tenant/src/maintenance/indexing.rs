//! Rewrites the runs that lack an index, one merge at a time.
//!
//! All tenants of a node may need that at once, so each merge first waits for one of the node's indexing
//! permits. It reserves no run meanwhile, and never queues for a merge permit: due merges go first.

use std::{sync::Arc, time::Duration};

use lantern_api::{Query, QueryRequest};
use lantern_run::{QUERY_READ_OPTIONS, TenantSchema, vector::lacks_gaps, words::has_stored_words};
use lantern_snapshot::{Part, PartId};
use tokio::sync::SemaphorePermit;

use super::Maintenance;
use crate::{
    error::{Result, verify_corruption},
    merges::MergeSize,
};

/// The pause when other merges hold the runs or all merge permits.
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// A query derives the words of this many rows in about 50 ms, which is not worth a rewrite.
const MAX_DERIVED_WORDS_ROW_COUNT: u32 = 4096;

impl Maintenance {
    /// Completes once the manifest's runs have the indexes of all fields of the confirmed `schema`.
    pub async fn index_runs(self: &Arc<Self>, schema: &TenantSchema) -> Result<()> {
        let field_ids = schema.list_field_ids().into_iter();
        let generation = field_ids.map(|id| schema.get_index_generation(id)).max().unwrap_or(0);
        loop {
            let mut checkpoint = self.checkpointer.lock_checkpoint().await;
            let snapshot = checkpoint.get_view().snapshot.clone();
            if snapshot.get_schema().get_drop_generation() < generation {
                drop(checkpoint);
                let _permit = self.acquire_indexing_permit().await;
                self.write_checkpoint().await?;
            } else if snapshot.count_rows_before(generation) > 0 {
                drop(checkpoint);
                let is_unindexed = |part: &&Part| {
                    let run = part.get_data().get_run().filter(|_| part.get_live_row_count() > 0);
                    run.is_some_and(|run| run.get_reference().drop_generation < generation)
                };
                let parts = snapshot.load_parts().await?;
                let part_ids = parts.iter().filter(is_unindexed).map(Part::get_id).collect();
                self.rewrite_next_runs(part_ids).await?;
            } else {
                if checkpoint.indexed_generation < generation
                    && !schema.get_pending_fields().is_empty()
                {
                    checkpoint.needs_permanent_root = true;
                    self.publish_checkpoint(&mut checkpoint).await?;
                    checkpoint.indexed_generation = generation;
                }
                return Ok(());
            }
        }
    }

    /// Starts the rewrites that make requests like `request` faster. They store the words of each field
    /// that it is the first to search with patterns, and the gaps that vector indexes of earlier releases lack.
    pub fn request_indexes(self: &Arc<Self>, request: &QueryRequest) {
        let is_declared = |path: &str| self.head.lock_state().get_schema().text.contains_key(path);
        if self.scope.get_word_paths().record_request(request, is_declared) {
            self.word_section_job.start_or_repeat(self, Self::write_word_sections);
        }
        let has_vector =
            |query: &Query| matches!(query, Query::Search(search) if search.vector.is_some());
        if request.queries.iter().any(has_vector) {
            self.vector_gap_job.start_if_idle(self, Self::write_vector_gaps);
        }
    }

    async fn write_vector_gaps(self: Arc<Self>) -> Result<()> {
        // The delay keeps the rewrites out of a takeover, and limits how often searches start this job.
        tokio::time::sleep(self.scope.get_options().settle_delay).await;
        loop {
            let view = self.checkpointer.lock_checkpoint().await.get_view().clone();
            let mut part_ids = Vec::new();
            for part in view.snapshot.load_parts().await? {
                for field in view.snapshot.get_schema().vectors.values() {
                    if part.get_live_row_count() > 0
                        && let Some(run) = part.get_data().get_run()
                        && lacks_gaps(run, field, QUERY_READ_OPTIONS).await?
                    {
                        part_ids.push(part.get_id());
                    }
                }
            }
            if part_ids.is_empty() {
                return Ok(());
            }
            drop(view);
            self.rewrite_next_runs(part_ids).await?;
        }
    }

    async fn write_word_sections(self: Arc<Self>) -> Result<()> {
        loop {
            let view = self.checkpointer.lock_checkpoint().await.get_view().clone();
            let mut part_ids = Vec::new();
            for path in self.scope.get_word_paths().list_paths() {
                for part in view.snapshot.load_parts().await? {
                    if part.get_row_count() > MAX_DERIVED_WORDS_ROW_COUNT
                        && part.get_live_row_count() > 0
                        && let Some(field) = view.snapshot.get_schema().text.get(&path)
                        && let Some(run) = part.get_data().get_run()
                        && !has_stored_words(run, field.id, QUERY_READ_OPTIONS).await?
                    {
                        part_ids.push(part.get_id());
                    }
                }
            }
            if part_ids.is_empty() {
                return Ok(());
            }
            drop(view);
            if let Err(error) = self.rewrite_next_runs(part_ids).await {
                self.scope.report_failure("Indexing", &error);
                tokio::time::sleep(self.scope.get_options().settle_delay).await;
            }
        }
    }

    async fn acquire_indexing_permit(&self) -> SemaphorePermit<'_> {
        self.scope
            .get_context()
            .indexing_permits
            .acquire()
            .await
            .expect("the semaphore is never closed")
    }

    /// Merges some of `part_ids`, or pauses if that is not possible now.
    async fn rewrite_next_runs(self: &Arc<Self>, part_ids: Vec<PartId>) -> Result<()> {
        if !self.try_rewrite_runs(&part_ids).await? {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    async fn try_rewrite_runs(self: &Arc<Self>, part_ids: &[PartId]) -> Result<bool> {
        let _indexing_permit = self.acquire_indexing_permit().await;
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        self.start_merges(&mut checkpoint);
        let view = checkpoint.get_view().clone();
        let parts = view.snapshot.get_part_statistics();
        let part_ids = checkpoint.get_schedule().select_unindexed_runs(parts, part_ids)?;
        let size = MergeSize::estimate(&self.scope, &view, &part_ids);
        let (false, Ok(_gate_guard), Ok(_merge_permit)) = (
            part_ids.is_empty(),
            self.merge_gate.try_read(),
            size.get_permits(&self.scope).try_acquire(),
        ) else {
            return Ok(false);
        };
        let reservation = view.reserve_parts(&part_ids)?;
        let merge = self.pending_merges.add_merge(&self.scope, size);
        let _worker = merge.add_worker();
        let max_dead_file_fraction =
            Some(self.checkpointer.get_max_dead_file_fraction(&mut checkpoint));
        drop(checkpoint);
        let result = verify_corruption(
            &self.log,
            self.merge_runs(view, part_ids.clone(), max_dead_file_fraction).await,
        )
        .await;
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        drop((merge, reservation));
        match &result {
            Ok(()) => self.start_merges(&mut checkpoint),
            Err(error) if error.get_unreadable_data_error().is_some() => {
                checkpoint.get_schedule().exclude_parts(part_ids)
            }
            Err(_) => {}
        }
        result.map(|()| true)
    }
}
