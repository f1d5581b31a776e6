//! Stores the sizes of the fields that bulk patches replace, while a tenant is near its storage quota.
//!
//! Without them, a successor would download every patched row before its first commit.

use std::sync::Arc;

use lantern_scheduler::Class;

use super::Maintenance;
use crate::error::Result;

impl Maintenance {
    /// Returns when the manifest has all field sizes that have been measured in its runs. Dropping
    /// the future does not cancel the write.
    pub async fn store_field_sizes(self: &Arc<Self>) -> Result<()> {
        let maintenance = self.clone();
        let store = async move {
            let mut checkpoint = maintenance.checkpointer.lock_checkpoint().await;
            let view = checkpoint.get_view().clone();
            if view.snapshot.select_field_sizes_for_storage() {
                checkpoint.set_view(view);
            }
            match checkpoint.is_published() {
                true => Ok(()),
                false => maintenance.publish_checkpoint(&mut checkpoint).await,
            }
        };
        self.scope.spawn_task(Class::Log, store).await
    }
}
