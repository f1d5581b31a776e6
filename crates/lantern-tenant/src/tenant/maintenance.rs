//! The operations of a [`Tenant`] that checkpoint it, compact it, or load and free its cached data.

use lantern_api::{CompactResponse, Position};
use lantern_bucket::Priority;

use super::Tenant;
use crate::error::Result;

impl Tenant {
    /// Writes every confirmed record to runs, and returns the checkpoint position.
    #[lantern_runtime::boxed_future]
    pub async fn checkpoint(&self) -> Result<Position> {
        let barrier = self.engine.log.take_barrier();
        let position = self
            .run_task(|engine| async move { engine.maintenance.write_checkpoint().await })
            .await?;
        barrier.await?;
        Ok(position)
    }

    /// Merges every confirmed record into one run without dead data.
    #[lantern_runtime::boxed_future]
    pub async fn compact(&self) -> Result<CompactResponse> {
        let position =
            self.run_task(|engine| async move { engine.maintenance.compact().await }).await?;
        Ok(CompactResponse { position, retained_by: self.engine.list_data_holders(position) })
    }

    /// Downloads the tenant's runs into the cache, and returns the position that they are of.
    pub async fn warm(&self) -> Result<Position> {
        self.run_task(|engine| async move {
            let view = engine.reads.read_linearizable_view().await?;
            view.snapshot.warm(Priority::Warming).await?;
            Ok(view.get_position())
        })
        .await
    }

    /// Starts a checkpoint in the background, unless one is running or there is nothing to write.
    pub fn request_checkpoint(&self) {
        if self.get_memtable_bytes() > 0 {
            self.engine.maintenance.start_checkpoint();
        }
    }

    /// Lets the running or the next checkpoint read in the class of commits, which soon have to wait for it.
    pub fn prioritize_checkpoint(&self) {
        self.engine.checkpointer.donate_commit_class();
    }

    /// Starts to apply the confirmed records, which narrows [`Self::estimate_key_download`].
    pub fn request_apply(&self) {
        self.engine.maintenance.start_apply();
    }

    /// Records the memory of the decoded run headers in the ledger. Queries load headers without
    /// replacing the view, so the owner calls this periodically while the tenant is in use.
    pub fn charge_indexes(&self) {
        self.engine.replica.charge_indexes(&self.engine.replica.get_view());
    }

    /// Frees the decoded run headers, which later reads load again through the cache.
    pub fn release_headers(&self) {
        let view = self.engine.replica.get_view();
        view.snapshot.release_headers();
        self.engine.replica.charge_indexes(&view);
    }
}
