//! Converts checkpoint states between a database and its backup.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_cache::ReadOptions;
use lantern_log::Manifest;
use lantern_run::RunReference;
use lantern_snapshot::{
    Change, Effect, Snapshot, get_state_write_version, list_state_objects, rename_state_objects,
};
use lantern_tenant::{CheckpointState, StateBuilder, TenantContext};

use crate::Result;

/// Rewrites the runs that lack the index of an active field, one at a time to bound the memory. A
/// backup has such runs if its records include an activation, and no query can read them.
async fn rewrite_unindexed_runs(
    builder: &StateBuilder,
    mut snapshot: Snapshot,
) -> Result<Snapshot> {
    let generation = snapshot.get_schema().get_active_index_generation();
    for part in snapshot.clone().load_parts().await? {
        let run = part.get_data().get_run().filter(|_| part.get_live_row_count() > 0);
        if run.is_some_and(|run| run.get_reference().drop_generation < generation) {
            let part_id = part.get_id();
            snapshot = builder
                .rewrite_parts(snapshot, Priority::Checkpoint, |other| other.id == part_id)
                .await?;
        }
    }
    Ok(snapshot)
}

/// Returns `context` with the write version that `state` needs, so that a cluster which can
/// read `state` can also read whatever a backup or a restore derives from it.
fn adopt_write_version(context: &TenantContext, state: &CheckpointState) -> TenantContext {
    let write_version = get_state_write_version(&state.snapshot);
    context.clone().with_write_version(move || write_version)
}

fn open_manifest(context: &TenantContext, manifest: &Manifest) -> Result<Snapshot> {
    let state = CheckpointState::decode(&manifest.checkpoint_state)?;
    Ok(Snapshot::open(
        context.get_run_store().clone(),
        manifest.checkpoint_position,
        &state.snapshot,
    )?)
}

/// Returns the runs of the checkpoint of `manifest`. It reads the dead marks, which verifies them.
pub async fn load_run_references(
    context: &TenantContext,
    manifest: &Manifest,
) -> Result<Vec<RunReference>> {
    let snapshot = open_manifest(context, manifest)?;
    let runs = snapshot.load_parts().await?.iter().filter_map(|part| part.get_data().get_run());
    Ok(runs.map(|run| run.get_reference().clone()).collect())
}

/// Returns `manifest` with other keys for the objects of its checkpoint.
pub fn rename_checkpoint_objects(
    manifest: &Manifest,
    get_new_key: impl Fn(&str) -> String,
) -> Result<Manifest> {
    let mut state = CheckpointState::decode(&manifest.checkpoint_state)?;
    state.snapshot = rename_state_objects(&state.snapshot, get_new_key)?;
    Ok(Manifest { checkpoint_state: state.encode(), ..manifest.clone() })
}

/// Returns the lowest write version whose nodes can read the snapshot of `manifest`.
pub fn get_min_write_version(manifest: &Manifest) -> Result<u8> {
    let state = CheckpointState::decode(&manifest.checkpoint_state)?;
    // This reports a damaged snapshot, and one of a newer format.
    list_state_objects(&state.snapshot)?;
    Ok(get_state_write_version(&state.snapshot))
}

/// Returns whether `manifest` or its `records` have the last request of `backup`, with the same
/// content and position.
pub async fn contains_last_request(
    context: &TenantContext,
    manifest: &Manifest,
    records: &[(Position, Bytes)],
    backup_context: &TenantContext,
    backup: &Manifest,
) -> Result<bool> {
    let options = ReadOptions { priority: Priority::Background, retain_in_memory: false };
    let mut requests = Vec::new();
    for part in open_manifest(backup_context, backup)?.load_parts().await? {
        requests.extend(part.get_data().find_last_request(options).await?);
    }
    let Some(expected) = requests.iter().max_by_key(|request| request.position) else {
        return Ok(false);
    };
    let mut state = CheckpointState::decode(&manifest.checkpoint_state)?;
    let builder = StateBuilder::new(context, manifest);
    let snapshot = builder.apply_records(&mut state, manifest.checkpoint_position, records).await?;
    Ok(snapshot.find_request(&expected.id).await?.is_some_and(|request| {
        (request.position, request.fingerprint) == (expected.position, expected.fingerprint)
    }))
}

/// Returns the state after the checkpoint of `manifest` and `records`, without clients' pins or history.
/// The bucket of `context` must have the checkpoint's objects, and gets runs of the next epoch.
pub async fn encode_backup_state(
    context: &TenantContext,
    manifest: &Manifest,
    records: &[(Position, Bytes)],
) -> Result<Bytes> {
    let mut state = CheckpointState::decode(&manifest.checkpoint_state)?;
    state.remove_history();
    if !records.is_empty() {
        let builder = StateBuilder::new(&adopt_write_version(context, &state), manifest);
        let snapshot =
            builder.apply_records(&mut state, manifest.checkpoint_position, records).await?;
        state.snapshot = builder.store_snapshot(snapshot).await?;
    }
    state.remove_client_pins(
        records.last().map_or(manifest.checkpoint_position, |(position, _)| *position),
    );
    Ok(state.encode())
}

/// Returns whether the tenant of `manifest` was restored from a backup, in place of a tombstone at
/// `position` or later. Only such a restore raises the generation to a position, and no rollback
/// lowers it.
pub fn is_recovered_after(
    context: &TenantContext,
    manifest: &Manifest,
    position: Position,
) -> bool {
    open_manifest(context, manifest)
        .is_ok_and(|snapshot| snapshot.get_schema().is_restored_after(position.0))
}

/// Returns the state of `backup` as the one that replaces `tombstone`. Its objects must have
/// been copied to the keys from `get_new_key`.
pub async fn encode_recovered_state(
    context: &TenantContext,
    backup: &Manifest,
    tombstone: &Manifest,
    get_new_key: impl Fn(&str) -> String,
) -> Result<Bytes> {
    let mut state = CheckpointState::decode(&backup.checkpoint_state)?;
    let position = tombstone.checkpoint_position.next();
    let builder = StateBuilder::new(&adopt_write_version(context, &state), tombstone);
    let snapshot = Snapshot::open(context.get_run_store().clone(), position, &state.snapshot)?;
    // Clients may hold generations that the backup lacks, and `position` is above them all.
    let schema = Arc::new(snapshot.get_schema().start_restore_generation(position.0));
    let change =
        Change { position, effects: vec![Effect::SetSchema(schema.clone())], request: None };
    let snapshot = snapshot.rename_objects(get_new_key).apply(&[change]).await?;
    let snapshot = rewrite_unindexed_runs(&builder, snapshot).await?;
    state.snapshot = builder.store_snapshot(snapshot).await?;
    state.remove_client_pins(position);
    builder.restart_history(&mut state, position, schema).await?;
    Ok(state.encode())
}
