//! Deletes a tenant that cannot be recovered.
//!
//! A tombstone must cover every batch of its tenant, and lie above every position and epoch that a
//! client has seen. Damage hides the last ones, so the tombstone starts a new *era*: a range of
//! positions and epochs above all that the name can have used. Each era is reserved by an object of
//! its own, so the sequence of eras outlasts the manifest. A restore from a backup enters the era of
//! the present time without such an object, so a name without a manifest counts all those as used.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{CasOutcome, CreateOutcome, Etag, Priority};
use lantern_encoding::Encoding;
use tokio::time::sleep;

use crate::{
    Log, LogError, Manifest, ManifestState, Slot, StoredManifest, StreamId,
    barrier::LEASE_WAIT,
    collect::SWEEP_DELAY,
    format::{DecodeError, decode_manifest, encode_placeholder},
    get_manifest_key, is_reverted_manifest,
    mutation::Mutation,
};

/// A tenant needs 12 years at 25,000 commits a second to use up an era. The first 900 eras end
/// below 2^53, which every JSON parser keeps exact.
pub(crate) const POSITIONS_PER_ERA: u64 = 10_000_000_000_000;

/// That is one takeover a second for 31 years.
pub(crate) const EPOCHS_PER_ERA: u64 = 1_000_000_000;

/// S3 rejects the requests of a host whose clock is more than 15 minutes off.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(3600);

/// The right to replace a damaged manifest with a tombstone. No earlier owner can write it any more.
pub struct PlaceholderClaim {
    log: Log,
    tenant: TenantName,
    etag: Etag,
}

impl Log {
    /// Claims a tenant, fences its writer and returns the tombstone that it then writes, with
    /// `checkpoint_state`. It reads no record. Run it in a task that is not cancelled.
    #[lantern_runtime::boxed_future]
    pub async fn erase_tenant(
        &self,
        manifest: StoredManifest,
        checkpoint_state: Bytes,
    ) -> Result<StoredManifest, LogError> {
        let claimed = self.claim(manifest).await?.manifest;
        if let Some(binding) = claimed.binding {
            self.fence_writer(binding.stream, binding.first_slot).await?;
        }
        let last_era = (claimed.checkpoint_position.0 / POSITIONS_PER_ERA)
            .max(claimed.epoch.0 / EPOCHS_PER_ERA);
        let mut tombstone =
            self.reserve_era(&claimed.tenant, claimed.incarnation, last_era).await?;
        tombstone.checkpoint_state = checkpoint_state;
        if Mutation::EraseAtCheckpoint.is_active() {
            tombstone.checkpoint_position = claimed.checkpoint_position;
        }
        let tombstone = self.replace_manifest(Some(&claimed), tombstone).await?;
        self.collect_closed_extents(&claimed, &tombstone);
        self.schedule_blob_sweep(&tombstone.tenant);
        Ok(tombstone)
    }

    /// Replaces the damaged manifest of `tenant` with a placeholder. Fails with `Superseded` if the
    /// manifest is not damaged.
    pub async fn claim_damaged_manifest(
        &self,
        tenant: &TenantName,
    ) -> Result<PlaceholderClaim, LogError> {
        let (bucket, key) = (&self.0.store.bucket, get_manifest_key(tenant));
        if let Some(object) = bucket.get(&key, Priority::Log).await?
            && match decode_manifest(tenant, &object.bytes) {
                Ok(manifest) => is_reverted_manifest(bucket, &manifest, Priority::Log).await?,
                Err(error) => !matches!(error, DecodeError::NewerFormat(_)),
            }
        {
            let placeholder = encode_placeholder(self.0.runtime.random_u64());
            let write =
                bucket.compare_and_swap(&key, Some(&object.etag), placeholder, Priority::Log);
            if let CasOutcome::Won(etag) = write.await? {
                return Ok(PlaceholderClaim { log: self.clone(), tenant: tenant.clone(), etag });
            }
        }
        Err(LogError::Superseded { tenant: tenant.clone() })
    }

