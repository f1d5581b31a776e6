//! Keeps the tenants of two databases apart while one adopts the other's backup.
//!
//! A manifest does not name its database. So an adoption begins by rewriting every manifest, after
//! which no run of another database can write one. From then on, a manifest is the new database's
//! exactly if it differs from the replaced generation.
//!
//! The names that fail in the adoption may still hold the replaced database's tenants, which a restore must not mix with
//! the new ones. Each gets an empty tombstone at epoch 0, which marks it as unfinished until a run
//! copies it. The replaced database's generation stays until then, since it may have the only
//! intact copy.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{BucketError, SCAN_CONCURRENCY};
use lantern_log::{LogError, Manifest, ManifestState};

use crate::{Database, Generation, TENANT_CONCURRENCY, database::list_object_keys};

pub(crate) const LATER_RUN_MESSAGE: &str = "a later run has continued the adoption";

/// Returns a tombstone at position 0, above which the source may have any state of `name`.
pub(crate) fn create_empty_tombstone(name: &TenantName) -> Manifest {
    Manifest {
        tenant: name.clone(),
        counter: 0,
        nonce: 0,
        epoch: Epoch(0),
        incarnation: Epoch(0),
        next_incarnation: None,
        truncated_stream: None,
        recovered_ends: Vec::new(),
        owner: None,
        state: ManifestState::Deleted,
        binding: None,
        closed_extents: Vec::new(),
        checkpoint_position: Position(0),
        checkpoint_state: Bytes::new(),
    }
}

/// Returns whether `manifest`, of a backup, only hides a stray name or a tenant of a replaced database.
pub fn is_empty_tombstone(manifest: &Manifest) -> bool {
    (manifest.state, manifest.incarnation, manifest.checkpoint_position)
        == (ManifestState::Deleted, Epoch(0), Position(0))
}

/// Returns whether `manifest`, of a backup, stands for a tenant that failed in an adoption. A run
/// that copies a tenant, or its absence from the source, stores a higher epoch.
pub fn is_unfinished_tombstone(manifest: &Manifest) -> bool {
    is_empty_tombstone(manifest) && manifest.epoch == Epoch(0)
}

/// Returns what identifies the state of `manifest`. It has the random object keys instead of the
/// encoded state, which Lantern 0.3.0 may have rewritten in another version.
fn get_content(manifest: &Manifest) -> (ManifestState, Position, Epoch, Option<BTreeSet<String>>) {
    (manifest.state, manifest.checkpoint_position, manifest.epoch, list_object_keys(manifest).ok())
}

impl Database {
    /// Makes `names` unfinished tenants of this backup, unless another run has replaced their state
    /// of `generation`. It deletes none of their objects.
    pub(crate) async fn reset_tenants(
        &self,
        names: BTreeSet<TenantName>,
        generation: &Generation,
    ) -> Result<()> {
        let (replaced, mut resets) = (self.read_generation(generation).await?, Vec::new());
        for name in names {
            let current = match self.log.read_manifest(&name).await {
                // No restore can read it either.
                Err(LogError::Corruption { .. }) => {
                    self.mark_unfinished([name].into()).await?;
                    continue;
                }
                result => result?,
            };
            let replaced_content =
                replaced.decode_manifest(&name).ok().map(|old| get_content(&old));
            if current.as_ref().is_none_or(|current| {
                is_empty_tombstone(current) || Some(get_content(current)) == replaced_content
            }) {
                resets.push((name, current));
            }
        }
        self.mark_unfinished(resets.iter().map(|(name, _)| name.clone()).collect()).await?;
        let writes = stream::iter(resets).map(async |(name, old)| {
            self.log.write_backup_manifest(old.as_ref(), create_empty_tombstone(&name)).await?;
            anyhow::Ok(())
        });
        writes.buffer_unordered(TENANT_CONCURRENCY).try_collect().await
    }

