//! Acts on evidence of lost segments that arrives after their tenants have been opened.
//!
//! A takeover cannot wait for a paused peer, so it may take the loss of a stream's newest segments for
//! its end. The process therefore remembers which tenants it has recovered up to which slot. If a report
//! contradicts that slot later, it stores a *loss record* for the stream, and names the stream in the
//! manifests of those tenants. They report corruption from then on, on any node.
//!
//! Any node can copy such a tenant meanwhile, so the process cannot know all affected names. A takeover
//! therefore also stores the slot in the manifest, as a [`RecoveredEnd`], and copies inherit it. Once the
//! loss record exists, the process scans the recently written manifests for it. A copy in progress does
//! the same two steps in the opposite order, so either the scan finds the copy or the copy fails:
//!
//! ```text
//! recovering process:  store the loss record           ──▶ scan the manifests
//! copy:                store the ends in the tombstone ──▶ look for their loss records
//! ```
//!
//! The recovering process may exit before the evidence arrives. So each process that opens a tenant also
//! remembers the ends in its manifest, and acts on evidence about one while the manifest still has it.
//!
//! Putting the segments back cannot repair such a tenant, because its positions may have been used
//! again. An operator who accepts the loss deletes the loss record, and the next open clears the manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use futures::future::try_join_all;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{Bucket, Priority};

use crate::{
    Log, LogError, Manifest, NodeIdentity, RecoveredEnd, Slot, StoredManifest, StreamId,
    list_changed_tenants, store::ManifestWrite, visit_tenants,
};

/// How long a process remembers the tenants that it has recovered from a stream.
const RECOVERY_RETENTION: Duration = Duration::from_hours(24);

/// A scan also reads the manifests of this time before the recovery, in case a clock has stepped or stopped.
const SCAN_TIME_MARGIN: Duration = Duration::from_mins(10);

/// Listings lag by an unknown time, and reads can fail, so a scan is repeated. Each interval is four times
/// the one before, which makes ten scans within [`RECOVERY_RETENTION`].
const FIRST_SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// By the stream and the slot that was taken for its end.
pub(crate) type Recoveries = BTreeMap<(StreamId, Slot), RecoveredTenants>;

#[derive(Default)]
pub(crate) struct RecoveredTenants {
    expiry_time: Duration,
    /// An undelete starts a new incarnation, so a name stands for its tombstone and later tenants too.
    names: BTreeSet<TenantName>,
    /// The tenants whose manifest had this end from an earlier takeover when this process opened them.
    inherited_names: BTreeSet<TenantName>,
    first_recovery_time: Duration,
    /// An upper bound of the time from another process's takeover to `first_recovery_time`.
    takeover_age: Duration,
    /// The time and the following interval of the next scan. `None` until the loss record is stored.
    next_scan: Option<(Duration, Duration)>,
}

/// A tenant that was opened although `slots` of its earlier stream were lost.
pub struct LateLoss {
    pub tenant: TenantName,
    stream: StreamId,
    slots: Range<Slot>,
    is_inherited: bool,
}

impl Manifest {
    /// Returns whether this manifest has no mark yet, and depends on `end` as the end of `stream`.
    fn needs_loss_mark(&self, stream: StreamId, end: Slot) -> bool {
        self.truncated_stream.is_none()
            && self.recovered_ends.iter().any(|old| (old.stream, old.slot) == (stream, end))
    }
}

impl StoredManifest {
    /// Returns this tombstone for a creation that takes no data from it, and so inherits no end.
    pub fn clone_without_recovered_ends(&self) -> Self {
        let mut tombstone = self.clone();
        tombstone.manifest.recovered_ends.clear();
        tombstone
    }
}

fn get_loss_record_key(stream: StreamId) -> String {
    format!("losses/{stream}")
}

/// Fails with `Corruption` if `manifest` names a stream whose loss record exists.
#[lantern_runtime::boxed_future]
pub async fn check_loss_record(bucket: &Bucket, manifest: &Manifest) -> Result<(), LogError> {
    match manifest.truncated_stream {
        Some(stream) => check_stream_loss(bucket, stream).await,
        None => Ok(()),
    }
}

/// Like [`check_loss_record`], but also fails for a `source` that a scan has yet to mark.
#[lantern_runtime::boxed_future]
pub async fn check_copy_source(bucket: &Bucket, source: &Manifest) -> Result<(), LogError> {
    let streams = source.recovered_ends.iter().map(|end| end.stream).chain(source.truncated_stream);
    try_join_all(streams.map(|stream| check_stream_loss(bucket, stream))).await.map(drop)
}

