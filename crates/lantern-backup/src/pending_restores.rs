//! The unfinished restores of single tenants into a database.
//!
//! Such a tenant is deleted in the database, and a backup must not copy that deletion over the only
//! copy. A tombstone cannot carry this information, because nodes rewrite its state.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use lantern_api::{Position, TenantName, format_time_ms};
use lantern_bucket::{CasOutcome, Etag};
use lantern_log::{Manifest, ManifestState};
use serde::{Deserialize, Serialize};

use crate::{
    Database, checked_json::CheckedJson, database::PRIORITY, held_copies::HeldPositions,
    holds::Hold,
};

/// The key of the object with the unfinished restores and their holds.
pub const PENDING_RESTORES_KEY: &str = "cluster/restores";

/// One tenant of a command that has not succeeded.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingRestore {
    pub command_hash: String,
    /// The name in the database, and the position of the tombstone that reserves it.
    pub name: TenantName,
    pub position: Position,
    /// The name in the backup, and the positions of its tombstones. With any, a backup keeps its copy.
    pub source_name: TenantName,
    pub tombstone_positions: Vec<Position>,
    /// The position of the backup's newest copy.
    pub source_position: Position,
}

impl PendingRestore {
    /// Returns whether a backup must keep its copy of `name` for this restore.
    pub fn guards_copy(&self, name: &TenantName) -> bool {
        self.source_name == *name && !self.tombstone_positions.is_empty()
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredRestores {
    /// Random, so that no two versions have the same ETag.
    nonce: u64,
    pub restores: Vec<PendingRestore>,
    #[serde(default)]
    pub holds: Vec<Hold>,
    /// The copies, in a backup of this database, that `restores` and `holds` have selected.
    #[serde(default)]
    pub held_positions: HeldPositions,
    #[serde(default)]
    checksum: Option<u64>,
}

impl CheckedJson for StoredRestores {
    fn get_checksum_mut(&mut self) -> &mut Option<u64> {
        &mut self.checksum
    }
}

impl StoredRestores {
    /// Adds `restores` in place of the earlier entries and the holds of their names. Whatever keeps
    /// the copy of such a name stays, unless the new entry guards that copy.
    pub fn insert_restores(&mut self, restores: &[PendingRestore]) {
        for new in restores {
            let (name, is_guarded) = (&new.name, new.guards_copy(&new.name));
            self.restores.retain(|old| {
                old.name != *name
                    || (old.guards_copy(name)
                        && !is_guarded
                        && old.command_hash != new.command_hash)
            });
            if is_guarded {
                self.holds.iter_mut().for_each(|hold| _ = hold.tenants.remove(name));
            }
        }
        self.restores.extend_from_slice(restores);
    }

    /// Returns whether to delete this object to end the hold of `name`, which ends all the others too.
    pub fn format_release_advice(&self, name: &TenantName) -> String {
        let guards = self.restores.iter().filter(|old| !old.tombstone_positions.is_empty());
        let held_names =
            self.holds.iter().flat_map(|hold| hold.tenants.union(&hold.failed_tenants));
        let names = held_names.chain(guards.map(|old| &old.source_name));
        let mut others = BTreeSet::from_iter(
            names.filter(|other| *other != name).map(|other| format!("tenant {other}")),
        );
        // Such a hold names no tenant until its command has ended.
        let running_holds = self.holds.iter().filter(|hold| hold.failed_tenants.is_empty());
        let generations = running_holds.filter_map(|hold| hold.generation.as_ref());
        others.extend(generations.map(|old| format!("generation {}", format_time_ms(old.time_ms))));
        match others.first() {
            None => format!(
                "To end this hold, delete the database's object {PENDING_RESTORES_KEY} before any other restore starts"
            ),
            Some(other) => format!(
                "Do not delete the database's object {PENDING_RESTORES_KEY}, which has other holds too, such as that of {other}"
            ),
        }
    }
}

/// Fails unless `bytes` are a valid object [`PENDING_RESTORES_KEY`].
pub fn check_pending_restores(bytes: &[u8]) -> serde_json::Result<()> {
    StoredRestores::decode_object(bytes).map(drop)
}

impl Database {
    async fn read_restores_object(&self) -> Result<(StoredRestores, Option<Etag>)> {
        let Some(object) = self.bucket.get(PENDING_RESTORES_KEY, PRIORITY).await? else {
            return Ok(Default::default());
        };
        let mut stored = StoredRestores::decode_object(&object.bytes)
            .with_context(|| format!("object {PENDING_RESTORES_KEY} is damaged; put it back, or delete it to abandon the unfinished restores and their holds"))?;
        stored.remove_inactive_holds(self.get_min_time_ms());
        Ok((stored, Some(object.etag)))
    }

    pub(crate) async fn read_pending_restores(&self) -> Result<StoredRestores> {
        Ok(self.read_restores_object().await?.0)
    }

    /// Applies `update` by compare-and-swap.
    pub(crate) async fn update_pending_restores(
        &self,
        update: impl Fn(&mut StoredRestores),
    ) -> Result<()> {
        loop {
            let (old, etag) = self.read_restores_object().await?;
            let mut new = old.clone();
            update(&mut new);
            new.remove_inactive_holds(self.get_min_time_ms());
            if new == old {
                return Ok(());
            }
            (new.nonce, new.checksum) = (self.runtime.random_u64(), Some(0));
            let bytes = new.encode_object()?;
            let write = self.bucket.compare_and_swap(
                PENDING_RESTORES_KEY,
                etag.as_ref(),
                bytes.into(),
                PRIORITY,
            );
            if let CasOutcome::Won(_) = write.await? {
                return Ok(());
            }
        }
    }

    /// Fails if a restore needs the backup's `copy`, which `manifest` of this database would replace.
    pub(crate) async fn refuse_pending_restore(
        &self,
        manifest: &Manifest,
        copy: &Manifest,
    ) -> Result<()> {
        let is_deleted = manifest.state == ManifestState::Deleted;
        let needs_tenant = |restore: &PendingRestore| {
            restore.guards_copy(&manifest.tenant)
                && copy.checkpoint_position <= restore.position
                && (is_deleted || !self.context.is_recovered_after(manifest, restore.position))
        };
        let stored = self.read_pending_restores().await?;
        ensure!(
            !stored.restores.iter().any(needs_tenant),
            "its restore is incomplete, so the backup keeps it; let `lantern restore` finish, or repeat it. {}",
            stored.format_release_advice(&manifest.tenant)
        );
        if let Some(hold) =
            stored.holds.iter().rfind(|hold| hold.tenants.contains(&manifest.tenant))
            && (is_deleted || !self.context.is_restored_since(manifest, copy.checkpoint_position))
        {
            bail!(
                "a refused or unfinished `lantern restore` needs it, so the backup keeps it until {}; repeat that command. {}",
                format_time_ms(hold.expiry_time_ms),
                stored.format_release_advice(&manifest.tenant)
            );
        }
        // A restore may have finished, and removed its entry, since `manifest` was read.
        let current = self.log.read_manifest(&manifest.tenant).await?;
        let is_unchanged = current.is_none_or(|current| {
            (current.incarnation, current.state == ManifestState::Deleted)
                == (manifest.incarnation, is_deleted)
        });
        ensure!(is_unchanged, "it was deleted or restored during the backup");
        Ok(())
    }
}
