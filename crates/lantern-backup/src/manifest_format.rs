//! Stores manifests in formats that build `f51facf` refuses. Its `backup` knows no generations and no
//! holds, and would delete their objects with each manifest that it replaces.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_cluster::{MEMBER_LIST_KEY, decode_write_version};
use lantern_log::{Manifest, ManifestState, StoredManifest, format::encode_backup_tombstone};
use lantern_tenant::TenantContext;

use crate::{Database, ManifestObjects, TENANT_CONCURRENCY, database::PRIORITY};

/// The write version of build `4e462dd`, whose tools must accept the backups of such a cluster.
const GENERATIONS_WRITE_VERSION: u8 = 3;

/// How a backup encodes its manifests.
#[derive(Clone, Copy)]
pub(crate) struct ManifestFormat {
    /// Whether live manifests are raised without generations too, since a restore may hold them.
    /// False while the source can run on `f51facf`, whose tools must then accept its backups.
    pub raises_copies: bool,
    /// Build `4e462dd` refuses a raised tombstone too.
    raises_tombstones: bool,
}

impl ManifestFormat {
    fn needs_tombstone_version(self, manifest: &Manifest) -> bool {
        self.raises_tombstones && manifest.state == ManifestState::Deleted
    }
}

/// Returns `manifest` with a raised snapshot version, unless it is a tombstone.
pub(crate) fn raise_manifest_format(mut manifest: Manifest) -> Result<Manifest> {
    if manifest.state != ManifestState::Deleted {
        manifest.checkpoint_state =
            TenantContext::raise_snapshot_version(&manifest.checkpoint_state)?;
    }
    Ok(manifest)
}

/// Returns whether `manifest` is live and has a snapshot version that `f51facf` accepts.
pub(crate) fn needs_snapshot_version(manifest: &Manifest) -> bool {
    raise_manifest_format(manifest.clone())
        .is_ok_and(|raised| raised.checkpoint_state != manifest.checkpoint_state)
}

impl Database {
    /// Returns `None` if this database has no readable member list.
    pub(crate) async fn read_write_version(&self) -> Result<Option<u8>> {
        let object = self.bucket.get(MEMBER_LIST_KEY, PRIORITY).await?;
        Ok(object.and_then(|object| decode_write_version(&object.bytes).ok()))
    }

    /// Returns the format for the backups of this database.
    pub(crate) async fn select_manifest_format(&self) -> Result<ManifestFormat> {
        let write_version = self.read_write_version().await?;
        Ok(ManifestFormat {
            raises_copies: write_version
                .is_some_and(|version| version >= GENERATIONS_WRITE_VERSION),
            raises_tombstones: write_version != Some(GENERATIONS_WRITE_VERSION),
        })
    }

    /// Replaces `old` by `new` in `format`.
    pub(crate) async fn write_raised_manifest(
        &self,
        old: Option<&StoredManifest>,
        new: Manifest,
        format: ManifestFormat,
    ) -> Result<StoredManifest> {
        Ok(match format.needs_tombstone_version(&new) {
            true => self.log.write_backup_tombstone(old, new).await?,
            false => self.log.write_unowned_manifest(old, raise_manifest_format(new)?).await?,
        })
    }

    /// Rewrites the manifests of `objects` that are not in `format`.
    pub(crate) async fn raise_manifest_formats(
        &self,
        objects: &ManifestObjects,
        format: ManifestFormat,
    ) -> Result<()> {
        let mut names = objects.list_names();
        names.retain(|name| {
            objects.decode_manifest(name).is_ok_and(|old| {
                match format.needs_tombstone_version(&old) {
                    true => objects.0[name] != Some(encode_backup_tombstone(&old)),
                    false => needs_snapshot_version(&old),
                }
            })
        });
        let writes = stream::iter(names).map(async |name| {
            if let Some(old) = self.log.read_manifest(&name).await? {
                self.write_raised_manifest(Some(&old), Manifest::clone(&old), format).await?;
            }
            anyhow::Ok(())
        });
        writes.buffer_unordered(TENANT_CONCURRENCY).try_collect().await
    }
}
