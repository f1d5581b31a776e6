//! Deletes a tenant that cannot be recovered.
//!
//! A tombstone must cover every batch of its tenant, and lie above every position and epoch that a
//! client has seen. Damage hides the last ones, so `position_bound` supplies a bound for them.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{CasOutcome, Etag, Priority};
use tokio::time::sleep;

use crate::{
    Log, LogError, Manifest, ManifestState, Slot, StoredManifest, StreamId,
    barrier::LEASE_WAIT,
    collect::SWEEP_DELAY,
    format::{DecodeError, decode_manifest, encode_placeholder},
    get_manifest_key, is_reverted_manifest,
    mutation::Mutation,
};

/// The right to replace a damaged manifest with a tombstone. No earlier owner can write it any more.
pub struct PlaceholderClaim {
    log: Log,
    tenant: TenantName,
    etag: Etag,
    claim_time: Duration,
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
        let claim_time = self.0.runtime.now();
        if let Some(binding) = claimed.binding {
            self.fence_writer(binding.stream, binding.first_slot).await?;
        }
        let origin =
            self.0.store.reserve_tombstone_position(&claimed.tenant, Some(&claimed), claim_time);
        let mut tombstone = create_tombstone(&claimed.tenant, claimed.incarnation, origin.await?);
        tombstone.checkpoint_state = checkpoint_state;
        tombstone.recovered_ends = claimed.recovered_ends.clone();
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
                let (log, tenant, claim_time) =
                    (self.clone(), tenant.clone(), self.0.runtime.now());
                return Ok(PlaceholderClaim { log, tenant, etag, claim_time });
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
}

fn create_tombstone(
    tenant: &TenantName,
    incarnation: Epoch,
    (checkpoint_position, epoch): (Position, Epoch),
) -> Manifest {
    Manifest {
        tenant: tenant.clone(),
        counter: 0,
        nonce: 0,
        epoch,
        incarnation,
        next_incarnation: None,
        truncated_stream: None,
        recovered_ends: Vec::new(),
        owner: None,
        state: ManifestState::Deleted,
        binding: None,
        closed_extents: Vec::new(),
        checkpoint_position,
        checkpoint_state: Bytes::new(),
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
        let Self { log, tenant, etag, claim_time } = self;
        streams.extend(log.0.store.read_bound_streams(&tenant).await?);
        streams.extend(log.list_unreferenced_streams().await?);
        try_join_all(streams.into_iter().map(|stream| log.fence_writer(stream, Slot(0)))).await?;
        let origin = log.0.store.reserve_tombstone_position(&tenant, None, claim_time).await?;
        let manifest =
            Manifest { checkpoint_state, ..create_tombstone(&tenant, incarnation, origin) };
        let placeholder = StoredManifest { manifest: manifest.clone(), etag };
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
