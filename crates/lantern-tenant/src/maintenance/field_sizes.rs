//! Stores the sizes of the fields that bulk patches replace, while a tenant is near its storage quota.
//!
//! Without them, a successor would download every patched row before its first commit.

use std::sync::Arc;

use lantern_api::SettingKey;
use lantern_scheduler::Class;
use lantern_snapshot::MergeOutput;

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

    /// Measures the rows of the output of `merge` that were patched after its start, so that its
    /// installation loses no stored size.
    pub(super) async fn measure_merge_output(&self, merge: &MergeOutput) {
        let snapshot = self.replica.get_view().snapshot;
        if snapshot.get_schema().get_setting(SettingKey::LogicalBytes).is_none()
            || !snapshot.has_stored_field_sizes()
        {
            return;
        }
        let (replica, merge) = (self.replica.clone(), merge.clone());
        let measure = async move {
            let view = replica.apply_confirmed().await?;
            Ok(view.snapshot.measure_merge_output(&merge).await?)
        };
        // The merge is valid without the sizes.
        if let Err(error) = self.scope.spawn_task(Class::Checkpoint, measure).abort_on_drop().await
        {
            self.scope.report_failure("FieldSizes", &error);
        }
    }
}
