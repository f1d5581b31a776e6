//! Removes the source's dead data and request ids from a copy, after the copy has been acknowledged.
//!
//! The copy's first manifest has a pin of its first state that never expires. That pin is the durable
//! obligation. Each owner goes on rewriting the pinned runs, and the tenant gets a new owner after a
//! crash, by the sweep, and after a release, by a reminder. All later states derive from the first, so
//! they can all use the rewritten runs.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::future::try_join_all;
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_cache::ReadOptions;
use lantern_scheduler::Class;
use lantern_snapshot::{PartId, PartKind, PartStatistics, Snapshot};

use crate::{
    TenantError,
    checkpoint_state::CLEANING_PIN_ID,
    engine::Engine,
    error::Result,
    merges::{MergeSize, PendingMerges},
    object_keys::create_object_key,
    view::View,
};

const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Returns the runs of `snapshot` whose objects hold removed rows, edges, values or request ids.
pub async fn list_runs_with_dead_data(snapshot: &Snapshot) -> Result<Vec<PartStatistics>> {
    let options = ReadOptions { priority: Priority::Checkpoint, retain_in_memory: false };
    let mut reads = Vec::new();
    for part in snapshot.load_parts().await? {
        reads.push(async move {
            snapshot.resolve_edge_deletions(part.get_id(), options.priority).await?;
            let Some(run) = part.get_data().get_run() else { return Ok(false) };
            run.has_request_table(options).await
        });
    }
    let parts = try_join_all(reads).await?.into_iter().zip(snapshot.get_part_statistics());
    let dead_parts = parts.filter(|(has_request_table, part)| {
        (*has_request_table && part.summary.request_count == 0) || part.has_removed_data()
    });
    Ok(dead_parts.map(|(_, part)| part).filter(|part| part.kind == PartKind::Stored).collect())
}

impl Engine {
    fn find_cleaning_view(&self) -> Option<View> {
        let (mut pins, id) =
            (self.checkpointer.get_published_pins().into_values(), Some(CLEANING_PIN_ID.into()));
        pins.find(|pin| pin.holders.contains_key(&id)).map(|pin| pin.view)
    }

    /// Starts the cleaning, if the tenant needs one. Only corruption ends its retries.
    pub fn start_copy_cleaning(self: &Arc<Self>) {
        if self.find_cleaning_view().is_none() {
            return;
        }
        let engine = self.clone();
        self.scope.spawn_task(Class::Log, async move {
            while let Err(error) = engine.clean_copy().await {
                engine.scope.report_failure("CopyCleaning", &error);
                if matches!(error, TenantError::NotOwner)
                    || error.get_unreadable_data_error().is_some()
                {
                    break;
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Ok(())
        });
    }

    /// Returns once the manifest names no run with dead data of the copy's source.
    #[lantern_runtime::boxed_future]
    pub async fn clean_copy(&self) -> Result<()> {
        if self.find_cleaning_view().is_none() {
            return Ok(());
        }
        let _purge_guard = self.retention.lock_purge().await;
        let Some(view) = self.find_cleaning_view() else { return Ok(()) };
        self.rewrite_runs_with_dead_data(&view, Position(0)..Position(u64::MAX)).await?;
        self.pins.remove_pins(|_, id| id == Some(CLEANING_PIN_ID), None).await
    }

    /// Rewrites those runs of `view`, and installs them in the manifest's snapshots at `positions`,
    /// which must all derive from `view`.
    pub async fn rewrite_runs_with_dead_data(
        &self,
        view: &View,
        positions: Range<Position>,
    ) -> Result<()> {
        let snapshot = view.snapshot.clone();
        let list_runs = async move { list_runs_with_dead_data(&snapshot).await };
        let mut rewrites = Vec::new();
        for run in self.scope.spawn_task(Class::Checkpoint, list_runs).await? {
            rewrites.push(self.rewrite_run(view, run.id, &positions));
        }
        try_join_all(rewrites).await?;
        self.checkpointer.start_orphan_collection();
        Ok(())
    }

    /// Each run has its own manifest write, so a crash loses only the unfinished ones.
    async fn rewrite_run(
        &self,
        view: &View,
        part_id: PartId,
        positions: &Range<Position>,
    ) -> Result<()> {
        let (objects, key) = (self.scope.get_objects(), create_object_key(&self.scope));
        // This keeps the orphan collection away from the output.
        let _output = objects.hold_objects([&key]);
        let merge = {
            let size = MergeSize::estimate(&self.scope, view, &[part_id]);
            let pending_merge = PendingMerges::default().add_merge(&self.scope, size);
            let _permit = pending_merge.acquire_permit(Vec::new()).await;
            self.checkpointer
                .write_run(view, vec![part_id], key, Priority::Background, None)
                .await?
        };
        self.checkpointer.replace_run(&merge, positions).await?;
        // A cursor may read an earlier state, which needs the old run.
        if positions.start > Position(0) {
            return Ok(());
        }
        // The lock orders the rewrites of several runs.
        let _checkpoint = self.checkpointer.lock_checkpoint().await;
        self.cursors.install_merge(&merge).await?;
        self.reads.search_pages.views.install_merge(&merge).await
    }
}
