//! Acts on evidence of lost segments that arrives after their tenants have been opened.
//!
//! A takeover cannot wait for a paused peer, so it may take the loss of a stream's newest segments for
//! its end. The process therefore remembers which tenants it has recovered up to which slot. If a report
//! contradicts that slot later, it stores a *loss record* for the stream, and names the stream in the
//! manifests of those tenants. They report corruption from then on, on any node.
//!
//! Putting the segments back cannot repair such a tenant, because its positions may have been used
//! again. An operator who accepts the loss deletes the loss record, and the next open clears the manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use lantern_api::TenantName;
use lantern_bucket::{Bucket, Priority};

use crate::{Log, LogError, Manifest, NodeIdentity, Slot, StreamId, store::ManifestWrite};

/// How long a process remembers the tenants that it has recovered from a stream.
const RECOVERY_RETENTION: Duration = Duration::from_hours(24);

/// By the stream and the slot that was taken for its end.
pub(crate) type Recoveries = BTreeMap<(StreamId, Slot), RecoveredTenants>;

#[derive(Default)]
pub(crate) struct RecoveredTenants {
    expiry_time: Duration,
    /// An undelete starts a new incarnation, so a name stands for its tombstone and later tenants too.
    names: BTreeSet<TenantName>,
}

/// A tenant that was opened although `slots` of its earlier stream were lost.
pub struct LateLoss {
    pub tenant: TenantName,
    stream: StreamId,
    slots: Range<Slot>,
}

fn get_loss_record_key(stream: StreamId) -> String {
    format!("losses/{stream}")
}

/// Fails with `Corruption` if `manifest` names a stream whose loss record exists.
#[lantern_runtime::boxed_future]
pub async fn check_loss_record(bucket: &Bucket, manifest: &Manifest) -> Result<(), LogError> {
    if let Some(key) = manifest.truncated_stream.map(get_loss_record_key)
        && bucket.contains_key(&key, Priority::Log).await?
    {
        let reason = "the tenant was opened without the lost segments that this object names, and may lack acknowledged commits; replace the tenant from a backup, or delete this object to accept the loss";
        return Err(LogError::new_corruption(key, reason));
    }
    Ok(())
}

impl Log {
    /// Remembers that the tenant of `manifest` is opened with the records of `stream` before `end`.
    pub(crate) fn record_recovery(&self, manifest: &Manifest, stream: StreamId, end: Slot) {
        let mut recoveries = self.0.recoveries.lock();
        let tenants = recoveries.entry((stream, end)).or_default();
        tenants.expiry_time = self.0.runtime.now() + RECOVERY_RETENTION;
        tenants.names.insert(manifest.tenant.clone());
    }

    /// Makes late evidence about the recoveries of `source` also apply to its copy `target`. If that
    /// evidence changes the tombstone that reserves `target`, the copy's creation fails.
    pub fn record_recovered_copy(&self, source: &TenantName, target: &TenantName) {
        for tenants in self.0.recoveries.lock().values_mut() {
            if tenants.names.contains(source) {
                tenants.names.insert(target.clone());
            }
        }
    }

    /// Returns the recovered tenants whose stream is now known to have been longer. It makes no request.
    pub fn list_late_losses(&self) -> Vec<LateLoss> {
        let (mut recoveries, now) = (self.0.recoveries.lock(), self.0.runtime.now());
        recoveries.retain(|_, tenants| now < tenants.expiry_time);
        let mut losses = Vec::new();
        for (&(stream, end), tenants) in recoveries.iter() {
            let slots = end..self.0.tails.get_stream(stream).get_known_min_end();
            if !slots.is_empty() {
                losses.extend(tenants.names.iter().map(|tenant| LateLoss {
                    tenant: tenant.clone(),
                    stream,
                    slots: slots.clone(),
                }));
            }
        }
        losses
    }

    /// Makes every later open of the tenant of `loss` fail. Returns its owner, which serves it until it
    /// next reads or writes the manifest. A tombstone gets the mark too, for an undelete or a copy.
    #[lantern_runtime::boxed_future]
    pub async fn store_late_loss(&self, loss: &LateLoss) -> Result<Option<NodeIdentity>, LogError> {
        let LateLoss { tenant, stream, slots } = loss;
        let store = &self.0.store;
        let text =
            format!("stream {stream} has lost slots {} to {}", slots.start.0, slots.end.0 - 1);
        let key = get_loss_record_key(*stream);
        if !store.bucket.contains_key(&key, Priority::Log).await? {
            store.bucket.create(&key, text.into_bytes(), Priority::Log).await?;
        }
        let mut current = match self.read_manifest(tenant).await {
            // That tenant already reports corruption.
            Err(LogError::Corruption { .. }) => None,
            result => result?,
        };
        while let Some(manifest) =
            current.as_ref().filter(|manifest| manifest.truncated_stream.is_none())
        {
            let next = Manifest { truncated_stream: Some(*stream), ..manifest.manifest.clone() };
            match store.write_manifest(Some(manifest), next, Priority::Log).await? {
                ManifestWrite::Won(written) => {
                    current = Some(written);
                    break;
                }
                ManifestWrite::Superseded(foreign) => current = Some(foreign),
            }
        }
        Ok(current.and_then(|stored| stored.manifest.owner))
    }

    /// Makes [`Self::list_late_losses`] omit `loss`, which must have been stored.
    pub fn remove_late_loss(&self, loss: &LateLoss) {
        if let Some(tenants) = self.0.recoveries.lock().get_mut(&(loss.stream, loss.slots.start)) {
            tenants.names.remove(&loss.tenant);
        }
    }
}