async fn check_stream_loss(bucket: &Bucket, stream: StreamId) -> Result<(), LogError> {
    let key = get_loss_record_key(stream);
    if bucket.contains_key(&key, Priority::Log).await? {
        let reason = "the tenant was opened without the lost segments that this object names, and may lack acknowledged commits; replace the tenant from a backup, or delete this object to accept the loss";
        return Err(LogError::new_corruption(key, reason));
    }
    Ok(())
}

impl Log {
    pub(crate) fn create_recovered_end(&self, stream: StreamId, slot: Slot) -> RecoveredEnd {
        let expiry_time = self.0.store.bucket.get_store_time() + RECOVERY_RETENTION;
        RecoveredEnd { stream, slot, expiry_time_seconds: expiry_time.as_secs() }
    }

    /// Adds those of `ends` that `manifest` lacks, and drops the expired ones.
    pub(crate) fn add_recovered_ends(&self, manifest: &mut Manifest, ends: &[RecoveredEnd]) {
        for end in ends {
            if !manifest.recovered_ends.contains(end) {
                manifest.recovered_ends.push(*end);
            }
        }
        let now_seconds = self.0.store.bucket.get_store_time().as_secs();
        manifest.recovered_ends.retain(|end| now_seconds <= end.expiry_time_seconds);
    }

    /// Remembers the ends of `manifest`, whose tenant this process opens. `new_end` is that of this takeover.
    pub(crate) fn record_recoveries(&self, manifest: &Manifest, new_end: Option<RecoveredEnd>) {
        let store_time = self.0.store.bucket.get_store_time();
        let (mut recoveries, now) = (self.0.recoveries.lock(), self.0.runtime.now());
        for end in &manifest.recovered_ends {
            let remaining_time =
                Duration::from_secs(end.expiry_time_seconds).saturating_sub(store_time);
            let tenants = recoveries.entry((end.stream, end.slot)).or_insert_with(|| {
                RecoveredTenants { first_recovery_time: now, ..Default::default() }
            });
            tenants.expiry_time = tenants.expiry_time.max(now + remaining_time);
            tenants.takeover_age =
                tenants.takeover_age.max(RECOVERY_RETENTION.saturating_sub(remaining_time));
            match new_end == Some(*end) {
                true => tenants.names.insert(manifest.tenant.clone()),
                false => tenants.inherited_names.insert(manifest.tenant.clone()),
            };
        }
    }

    /// Makes late evidence about the recoveries of `source` mark its copy `target` without waiting for a
    /// scan. If that evidence changes the tombstone that reserves `target`, the copy's creation fails.
    pub fn record_recovered_copy(&self, source: &TenantName, target: &TenantName) {
        for tenants in self.0.recoveries.lock().values_mut() {
            if tenants.names.contains(source) {
                tenants.names.insert(target.clone());
            }
        }
    }

    /// Like [`Self::reserve_name`], as the last step before a copy of `source` replaces `tombstone`. Late
    /// evidence about `source` then also marks the returned tombstone, or the tenant that has replaced it.
    #[lantern_runtime::boxed_future]
    pub async fn reserve_copy(
        &self,
        source: &Manifest,
        tombstone: &StoredManifest,
        min_position: Position,
    ) -> Result<StoredManifest, LogError> {
        // A copy that is already known to fail must not leave the ends of `source` under its target's name.
        check_copy_source(&self.0.store.bucket, source).await?;
        let mut tombstone = tombstone.clone();
        self.add_recovered_ends(&mut tombstone.manifest, &source.recovered_ends);
        let reserved =
            self.reserve_name(&tombstone.tenant, Some(&tombstone), min_position, Epoch(0)).await?;
        self.record_recovered_copy(&source.tenant, &reserved.tenant);
        check_copy_source(&self.0.store.bucket, source).await?;
        Ok(reserved)
    }

    /// Runs the scans that are due, and adds the tenants that they find to [`Self::list_late_losses`].
    /// It makes no request unless this process has stored a loss.
    #[lantern_runtime::boxed_future]
    pub async fn scan_for_late_losses(&self) {
        let (now, mut scans) = (self.0.runtime.now(), Vec::new());
        for (&(stream, end), tenants) in self.0.recoveries.lock().iter_mut() {
            if let Some((_, interval)) = tenants.next_scan.filter(|(time, _)| *time <= now) {
                tenants.next_scan = Some((now + interval, interval * 4));
                scans.push((stream, end, tenants.first_recovery_time, tenants.takeover_age));
            }
        }
        for (stream, end, recovery_time, takeover_age) in scans {
            if let Err(error) = self.scan_manifests(stream, end, recovery_time, takeover_age).await
            {
                tracing::warn!(%stream, %error, "a scan for the tenants of a loss record is incomplete");
            }
        }
    }

