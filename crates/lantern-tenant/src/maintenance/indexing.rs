//! Has the runs that lack an index rewritten by background merges.

use std::{sync::Arc, time::Duration};

use lantern_api::QueryRequest;
use lantern_run::{QUERY_READ_OPTIONS, TenantSchema, words::has_stored_words};
use lantern_snapshot::{Part, PartId};

use super::Maintenance;
use crate::error::Result;

/// How often the runs are listed again. A merge from before the declaration may have added one.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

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
                self.write_checkpoint().await?;
            } else if snapshot.count_rows_before(generation) > 0 {
                drop(checkpoint);
                let is_unindexed = |part: &&Part| {
                    let run = part.get_data().get_run().filter(|_| part.get_live_row_count() > 0);
                    run.is_some_and(|run| run.get_reference().drop_generation < generation)
                };
                let parts = snapshot.load_parts().await?;
                let part_ids = parts.iter().filter(is_unindexed).map(Part::get_id).collect();
                self.request_rewrites(part_ids).await?;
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

    /// Has the words stored of each field that `request` is the first to search with patterns.
    pub fn request_word_sections(self: &Arc<Self>, request: &QueryRequest) {
        let is_declared = |path: &str| self.head.lock_state().get_schema().text.contains_key(path);
        if self.scope.get_word_paths().record_request(request, is_declared) {
            self.word_section_job.start_or_repeat(self, Self::write_word_sections);
        }
    }

    async fn write_word_sections(self: Arc<Self>) -> Result<()> {
        loop {
            let view = self.checkpointer.lock_checkpoint().await.get_view().clone();
            let mut part_ids = Vec::new();
            for path in self.scope.get_word_paths().list_paths() {
                for part in view.snapshot.load_parts().await? {
                    if part.get_row_count() > MAX_DERIVED_WORDS_ROW_COUNT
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
            self.request_rewrites(part_ids).await?;
        }
    }

    /// Makes the merges of `part_ids` due, and waits for one poll interval.
    async fn request_rewrites(self: &Arc<Self>, part_ids: Vec<PartId>) -> Result<()> {
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        checkpoint.get_schedule().add_unindexed_parts(part_ids)?;
        self.start_merges(&mut checkpoint);
        drop(checkpoint);
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    }
}
