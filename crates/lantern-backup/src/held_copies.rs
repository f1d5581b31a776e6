//! Keeps the copy of a tenant that a restore has selected, while later runs copy the live tenant.
//!
//! The source names the position of that copy. Before a run replaces its manifest, it stores that
//! among the tenant's runs. After the hold it is an unused object like any other, and is deleted.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use lantern_api::{Position, TenantName};
use lantern_log::{
    Manifest,
    format::{decode_manifest, encode_manifest},
};
use lantern_tenant::format_object_prefix;

use crate::{
    Database, ManifestObjects,
    database::{PRIORITY, list_object_keys},
    pending_restores::StoredRestores,
};

fn format_held_key(name: &TenantName, position: Position) -> String {
    format!("{}held-{position}", format_object_prefix(name))
}

/// The position of the held copy of each name.
pub(crate) type HeldPositions = BTreeMap<TenantName, Position>;

impl StoredRestores {
    /// Returns the position of the held copy of the tenant whose newest copy is `newest`.
    fn find_held_position(&self, newest: &Manifest) -> Option<Position> {
        let name = &newest.tenant;
        // A backup copies a later position only after the tenant's restore has finished.
        let is_held = self.holds.iter().any(|hold| hold.tenants.contains(name))
            || (self.restores.iter())
                .any(|old| old.guards_copy(name) && newest.checkpoint_position <= old.position);
        self.held_positions.get(name).copied().filter(|_| is_held)
    }
}

impl Database {
    /// A damaged manifest counts as lost.
    pub(crate) async fn read_held_manifest(
        &self,
        name: &TenantName,
        position: Position,
    ) -> Result<Option<Bytes>> {
        let object = self.bucket.get(&format_held_key(name, position), PRIORITY).await?;
        Ok(object.map(|object| object.bytes).filter(|bytes| decode_manifest(name, bytes).is_ok()))
    }

    /// Call before `new` replaces `old` in this backup of `source`. Removes from `unused_keys` what
    /// the tenant's held copy needs. If the holds are damaged, any copy may be held.
    pub(crate) async fn retain_held_copy(
        &self,
        source: &Database,
        old: &Manifest,
        new: &Manifest,
        unused_keys: &mut Vec<String>,
    ) -> Result<()> {
        let position = match source.read_undamaged_restores().await? {
            Some(stored) => stored.find_held_position(new),
            None => {
                unused_keys.clear();
                Some(old.checkpoint_position)
            }
        };
        let Some(position) = position else { return Ok(()) };
        let held_key = format_held_key(&new.tenant, position);
        if old.checkpoint_position == position && new.checkpoint_position != position {
            self.bucket.create(&held_key, encode_manifest(old), PRIORITY).await?;
        }
        if let Some(bytes) = self.read_held_manifest(&new.tenant, position).await? {
            let keys = list_object_keys(&decode_manifest(&new.tenant, &bytes)?)?;
            unused_keys.retain(|key| *key != held_key && !keys.contains(key));
        }
        Ok(())
    }

    /// Replaces the newest `manifests` of this backup by the copies that `stored` holds. Returns
    /// the held copies that this backup lacks.
    pub(crate) async fn select_held_copies(
        &self,
        stored: &StoredRestores,
        manifests: &mut ManifestObjects,
    ) -> Result<HeldPositions> {
        let mut lost_copies = HeldPositions::new();
        for name in manifests.list_names() {
            let newest = manifests.decode_manifest(&name)?;
            if let Some(position) = stored.find_held_position(&newest)
                && position != newest.checkpoint_position
            {
                match self.read_held_manifest(&name, position).await? {
                    Some(bytes) => _ = manifests.0.insert(name, Some(bytes)),
                    None => _ = lost_copies.insert(name, position),
                }
            }
        }
        Ok(lost_copies)
    }
}
