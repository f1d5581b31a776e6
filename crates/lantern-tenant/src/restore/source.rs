//! Does the transfers of a restore while the tenant still accepts commits.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use lantern_bucket::Priority;
use lantern_run::RunError;
use lantern_snapshot::{PartKind, Snapshot, verify_new_objects};

use super::{PreparedRestore, RestoreBase};
use crate::{
    build::group_parts,
    engine::Engine,
    error::Result,
    object_keys::{create_object_key, get_file_key},
    scope::TenantScope,
};

/// A tenant whose checkpoints stay slow for this long is restored all the same. Its commits may outpace
/// them, and a longer wait would then only add to the final upload.
const RELEASE_PREPARATION_TIMEOUT: Duration = Duration::from_secs(10);
const READ_CONCURRENCY: usize = 64;

impl PreparedRestore {
    /// Fails if a run from which this restore brings data back into `present` is missing. Unless
    /// the tenant `has_history` the restore cannot be undone, so it also fails if one is damaged.
    pub(super) async fn verify_source(
        &self,
        scope: &TenantScope,
        present: &Snapshot,
        has_history: bool,
    ) -> Result<()> {
        let mut skipped_keys = present.list_covering_run_keys(&self.source.snapshot).await?;
        let bucket = scope.get_context().store.cache.get_bucket();
        if let (RestoreBase::Snapshot(encoding), false) = (&self.base, has_history) {
            let mut errors = verify_new_objects(bucket, encoding, &mut skipped_keys).await;
            return errors.pop().map_or(Ok(()), |error| Err(error.into()));
        }
        let mut keys = self.source.snapshot.get_object_keys();
        keys.retain(|key| !skipped_keys.contains(get_file_key(key)));
        let checks = stream::iter(keys).map(|key| async move {
            let first_byte = bucket.get_range(&key, 0..1, Priority::Checkpoint).await?;
            first_byte.map(drop).ok_or(RunError::NotFound { key })
        });
        Ok(checks.buffer_unordered(READ_CONCURRENCY).try_collect().await?)
    }
}

impl Engine {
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
            builds.push(self.checkpointer.write_run(
                source,
                part_ids,
                key,
                Priority::Checkpoint,
                None,
            ));
        }
        let merges = try_join_all(builds).await?;
        restore.source = source.clone().replace_parts(objects, &merges)?;
        // The release reports an error.
        let preparation = self.maintenance.prepare_release_with_throttling();
        let _ = tokio::time::timeout(RELEASE_PREPARATION_TIMEOUT, preparation).await;
        Ok(())
    }
}
