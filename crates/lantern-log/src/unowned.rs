//! Writes the manifests of tenants that have no writer.
//!
//! Neither the old nor the new version has a binding, so there is nothing to fence or replay. The
//! conditional write orders each of these with a creation, and positions and epochs only rise.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::{Epoch, Position, TenantName};

use crate::{
    Log, LogError, Manifest, ManifestState, StoredManifest, format::encode_backup_manifest,
    position_bound::POSITIONS_PER_ERA,
};

impl Log {
    /// Holds, in decimal, the position at which a database was restored from a backup. Its clients
    /// may have seen earlier positions of tenants that the backup lacks.
    pub const RESTORED_KEY: &str = "restored";

    /// The positions of one era.
    pub const POSITIONS_PER_ERA: u64 = POSITIONS_PER_ERA;

    /// The ratio of an era's first position to its first epoch.
    pub const POSITIONS_PER_EPOCH: u64 = 10_000;

    /// Writes a tombstone at `min_position` or later in place of `tombstone`, or for an unused name.
    /// Objects of the next epoch can then be stored without being taken for those of a lost manifest.
    #[lantern_runtime::boxed_future]
    pub async fn reserve_name(
        &self,
        tenant: &TenantName,
        tombstone: Option<&StoredManifest>,
        min_position: Position,
        min_epoch: Epoch,
    ) -> Result<StoredManifest, LogError> {
        let (epoch, incarnation, position) = tombstone
            .map(|old| (old.epoch, old.incarnation, old.checkpoint_position))
            .unwrap_or_default();
        if tombstone.is_some_and(|old| old.state != ManifestState::Deleted) {
            let reason = "the manifest to replace is not a tombstone".to_owned();
            return Err(LogError::InvalidArgument { tenant: tenant.clone(), reason });
        }
        self.0.store.record_position(tenant, position, min_position).await?;
        let manifest = Manifest {
            tenant: tenant.clone(),
            counter: 0,
            nonce: 0,
            epoch: epoch.max(min_epoch),
            incarnation,
            next_incarnation: tombstone
                .and_then(|old| old.next_incarnation)
                .filter(|next| *next > min_epoch),
            truncated_stream: None,
            recovered_ends: tombstone.map(|old| old.recovered_ends.clone()).unwrap_or_default(),
            owner: None,
            state: ManifestState::Deleted,
            binding: None,
            closed_extents: Vec::new(),
            checkpoint_position: position.max(min_position),
            checkpoint_state: tombstone.map(|old| old.checkpoint_state.clone()).unwrap_or_default(),
        };
        self.replace_manifest(tombstone, manifest).await
    }

    /// Replaces the state of `tombstone` by one that needs fewer objects. The new tombstone takes the
    /// next epoch, so it also covers the objects of an unfinished copy or undelete, which it fences.
    pub async fn expire_tombstone(
        &self,
        tombstone: &StoredManifest,
        checkpoint_state: Bytes,
    ) -> Result<StoredManifest, LogError> {
        if tombstone.state != ManifestState::Deleted {
            let reason = "the manifest to replace is not a tombstone".to_owned();
            return Err(LogError::InvalidArgument { tenant: tombstone.tenant.clone(), reason });
        }
        let (epoch, next_incarnation) =
            (tombstone.epoch.next(), Some(tombstone.get_next_incarnation()));
        let next =
            Manifest { epoch, next_incarnation, checkpoint_state, ..tombstone.manifest.clone() };
        self.replace_manifest(Some(tombstone), next).await
    }

    /// Returns the Unix time in microseconds, which rises faster than any log, and the epoch of the same
    /// era. It is the earlier time of this host and the store, so that one fast clock puts no name ahead
    /// of the true time. It is above the positions of any lost bucket once [`Self::get_clock_difference`]
    /// has elapsed since that loss.
    pub fn get_recovery_origin(&self) -> (Position, Epoch) {
        let time = self.0.runtime.get_unix_time().min(self.0.store.bucket.get_store_time());
        let position = time.as_micros() as u64;
        (Position(position), Epoch(position / Self::POSITIONS_PER_EPOCH))
    }

    /// Returns by how much the clocks of this host and the store differ. It is zero if they agree to
    /// about 2 s, and before the store's first response.
    pub fn get_clock_difference(&self) -> Duration {
        self.0.store.bucket.get_clock().map_or(Duration::ZERO, |clock| clock.get_store_offset())
    }

    /// Like [`Self::write_unowned_manifest`], with the encoding of [`encode_backup_manifest`].
    pub async fn write_backup_manifest(
        &self,
        current: Option<&StoredManifest>,
        next: Manifest,
    ) -> Result<StoredManifest, LogError> {
        let (context, mut store) = (&self.0, self.0.store.clone());
        store.encode_manifest = encode_backup_manifest;
        Self::from_store(
            store,
            context.runtime.clone(),
            context.identity.clone(),
            context.options.clone(),
        )
        .write_unowned_manifest(current, next)
        .await
    }

    /// Replaces `current`, which must have no writer, by `next` without its owner and streams.
    pub async fn write_unowned_manifest(
        &self,
        current: Option<&StoredManifest>,
        next: Manifest,
    ) -> Result<StoredManifest, LogError> {
        if current.is_some_and(|current| current.binding.is_some()) {
            let reason = "the manifest to replace has a writer".to_owned();
            return Err(LogError::InvalidArgument { tenant: next.tenant, reason });
        }
        let state =
            if next.state == ManifestState::Deleted { next.state } else { ManifestState::Released };
        // `next` may come from a backup, and its next incarnation may have been used since.
        let next = Manifest {
            state,
            next_incarnation: None,
            truncated_stream: None,
            recovered_ends: Vec::new(),
            owner: None,
            binding: None,
            closed_extents: Vec::new(),
            ..next
        };
        self.replace_manifest(current, next).await
    }
}
