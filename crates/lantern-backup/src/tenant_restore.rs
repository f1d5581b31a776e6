//! Restores one tenant under a name that is not in use.
//!
//! Clients have seen positions that the backup lacks. A restored tenant starts far above them, so
//! no position gets a second meaning and every `min_position` has been reached. A tombstone at that
//! position reserves the name, the objects are copied into the epoch after it, and a compare-and-swap
//! replaces the tombstone by the tenant. That write fails if a client has created the name meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use bytes::Bytes;
use lantern_api::{Epoch, Position, TenantName};
use lantern_cluster::{MEMBER_LIST_KEY, decode_write_version};
use lantern_history::{
    backup::{encode_recovered_state, get_min_write_version, is_recovered_after},
    format_copied_key, run_with_reminders,
};
use lantern_log::{LogError, Manifest, ManifestState, StoredManifest, has_tenant_objects};
use lantern_tenant::has_history;

use crate::{
    Database,
    claim::RestoreClaim,
    database::{PRIORITY, list_object_keys},
};

/// What a database has under a tenant's name.
pub(crate) enum NameState {
    /// The name has neither a tenant nor a history. It may have this tombstone.
    Unused(Option<Box<StoredManifest>>),
    /// The name has a tenant, or the history of a deleted one.
    InUse(Box<StoredManifest>),
    /// The manifest is unreadable or lost, so only a deletion through a node fences its owner.
    Damaged,
}

pub(crate) fn is_name_in_use(manifest: &Manifest) -> bool {
    manifest.state != ManifestState::Deleted || has_history(manifest)
}

impl Database {
    pub(crate) async fn read_name_state(&self, name: &TenantName) -> Result<NameState> {
        let manifest = match self.log.read_manifest(name).await {
            Err(LogError::Corruption { .. }) => return Ok(NameState::Damaged),
            result => result?,
        };
        Ok(match manifest {
            Some(manifest) if is_name_in_use(&manifest) => NameState::InUse(manifest.into()),
            Some(tombstone) => NameState::Unused(Some(tombstone.into())),
            None if has_tenant_objects(&self.bucket, name, PRIORITY).await? => NameState::Damaged,
            None => NameState::Unused(None),
        })
    }

    /// Returns the manifest in `state` if [`restore_tenant`] has created that tenant at `position` or later.
    pub(crate) fn find_restored_manifest<'a>(
        &self,
        state: &'a NameState,
        position: Position,
    ) -> Option<&'a Manifest> {
        let NameState::InUse(manifest) = state else { return None };
        is_recovered_after(&self.context, manifest, position).then_some(manifest)
    }

    /// Fails if a node of this database may be unable to read `copy`.
    pub(crate) async fn check_write_version(&self, copy: &Manifest) -> Result<()> {
        let object = self.bucket.get(MEMBER_LIST_KEY, PRIORITY).await?;
        let version = object.and_then(|object| decode_write_version(&object.bytes).ok());
        let min_version = get_min_write_version(copy)?;
        match version.filter(|version| *version < min_version) {
            Some(version) => bail!(
                "the copy needs write version {min_version}, and the target has {version}; upgrade its nodes first"
            ),
            None => Ok(()),
        }
    }
}

/// Creates the tenant `name` in `target` from `source`, whose objects are in `backup`. It starts
/// after `position` and `epoch`. With a `claim`, it overwrites what an earlier run has left.
pub(crate) async fn restore_tenant(
    backup: &Database,
    target: &Database,
    source: Manifest,
    name: &TenantName,
    (position, epoch): (Position, Epoch),
    claim: Option<&RestoreClaim<'_>>,
) -> Result<()> {
    let mut current = target.log.read_manifest(name).await?;
    let mut old_keys = BTreeSet::new();
    match (&current, claim) {
        // An earlier run may have read an older state of the backup, so only its objects are kept.
        (Some(old), Some(claim)) => {
            claim.verify_ownership().await?;
            old_keys = list_object_keys(old)?;
            let tombstone = Manifest {
                state: ManifestState::Deleted,
                incarnation: Epoch(0),
                checkpoint_state: Bytes::new(),
                ..Manifest::clone(old)
            };
            current = Some(target.log.write_unowned_manifest(Some(old), tombstone).await?);
        }
        (Some(old), None) if is_name_in_use(old) => {
            bail!("tenant {name} was created in the target meanwhile; repeat this command")
        }
        _ => {}
    }
    let tombstone = target.log.reserve_name(name, current.as_ref(), position, epoch).await?;
    if source.state == ManifestState::Deleted {
        if current.is_some() {
            // The reminder makes a node collect the objects of the earlier run.
            run_with_reminders(&target.context, &tombstone, async {}).await?;
        }
        if !source.checkpoint_state.is_empty() {
            let with_quotas = Manifest {
                checkpoint_state: source.checkpoint_state,
                ..Manifest::clone(&tombstone)
            };
            target.log.write_unowned_manifest(Some(&tombstone), with_quotas).await?;
        }
        return Ok(());
    }
    copy_tenant(backup, target, source, &tombstone, old_keys).await
}

/// Returns the first epoch of a restored tenant that replaces `tombstone`. A creation that has
/// looked the absent name up expects the epoch before it as its incarnation.
pub(crate) fn get_restored_epoch(tombstone: &Manifest) -> Epoch {
    tombstone.epoch.next().next()
}

/// Replaces `tombstone`, which reserves a name in `target`, by a copy of `source`. It reuses those
/// of `old_keys` that have objects of `source`.
pub(crate) async fn copy_tenant(
    backup: &Database,
    target: &Database,
    source: Manifest,
    tombstone: &StoredManifest,
    old_keys: BTreeSet<String>,
) -> Result<()> {
    let mut copied_keys = target.filter_existing_keys(old_keys.clone()).await?;
    let old_keys = BTreeMap::from_iter(
        old_keys.into_iter().map(|key| (format_copied_key(tombstone, &key), key)),
    );
    let get_new_key = |key: &str| {
        let new_key = format_copied_key(tombstone, key);
        old_keys.get(&new_key).cloned().unwrap_or(new_key)
    };
    let copy = async {
        target.copy_objects(backup, &source, &mut copied_keys, get_new_key).await?;
        anyhow::Ok(encode_recovered_state(&target.context, &source, tombstone, get_new_key).await?)
    };
    let checkpoint_state = run_with_reminders(&target.context, tombstone, copy).await??;
    let (name, epoch) = (&tombstone.tenant, get_restored_epoch(tombstone));
    // A late copy of the request that deleted the tenant here must not find its incarnation.
    let keeps_incarnation = tombstone.incarnation == Epoch(0) && *name == source.tenant;
    let manifest = Manifest {
        tenant: name.clone(),
        epoch,
        incarnation: if keeps_incarnation { source.incarnation } else { epoch },
        checkpoint_position: tombstone.checkpoint_position.next(),
        checkpoint_state,
        ..source
    };
    target.log.write_unowned_manifest(Some(tombstone), manifest).await?;
    Ok(())
}