    /// Creates a placeholder unless `tenant`, of which the caller has seen data, has a manifest.
    /// The name is then damaged instead of unused, so it is not created again at epoch 1.
    pub async fn mark_lost_manifest(&self, tenant: &TenantName) -> Result<(), LogError> {
        self.0.store.create_placeholder(tenant).await
    }

    /// Returns once the writer of `stream` can acknowledge no new record and serve no read.
    async fn fence_writer(&self, stream: StreamId, first_slot: Slot) -> Result<(), LogError> {
        let stream = self.0.tails.get_stream(stream);
        while !Mutation::EraseWithoutFence.is_active() {
            let seal_check = stream.check_seal(stream.seal_despite_damage(first_slot).await?);
            sleep(LEASE_WAIT).await;
            match seal_check.await {
                Ok(false) => {}
                Ok(true) | Err(LogError::Corruption { .. }) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns the last era that a restore from a backup can have entered so far.
    fn get_clock_era(&self) -> u64 {
        (self.get_recovery_origin().0.0 + MAX_CLOCK_ERROR.as_micros() as u64) / POSITIONS_PER_ERA
    }

    /// Returns whether `tenant` had not used `era` before.
    async fn create_era_object(&self, tenant: &TenantName, era: u64) -> Result<bool, LogError> {
        let (bucket, key) = (&self.0.store.bucket, format!("eras/{tenant}/{era}"));
        Ok(bucket.create(&key, Bytes::new(), Priority::Log).await? != CreateOutcome::Exists)
    }

    /// Call before `tenant` takes `position` from another name or another bucket.
    pub(crate) async fn reserve_eras_until(
        &self,
        tenant: &TenantName,
        position: Position,
    ) -> Result<(), LogError> {
        for era in self.get_clock_era() + 1..=position.0 / POSITIONS_PER_ERA {
            self.create_era_object(tenant, era).await?;
        }
        Ok(())
    }

    /// Reserves the first unused era after `last_era`, and returns the tombstone that starts it.
    async fn reserve_era(
        &self,
        tenant: &TenantName,
        incarnation: Epoch,
        last_era: u64,
    ) -> Result<Manifest, LogError> {
        let mut era = last_era + 1;
        while !self.create_era_object(tenant, era).await? {
            era += 1;
        }
        Ok(Manifest {
            tenant: tenant.clone(),
            counter: 0,
            nonce: 0,
            epoch: Epoch(era * EPOCHS_PER_ERA),
            incarnation,
            next_incarnation: None,
            owner: None,
            state: ManifestState::Deleted,
            binding: None,
            closed_extents: Vec::new(),
            checkpoint_position: Position(era * POSITIONS_PER_ERA),
            checkpoint_state: Bytes::new(),
        })
    }
}

impl PlaceholderClaim {
    /// Writes the tombstone of `incarnation`, and returns it. The binding is unknown, so the caller
    /// must have had every node that it can reach stop the tenant. `streams` are the shared streams
    /// of all others. They are sealed, like the streams in the tenant's binding record. Earlier
    /// releases store none, so the dedicated streams that no manifest refers to are sealed too.
    pub async fn erase_tenant(
        self,
        incarnation: Epoch,
        mut streams: BTreeSet<StreamId>,
        checkpoint_state: Bytes,
    ) -> Result<StoredManifest, LogError> {
        let Self { log, tenant, etag } = self;
        streams.extend(log.0.store.read_bound_streams(&tenant).await?);
        streams.extend(log.list_unreferenced_streams().await?);
        try_join_all(streams.into_iter().map(|stream| log.fence_writer(stream, Slot(0)))).await?;
        let manifest = log.reserve_era(&tenant, incarnation, log.get_clock_era()).await?;
        let manifest = Manifest { checkpoint_state, ..manifest };
        let placeholder =
            StoredManifest { manifest: manifest.clone(), etag, encoding: Encoding::Positional };
        let tombstone = log.replace_manifest(Some(&placeholder), manifest).await?;
        log.schedule_blob_sweep(&tenant);
        log.run_in_background(SWEEP_DELAY, |log| async move {
            let streams = log.list_unreferenced_streams().await?;
            streams.into_iter().for_each(|stream| log.schedule_collection(stream));
            Ok(())
        });
        Ok(tombstone)
    }
}