    /// Rewrites every manifest, which fails the pending writes of the runs before the one with
    /// `nonce`. The tenants that they have written since `generation` become unfinished.
    pub(crate) async fn fence_earlier_runs(
        &self,
        generation: &Generation,
        nonce: u64,
    ) -> Result<()> {
        let replaced = self.read_generation(generation).await?;
        // A run adds a name to the catalog before it checks the database's id and writes that manifest.
        let mut names = self.read_manifests(&[]).await?.list_names();
        while !names.is_empty() {
            let reads =
                stream::iter(names).map(async |name| match self.log.read_manifest(&name).await {
                    // No run can replace a manifest that it cannot read.
                    Err(LogError::Corruption { .. }) => Ok(None),
                    result => result.map(|current| Some((name, current))),
                });
            let manifests: Vec<_> = reads.buffer_unordered(SCAN_CONCURRENCY).try_collect().await?;
            // Otherwise these manifests could be the new database's.
            ensure!(self.read_record().await?.0.nonce == nonce, LATER_RUN_MESSAGE);
            let (mut writes, mut reset_names) = (Vec::new(), BTreeSet::new());
            for (name, current) in manifests.into_iter().flatten() {
                let replaced_content =
                    replaced.decode_manifest(&name).ok().map(|old| get_content(&old));
                let next = match current.as_deref() {
                    Some(current) if Some(get_content(current)) == replaced_content => {
                        current.clone()
                    }
                    _ => {
                        reset_names.insert(name.clone());
                        create_empty_tombstone(&name)
                    }
                };
                writes.push((current, next));
            }
            self.mark_unfinished(reset_names).await?;
            let writes = stream::iter(writes).map(async |(current, next)| {
                match self.log.write_backup_manifest(current.as_ref(), next).await {
                    Err(LogError::Superseded { tenant }) => Ok(Some(tenant)),
                    result => result.map(|_| None),
                }
            });
            let superseded_names: Vec<_> =
                writes.buffer_unordered(SCAN_CONCURRENCY).try_collect().await?;
            names = superseded_names.into_iter().flatten().collect();
        }
        Ok(())
    }

    /// Returns those of the `expired` generations that have the last copy of a tenant which is
    /// unfinished, or whose present manifest is lost.
    ///
    /// A generation has the last copy of the tenants that no later one has. `retained` is the newest
    /// of those that stay, and it usually has every tenant, so that no present manifest is read.
    pub(crate) async fn filter_last_copies(
        &self,
        expired: Vec<Generation>,
        retained: Option<&Generation>,
    ) -> Result<Vec<Generation>> {
        let mut later_names = match retained {
            Some(generation) if !expired.is_empty() => self.list_copied_names(generation).await?,
            _ => BTreeSet::new(),
        };
        let mut last_copies = Vec::new();
        for generation in expired.into_iter().rev() {
            let mut names = Vec::from_iter(self.list_copied_names(&generation).await?);
            names.retain(|name| later_names.insert(name.clone()));
            if names.is_empty() {
                continue;
            }
            let unfinished_names = self.read_unfinished_tenants().await?;
            let manifests = self.read_manifests(&names).await?;
            if manifests.0.iter().any(|(name, object)| {
                object.is_none()
                    || (unfinished_names.contains(name) && manifests.decode_manifest(name).is_err())
            }) {
                last_copies.insert(0, generation);
            }
        }
        Ok(last_copies)
    }

    /// Returns the tenants with a readable manifest in `generation`. A lost or damaged one has none.
    async fn list_copied_names(&self, generation: &Generation) -> Result<BTreeSet<TenantName>> {
        match self.read_generation(generation).await {
            Ok(objects) => Ok(objects.iterate_manifests().map(|copy| copy.tenant).collect()),
            Err(error) if error.is::<BucketError>() => Err(error),
            Err(_damage) => Ok(BTreeSet::new()),
        }
    }
}