    /// Finds the manifests that depend on `end` and have no mark. None was written more than
    /// `takeover_age` before `recovery_time`.
    async fn scan_manifests(
        &self,
        stream: StreamId,
        end: Slot,
        recovery_time: Duration,
        takeover_age: Duration,
    ) -> Result<(), LogError> {
        let (bucket, key) = (&self.0.store.bucket, get_loss_record_key(stream));
        // Without the record, the operator has accepted the loss.
        let Some(record) = bucket.get_metadata(&key, Priority::Scan).await? else { return Ok(()) };
        // The record's time is on the clock that dates the manifests, and is not after the present.
        let max_age =
            self.0.runtime.now().saturating_sub(recovery_time) + takeover_age + SCAN_TIME_MARGIN;
        let min_time_seconds = record.modification_time_seconds.saturating_sub(max_age.as_secs());
        let names = list_changed_tenants(bucket, min_time_seconds).await?;
        let results = visit_tenants(Vec::from_iter(names), |name| async move {
            if let Some(manifest) = self.scan_manifest(&name).await?
                && manifest.needs_loss_mark(stream, end)
                && let Some(tenants) = self.0.recoveries.lock().get_mut(&(stream, end))
            {
                tenants.names.insert(name);
            }
            Ok(())
        });
        results.await.into_iter().collect()
    }

    /// Returns the recovered tenants whose stream is now known to have been longer. It makes no request.
    pub fn list_late_losses(&self) -> Vec<LateLoss> {
        let (mut recoveries, now) = (self.0.recoveries.lock(), self.0.runtime.now());
        recoveries.retain(|_, tenants| now < tenants.expiry_time);
        let mut losses = Vec::new();
        for (&(stream, end), tenants) in recoveries.iter() {
            let slots = end..self.0.tails.get_stream(stream).get_known_min_end();
            if !slots.is_empty() {
                losses.extend(tenants.names.union(&tenants.inherited_names).map(|tenant| {
                    LateLoss {
                        tenant: tenant.clone(),
                        stream,
                        slots: slots.clone(),
                        is_inherited: !tenants.names.contains(tenant),
                    }
                }));
            }
        }
        losses
    }

    /// Makes every later open of the tenant of `loss` fail. Returns its owner, which serves it until it
    /// next reads or writes the manifest. A tombstone gets the mark too, for an undelete or a copy.
    #[lantern_runtime::boxed_future]
    pub async fn store_late_loss(&self, loss: &LateLoss) -> Result<Option<NodeIdentity>, LogError> {
        let LateLoss { tenant, stream, slots, is_inherited } = loss;
        let store = &self.0.store;
        let mut current = match self.read_manifest(tenant).await {
            // That tenant already reports corruption.
            Err(LogError::Corruption { .. }) => None,
            result => result?,
        };
        // The name has a new tenant, or another process has marked it and the loss may have been accepted.
        if *is_inherited
            && !current.as_ref().is_some_and(|stored| stored.needs_loss_mark(*stream, slots.start))
        {
            let marked = current.filter(|stored| stored.truncated_stream.is_some());
            return Ok(marked.and_then(|stored| stored.manifest.owner));
        }
        let text =
            format!("stream {stream} has lost slots {} to {}", slots.start.0, slots.end.0 - 1);
        let key = get_loss_record_key(*stream);
        if !store.bucket.contains_key(&key, Priority::Log).await? {
            store.bucket.create(&key, text.into_bytes(), Priority::Log).await?;
        }
        if let Some(tenants) = self.0.recoveries.lock().get_mut(&(*stream, slots.start)) {
            tenants.next_scan.get_or_insert((self.0.runtime.now(), FIRST_SCAN_INTERVAL));
        }
        while let Some(manifest) =
            current.as_ref().filter(|manifest| manifest.truncated_stream.is_none())
        {
            let mut next =
                Manifest { truncated_stream: Some(*stream), ..manifest.manifest.clone() };
            // The mark replaces the entry, so a purge or an accepted loss leaves nothing for a later scan.
            next.recovered_ends.retain(|end| end.stream != *stream);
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
            tenants.inherited_names.remove(&loss.tenant);
        }
    }
}
