//! Does the transfers of a restore while the tenant still accepts commits.

use std::time::Duration;

use futures::future::try_join_all;
use lantern_bucket::Priority;
use lantern_snapshot::{PartKind, verify_new_objects};

use super::PreparedRestore;
use crate::{
    checkpoint::Pin, checkpointer::group_parts, collection::create_object_key, engine::Engine,
    error::Result, view::View,
};

/// A tenant whose checkpoints stay slow for this long is restored all the same. Its commits may outpace
/// them, and a longer wait would then only add to the final upload.
const RELEASE_PREPARATION_TIMEOUT: Duration = Duration::from_secs(10);

impl Engine {
    /// Without a history, a restore cannot be undone. It then fails if `pin` has a missing or
    /// damaged run, unless `present_view` depends on the same data of that run.
    pub(super) async fn verify_restore_source(&self, pin: &Pin, present_view: &View) -> Result<()> {
        if self.checkpointer.get_history().is_some() {
            return Ok(());
        }
        let keys = present_view.snapshot.list_covering_run_keys(&pin.view.snapshot).await?;
        let bucket = self.scope.get_context().store.cache.get_bucket();
        let mut errors =
            verify_new_objects(bucket, &pin.encoded_snapshot, &mut keys.into_iter().collect())
                .await;
        errors.pop().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Stores the replayed records of `restore` as runs, and checkpoints the tenant.
    pub async fn store_restore_source(&self, restore: &mut PreparedRestore) -> Result<()> {
        let (source, objects) = (&restore.source, self.scope.get_objects());
        let parts = source.snapshot.get_part_statistics();
        let (runs, memory_parts): (Vec<_>, _) =
            parts.iter().partition(|part| part.kind == PartKind::Stored);
        let groups = group_parts(memory_parts, self.scope.get_options().checkpoint_run_bytes);
        let keys = Vec::from_iter(groups.iter().map(|_| create_object_key(&self.scope)));
        // This keeps the orphan collection away from the outputs.
        let _outputs = objects.hold_objects(&keys);
        let (mut resolutions, mut builds) = (Vec::new(), Vec::new());
        for run in runs {
            resolutions.push(source.snapshot.resolve_edge_deletions(run.id, Priority::Checkpoint));
        }
        try_join_all(resolutions).await?;
        for (part_ids, key) in groups.into_iter().zip(keys) {
            builds.push(self.checkpointer.write_run(source, part_ids, key, Priority::Checkpoint));
        }
        let merges = try_join_all(builds).await?;
        restore.source = source.clone().replace_parts(objects, &merges)?;
        // The release reports an error.
        let preparation = self.maintenance.prepare_release();
        let _ = tokio::time::timeout(RELEASE_PREPARATION_TIMEOUT, preparation).await;
        Ok(())
    }
}
