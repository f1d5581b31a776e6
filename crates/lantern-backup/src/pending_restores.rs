//! The unfinished restores and replacements of single tenants in a database.
//!
//! A rerun of an interrupted command finds its progress here. A backup reads the object too: a tenant
//! that is being restored is deleted in the database, and a run must not copy that deletion over the
//! state that the rerun selects. A tombstone cannot carry this information, because nodes rewrite it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use lantern_api::{Position, TenantName};
use lantern_history::backup::is_recovered_after;
use lantern_log::{Manifest, ManifestState};
use serde::{Deserialize, Serialize};

use crate::{Database, checked_json::decode_object, replacement::PendingReplacement};

/// The key of a database's object with the unfinished restores and replacements.
pub const PENDING_RESTORES_KEY: &str = "cluster/pending-restores";

const REPAIR_ADVICE: &str = "put it back, or delete it to abandon the unfinished restores";

/// One tenant of a restore command that has not succeeded.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingRestore {
    pub command_hash: String,
    /// The name in the database.
    pub name: TenantName,
    /// The position of the tombstone that reserves `name`.
    pub position: Position,
    /// The name in the backup.
    pub source_name: TenantName,
    /// The position of the selected copy.
    pub source_position: Position,
    /// Whether the database has deleted the copied tenant, so that a backup must not replace that copy.
    pub is_only_copy: bool,
}

impl PendingRestore {
    fn needs_copy(&self, name: &TenantName) -> bool {
        self.is_only_copy && self.source_name == *name
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingRestores {
    pub restores: Vec<PendingRestore>,
    /// By the name of the tenant to replace.
    pub replacements: BTreeMap<TenantName, PendingReplacement>,
}

impl PendingRestores {
    /// Adds `new` in place of the earlier entries of its name. An entry of another command that needs
    /// the backup's copy of that name stays, unless `new` needs it too.
    pub fn insert_restore(&mut self, new: &PendingRestore) {
        let name = &new.name;
        self.restores.retain(|old| {
            old.name != *name
                || (old.needs_copy(name)
                    && !new.needs_copy(name)
                    && old.command_hash != new.command_hash)
        });
        self.restores.push(new.clone());
    }
}

/// Fails unless `bytes` are a valid object [`PENDING_RESTORES_KEY`].
pub fn check_pending_restores(bytes: &[u8]) -> Result<()> {
    decode_object::<PendingRestores>(bytes).map(drop)
}

impl Database {
    pub(crate) async fn read_pending_restores(&self) -> Result<PendingRestores> {
        Ok(self.read_json_object(PENDING_RESTORES_KEY, REPAIR_ADVICE).await?.0)
    }

    /// Applies `update` by compare-and-swap, unless it fails.
    pub(crate) async fn update_pending_restores(
        &self,
        update: impl Fn(&mut PendingRestores) -> Result<()>,
    ) -> Result<()> {
        self.update_json_object(PENDING_RESTORES_KEY, REPAIR_ADVICE, update).await
    }

    /// Fails if a restore needs the backup's `copy`, which `manifest` of this database would replace.
    pub(crate) async fn refuse_pending_restore(
        &self,
        manifest: &Manifest,
        copy: &Manifest,
    ) -> Result<()> {
        let is_deleted = manifest.state == ManifestState::Deleted;
        let needs_tenant = |restore: &PendingRestore| {
            restore.needs_copy(&manifest.tenant)
                && copy.checkpoint_position <= restore.position
                && (is_deleted || !is_recovered_after(&self.context, manifest, restore.position))
        };
        ensure!(
            !self.read_pending_restores().await?.restores.iter().any(needs_tenant),
            "its restore is incomplete, so the backup keeps it; let `lantern restore` finish, or repeat it. Deleting the database's object {PENDING_RESTORES_KEY} abandons all unfinished restores"
        );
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
