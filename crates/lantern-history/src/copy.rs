//! Builds the first checkpoint state of a copy. The two tenants share no object.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use lantern_api::RestoreRequest;
use lantern_bucket::Priority;
use lantern_log::Manifest;
use lantern_run::{RunError, TenantSchema, verify_run};
use lantern_snapshot::{PartStatistics, Snapshot};
use lantern_tenant::{
    CopySource, StateBuilder, TenantContext, format_object_prefix, list_runs_with_dead_data,
};
use lantern_threshold::Threshold;

use crate::Result;

/// Up to this size of runs with dead data is rewritten before the reply, in a second or two.
const MAX_UNDEFERRED_BYTES: Threshold = Threshold::new(32 << 20, 64..=2048);
/// What exceeds this size is too. One busy core rewrites the rest in three minutes, which leaves
/// time for a crash and for the collection within the 15 minutes of an erasure of the source.
const MAX_DEFERRED_BYTES: Threshold = Threshold::new(8 << 30, 1024..=8192);

/// Returns the key that a copy of the object `key` has in the epoch after `tombstone`.
pub fn format_copied_key(tombstone: &Manifest, key: &str) -> String {
    let unique_suffix = key.rsplit('-').next().unwrap_or(key);
    format!("{}{}-{unique_suffix}", format_object_prefix(&tombstone.tenant), tombstone.epoch.next())
}

/// Returns the rows and edges of `source` in objects of the builder's tenant, and whether they need a
/// cleaning. No erasure of the source reaches those objects, so none may keep its dead data.
async fn copy_live_data(
    builder: &StateBuilder,
    source: &Snapshot,
    schema: Arc<TenantSchema>,
    tombstone: &Manifest,
) -> Result<(Snapshot, bool)> {
    let empty_snapshot = Snapshot::new(source.get_store().clone(), source.get_position());
    let snapshot = empty_snapshot.restore_data(source, schema).await?;
    let mut runs = list_runs_with_dead_data(&snapshot).await?;
    runs.sort_by_key(|run| std::cmp::Reverse(run.summary.byte_count));
    let sizes = runs.iter().map(|run| run.summary.byte_count as usize);
    let may_defer = MAX_UNDEFERRED_BYTES.is_exceeded_by(sizes.clone().sum());
    let (mut rewritten_ids, mut deferred_bytes) = (Vec::new(), 0);
    for (run, size) in runs.iter().zip(sizes) {
        match may_defer && !MAX_DEFERRED_BYTES.is_exceeded_by(deferred_bytes + size) {
            true => deferred_bytes += size,
            false => rewritten_ids.push(run.id),
        }
    }
    let (bucket, mut copied_keys) = (source.get_store().cache.get_bucket(), BTreeSet::new());
    for part in snapshot.load_parts().await? {
        if let Some(run) = part.get_data().get_run()
            && !rewritten_ids.contains(&part.get_id())
        {
            // The store would copy damage too, and a repair of the source would not reach the copy.
            if let Some(error) = verify_run(bucket, run.get_reference()).await.pop() {
                return Err(error.into());
            }
            copied_keys.extend(run.get_reference().get_object_keys());
        }
    }
    // This leaves the key of a rewritten run as it is.
    let format_key = |key: &str| format_copied_key(tombstone, key);
    let key_pairs = copied_keys.into_iter().map(|key| (key.clone(), format_key(&key))).collect();
    let copy = async {
        let result = bucket.copy_objects(key_pairs, Priority::Checkpoint).await;
        let missing_key = result.map_err(RunError::from)?.pop();
        missing_key.map_or(Ok(()), |key| Err(RunError::NotFound { key }.into()))
    };
    let is_rewritten = |part: &PartStatistics| rewritten_ids.contains(&part.id);
    let rewrite = builder.rewrite_parts(snapshot, Priority::Background, is_rewritten);
    Ok((futures::try_join!(rewrite, copy)?.0.rename_objects(format_key), deferred_bytes > 0))
}

/// Copies the state that `request` selects from `source`. Returns the checkpoint state that
/// replaces `tombstone`. Rows keep their versions, so the position of `tombstone` must be at
/// least that of `source`. Run it within [`crate::run_with_reminders`].
#[lantern_runtime::boxed_future]
pub async fn encode_copied_state(
    context: &TenantContext,
    source: &CopySource,
    tombstone: &Manifest,
    request: &RestoreRequest,
) -> Result<Bytes> {
    let source_snapshot = context.load_copy_source(source, request).await?;
    let builder = StateBuilder::new(context, tombstone);
    let (mut state, schema) =
        builder.create_copied_state(tombstone, source_snapshot.get_schema()).await?;
    let (snapshot, needs_cleaning) =
        copy_live_data(&builder, &source_snapshot, schema.clone(), tombstone).await?;
    let position = tombstone.checkpoint_position.next();
    let change = builder.create_copy_change(request, &source.manifest.tenant, position)?;
    state.snapshot = builder.store_snapshot(snapshot.apply(&[change]).await?).await?;
    if needs_cleaning {
        state.add_cleaning_pin(position);
    }
    builder.restart_history(&mut state, position, schema).await?;
    Ok(state.encode())
}
