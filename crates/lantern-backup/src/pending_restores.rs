//! The unfinished restores of single tenants into a database.
//!
//! Such a tenant is deleted in the database, and a backup must not copy that deletion over the only
//! copy. A tombstone cannot carry this information, because nodes rewrite its state.

use anyhow::{Context, Result, ensure};
use lantern_api::{Position, TenantName};
use lantern_bucket::{CasOutcome, Etag};
use lantern_log::{Manifest, ManifestState};
use serde::{Deserialize, Serialize};

use crate::{Database, database::PRIORITY};

const PENDING_RESTORES_KEY: &str = "cluster/restores";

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
    /// The position of the state that is restored.
    pub source_position: Position,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredRestores {
    /// Random, so that no two versions have the same ETag.
    nonce: u64,
    restores: Vec<PendingRestore>,
}

impl Database {
    pub(crate) async fn read_pending_restores(
        &self,
    ) -> Result<(Vec<PendingRestore>, Option<Etag>)> {
        let Some(object) = self.bucket.get(PENDING_RESTORES_KEY, PRIORITY).await? else {
            return Ok(Default::default());
        };
        let stored: StoredRestores = serde_json::from_slice(&object.bytes)
            .with_context(|| format!("object {PENDING_RESTORES_KEY} is damaged; delete it"))?;
        Ok((stored.restores, Some(object.etag)))
    }

    /// Replaces the restores for which `is_replaced` holds by `new_restores`.
    pub(crate) async fn replace_pending_restores(
        &self,
        is_replaced: impl Fn(&PendingRestore) -> bool,
        new_restores: &[PendingRestore],
    ) -> Result<()> {
        loop {
            let (old_restores, etag) = self.read_pending_restores().await?;
            let kept_restores = old_restores.iter().filter(|old| !is_replaced(old));
            let restores = Vec::from_iter(kept_restores.chain(new_restores).cloned());
            if restores == old_restores {
                return Ok(());
            }
            let bytes =
                serde_json::to_vec(&StoredRestores { nonce: self.runtime.random_u64(), restores })?;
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
            restore.source_name == manifest.tenant
                && !restore.tombstone_positions.is_empty()
                && copy.checkpoint_position <= restore.position
                && (is_deleted || !self.context.is_recovered_after(manifest, restore.position))
        };
        ensure!(
            !self.read_pending_restores().await?.0.iter().any(needs_tenant),
            "its restore is incomplete, so the backup keeps it; let `lantern restore` finish, repeat it, or delete the source's object {PENDING_RESTORES_KEY} to abandon it"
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
