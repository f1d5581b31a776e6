//! Keeps the copies of a tenant that restores have selected, while later runs copy the live tenant.
//!
//! The source names the positions of those copies. A run saves each manifest among the tenant's runs,
//! replaces it, and then reads the holds. A restore stores its hold and then reads the manifest, so
//! one of the two sees the other. Without a hold, a saved manifest is deleted like any unused object.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use lantern_api::{Position, TenantName};
use lantern_log::{
    Manifest, ManifestState,
    format::{decode_manifest, encode_manifest},
};
use lantern_tenant::format_object_prefix;
use serde::{Deserialize, Serialize};

use crate::{
    Database,
    database::{PRIORITY, list_object_keys},
    pending_restores::StoredRestores,
};

/// Returns the key prefix of the manifests of the held copies of `name`.
pub fn format_held_prefix(name: &TenantName) -> String {
    format!("{}held-", format_object_prefix(name))
}

fn format_held_key(name: &TenantName, position: Position) -> String {
    format!("{}{position}", format_held_prefix(name))
}

/// A late PUT can store this key after its objects were deleted, so `verify` must not read it.
fn format_replaced_key(name: &TenantName, position: Position) -> String {
    format!("{}replaced-{position}", format_object_prefix(name))
}

/// Returns the position of `manifest`, unless it is a tombstone.
pub(crate) fn get_copy_position(manifest: &Manifest) -> Option<Position> {
    (manifest.state != ManifestState::Deleted).then_some(manifest.checkpoint_position)
}

/// The positions of the held copies of each name, in any backup of the database.
pub(crate) type HeldPositions = BTreeMap<TenantName, PositionSet>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedPositions", into = "EncodedPositions")]
pub(crate) struct PositionSet(pub BTreeSet<Position>);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum EncodedPositions {
    Scalar(Position),
    Array(BTreeSet<Position>),
}

impl From<EncodedPositions> for PositionSet {
    fn from(encoded: EncodedPositions) -> Self {
        match encoded {
            EncodedPositions::Scalar(position) => Self([position].into()),
            EncodedPositions::Array(positions) => Self(positions),
        }
    }
}

impl From<PositionSet> for EncodedPositions {
    fn from(PositionSet(positions): PositionSet) -> Self {
        match positions.first() {
            Some(position) if positions.len() == 1 => Self::Scalar(*position),
            _ => Self::Array(positions),
        }
    }
}

impl StoredRestores {
    /// Returns the positions of the held copies of `name`, in a backup that is at `newest_position`.
    pub fn list_held_positions(
        &self,
        name: &TenantName,
        newest_position: Position,
    ) -> BTreeSet<Position> {
        // A backup copies a later position only after the tenant's restore has finished.
        let is_held = self.holds.iter().any(|hold| hold.tenants.contains(name))
            || (self.restores.iter())
                .any(|old| old.guards_copy(name) && newest_position <= old.position);
        self.held_positions.get(name).filter(|_| is_held).cloned().unwrap_or_default().0
    }
}

impl Database {
    /// A damaged manifest counts as lost.
    async fn read_saved_manifest(&self, name: &TenantName, key: &str) -> Result<Option<Bytes>> {
        let object = self.bucket.get(key, PRIORITY).await?;
        Ok(object.map(|object| object.bytes).filter(|bytes| decode_manifest(name, bytes).is_ok()))
    }

    /// Reads the two keys in the order in which a run stores them.
    pub(crate) async fn read_held_manifest(
        &self,
        name: &TenantName,
        position: Position,
    ) -> Result<Option<Bytes>> {
        match self.read_saved_manifest(name, &format_replaced_key(name, position)).await? {
            None => self.read_saved_manifest(name, &format_held_key(name, position)).await,
            bytes => Ok(bytes),
        }
    }

    /// Returns those of `positions` at which this backup has a held copy of `name`.
    pub(crate) async fn filter_held_copies(
        &self,
        name: &TenantName,
        positions: &BTreeSet<Position>,
    ) -> Result<BTreeSet<Position>> {
        let mut stored_positions = BTreeSet::new();
        for position in positions {
            if self.read_held_manifest(name, *position).await?.is_some() {
                stored_positions.insert(*position);
            }
        }
        Ok(stored_positions)
    }

    /// Call before `new` replaces `old`, which a restore may hold until that write has landed.
    /// Returns the key of the saved manifest.
    pub(crate) async fn save_replaced_manifest(
        &self,
        old: &Manifest,
        new: &Manifest,
    ) -> Result<Option<String>> {
        match get_copy_position(old).is_some_and(|old| Some(old) != get_copy_position(new)) {
            true => self.save_manifest(old).await.map(Some),
            false => Ok(None),
        }
    }

    /// Keeps `manifest` readable after it is replaced, and returns the key.
    pub(crate) async fn save_manifest(&self, manifest: &Manifest) -> Result<String> {
        let key = format_replaced_key(&manifest.tenant, manifest.checkpoint_position);
        self.bucket.create(&key, encode_manifest(manifest), PRIORITY).await?;
        Ok(key)
    }

    /// Removes from `unused_keys` what the tenant's held copies need. `newest` must be stored in this
    /// backup of `source`. If the holds are damaged, any copy may be held.
    pub(crate) async fn retain_held_copy(
        &self,
        source: &Database,
        newest: &Manifest,
        unused_keys: &mut Vec<String>,
    ) -> Result<()> {
        if unused_keys.is_empty() {
            return Ok(());
        }
        let Some(stored) = source.read_undamaged_restores().await? else {
            unused_keys.clear();
            return Ok(());
        };
        let name = &newest.tenant;
        for position in stored.list_held_positions(name, newest.checkpoint_position) {
            let Some(bytes) = self.read_held_manifest(name, position).await? else { continue };
            let mut keys = list_object_keys(&decode_manifest(name, &bytes)?)?;
            let (held_key, replaced_key) =
                (format_held_key(name, position), format_replaced_key(name, position));
            if unused_keys.contains(&replaced_key) {
                self.bucket.create(&held_key, bytes.clone(), PRIORITY).await?;
                if self.read_saved_manifest(name, &held_key).await? != Some(bytes) {
                    keys.insert(replaced_key);
                }
            }
            unused_keys.retain(|key| *key != held_key && !keys.contains(key));
        }
        Ok(())
    }

    /// Deletes `keys` of tenant `name`, in an order that leaves no held manifest without its objects.
    pub(crate) async fn delete_unused_objects(
        &self,
        name: &TenantName,
        keys: Vec<String>,
    ) -> Result<()> {
        let prefix = format_held_prefix(name);
        let (manifest_keys, other_keys): (Vec<_>, _) =
            keys.into_iter().partition(|key| key.starts_with(&prefix));
        self.bucket.delete_many(&manifest_keys, PRIORITY).await?;
        Ok(self.bucket.delete_many(&other_keys, PRIORITY).await?)
    }
}
