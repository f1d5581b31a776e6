//! Collection of sealed streams and of unreferenced blobs. Any node may run it, at any time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt};
use lantern_api::{Position, TenantName};
use lantern_bucket::Priority;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    Log, LogError, Manifest, ManifestState, STREAM_PREFIX, Slot, StreamId,
    format::{HEADER_BYTES, PackedTenant},
    ids::{get_blob_prefix, parse_blob_key, parse_pack_key, parse_slot_key},
    store::Backoff,
    tail::{SealedStream, TailReader},
};

const MAX_MANIFEST_READ_COUNT: usize = 32;

/// A pass deletes at most this many slots by key, and leaves earlier ones to the final sweep. It
/// exceeds the tail bound, but a lost trim exposes every slot that the stream ever had.
const MAX_DELETED_SLOT_COUNT: u64 = 20_000;

/// How long a sweep waits for listings to show recent objects, and for late uploads to land.
/// An object that it misses is only garbage.
pub(crate) const SWEEP_DELAY: Duration = Duration::from_secs(90);

/// The result of one collection pass over a sealed stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Collection {
    /// The trim has reached the end. Only the trim and the seals of the fence remain.
    Finished,
    /// These tenants have batches after their checkpoints, and need a takeover or a checkpoint.
    Pinned(Vec<TenantName>),
}

/// A batch or a fragment, without its records.
struct TailEntry {
    tenant: TenantName,
    first_slot: Slot,
    last_position: Position,
    byte_count: u64,
}

/// What may be uncovered between the trim and the end, and the first unreadable slot.
#[derive(Default)]
struct Tail {
    entries: Vec<TailEntry>,
    damage: Option<(Slot, LogError)>,
}

impl Tail {
    async fn read(stream: &Arc<SealedStream>, end: Slot) -> Result<Self, LogError> {
        let (packed, mut tail) = (stream.read_packed_tail(end).await?, Self::default());
        let trim = stream.get_known_trim();
        for PackedTenant { tenant, fragments, .. } in &packed.index.tenants {
            let fragments = fragments.iter().filter(|fragment| fragment.slots.end > trim);
            tail.entries.extend(fragments.map(|fragment| TailEntry {
                tenant: tenant.clone(),
                first_slot: fragment.slots.start.max(trim),
                last_position: fragment.last_position,
                byte_count: fragment.payload_length,
            }));
        }
        let mut reader = TailReader::new(stream, packed.index.end_slot..end, Priority::Segment);
        while let Some((slot, section)) = reader.read_next().await? {
            match section {
                Ok(section) => tail.entries.extend(section.batches.iter().map(|batch| TailEntry {
                    tenant: batch.tenant.clone(),
                    first_slot: slot,
                    last_position: batch.last_position,
                    byte_count: batch.payload_length.into(),
                })),
                Err(error) => tail.damage = tail.damage.or(Some((slot, error))),
            }
        }
        Ok(tail)
    }

    fn sum_tenant_bytes(&self) -> BTreeMap<TenantName, u64> {
        let mut tenant_bytes = BTreeMap::new();
        for entry in &self.entries {
            *tenant_bytes.entry(entry.tenant.clone()).or_default() += entry.byte_count;
        }
        tenant_bytes
    }
}

impl Log {
    /// Seals `stream` and returns the tenants with batches in its tail, each with their bytes.
    /// Recoveries share this seal and these reads. A listed tenant may have moved on since.
    /// `estimated_end` only says where to look first.
    #[lantern_runtime::boxed_future]
    pub async fn seal_stream(
        &self,
        stream: StreamId,
        estimated_end: Slot,
    ) -> Result<Vec<(TenantName, u64)>, LogError> {
        let stream = self.0.tails.get_stream(stream);
        stream.record_estimated_end(estimated_end);
        let end = stream.seal(Slot(0)).await?;
        Ok(Tail::read(&stream, end.slot).await?.sum_tenant_bytes().into_iter().collect())
    }

    /// Seals `id` if it is not sealed yet, raises its trim over the covered segments and deletes
    /// them. Repeat it until it returns [`Collection::Finished`].
    #[lantern_runtime::boxed_future]
    pub async fn collect_stream(&self, id: StreamId) -> Result<Collection, LogError> {
        let result = self.trim_covered_segments(id).await;
        if let Err(LogError::Corruption { .. }) = result {
            self.schedule_damaged_stream_collection(id);
        }
        result
    }

    #[lantern_runtime::boxed_future]
    async fn trim_covered_segments(&self, id: StreamId) -> Result<Collection, LogError> {
        let (store, stream) = (&self.0.store, self.0.tails.get_stream(id));
        let end = stream.seal_with_listing(Slot(0)).await?.slot;
        let mut version = store.read_trim(id).await?;
        let old_trim = version.slot;
        stream.record_trim(old_trim);
        let tail = Tail::read(&stream, end).await?;
        let mut manifests =
            self.read_stored_manifests(tail.sum_tenant_bytes().into_keys().collect()).await?;

        let mut trim = tail.damage.as_ref().map_or(end, |(slot, _)| *slot);
        // A stream without a trim and a first segment may be the last writes of a deleted database.
        let is_own_stream = trim > Slot(0)
            || manifests
                .values()
                .flatten()
                .flat_map(Manifest::list_streams)
                .any(|other| other == id);
        if !is_own_stream && let Some((_, error)) = tail.damage {
            return Err(error);
        }
        for entry in &tail.entries {
            if !manifests.contains_key(&entry.tenant) {
                self.mark_lost_manifest(&entry.tenant).await?;
                manifests.insert(entry.tenant.clone(), None);
            }
        }
        let mut pinning_tenants = Vec::new();
        for entry in &tail.entries {
            let manifest = manifests.get(&entry.tenant).and_then(Option::as_ref);
            if !manifest.is_some_and(|manifest| manifest.covers(entry.last_position)) {
                trim = trim.min(entry.first_slot);
                pinning_tenants.push(entry.tenant.clone());
            }
        }
        let first_deleted_slot = old_trim.max(Slot(trim.0.saturating_sub(MAX_DELETED_SLOT_COUNT)));
        store.trim_stream(id, &mut version, first_deleted_slot..trim).await?;
        stream.record_trim(version.slot);
        if version.slot == end {
            self.sweep_stream(id, Some(end)).await?;
            let sweep = move |log: Log| async move { log.sweep_stream(id, Some(end)).await };
            self.run_in_background(SWEEP_DELAY, sweep);
            return Ok(Collection::Finished);
        }
        pinning_tenants.sort();
        pinning_tenants.dedup();
        let damaged_slot = tail.damage.as_ref().map(|(slot, _)| *slot);
        self.schedule_redaction(&stream, version.slot..end, damaged_slot, &pinning_tenants);
        match tail.damage {
            Some((_, error)) if pinning_tenants.is_empty() => Err(error),
            Some((_, error)) => {
                tracing::error!(stream = %id, %error, "a sealed stream is damaged");
                Ok(Collection::Pinned(pinning_tenants))
            }
            None => Ok(Collection::Pinned(pinning_tenants)),
        }
    }

    /// Lists the dedicated streams that still have segments. Only the memory of their writers and
    /// successors says when to collect them, so after a crash some node must read the manifests,
    /// after this call, and collect the streams that none of them refers to.
    pub async fn list_dedicated_streams(&self) -> Result<BTreeSet<StreamId>, LogError> {
        Ok(self.list_streams().await?.into_iter().filter(|id| id.is_dedicated()).collect())
    }

    /// Lists the streams of both layouts that still have segments.
    pub async fn list_streams(&self) -> Result<BTreeSet<StreamId>, LogError> {
        let objects = self.0.store.bucket.list(STREAM_PREFIX, Priority::Background).await?;
        let segments = objects.iter().filter(|object| {
            object.size > HEADER_BYTES as u64
                && parse_slot_key(&object.key).or(parse_pack_key(&object.key)).is_some()
        });
        let streams = segments.filter_map(|object| object.key.split('/').nth(1)?.parse().ok());
        Ok(streams.collect())
    }

    /// A missing or unreadable manifest is `None`, which covers nothing.
    pub(crate) async fn read_manifests(
        &self,
        tenants: Vec<TenantName>,
    ) -> Result<BTreeMap<TenantName, Option<Manifest>>, LogError> {
        let mut manifests = BTreeMap::from_iter(tenants.iter().map(|name| (name.clone(), None)));
        manifests.extend(self.read_stored_manifests(tenants).await?);
        Ok(manifests)
    }

    /// An unreadable manifest is `None`, and a missing one has no entry.
    async fn read_stored_manifests(
        &self,
        tenants: Vec<TenantName>,
    ) -> Result<BTreeMap<TenantName, Option<Manifest>>, LogError> {
        let read_manifest = |tenant: TenantName| async move {
            match self.0.store.read_manifest(&tenant, Priority::Background).await {
                Ok(Some(stored)) => Ok(Some((tenant, Some(stored.manifest)))),
                Ok(None) => Ok(None),
                Err(LogError::Corruption { .. } | LogError::NewerFormat { .. }) => {
                    Ok(Some((tenant, None)))
                }
                Err(error) => Err(error),
            }
        };
        let reads = futures::stream::iter(tenants).map(read_manifest);
        let manifests: Vec<_> =
            reads.buffer_unordered(MAX_MANIFEST_READ_COUNT).boxed().try_collect().await?;
        Ok(manifests.into_iter().flatten().collect())
    }

    /// Later deletes what the abandoned PUTs of a stream's own writer have created. If a dedicated
    /// stream has stopped by then, one of them can lie at its trim, which only a collection raises.
    pub(crate) fn schedule_writer_sweep(&self, id: StreamId, stopped: CancellationToken) {
        self.run_in_background(2 * SWEEP_DELAY, move |log| {
            let has_ended = id.is_dedicated() && stopped.is_cancelled();
            async move {
                match has_ended {
                    true => log.collect_stream(id).await.map(drop),
                    false => log.sweep_stream(id, None).await,
                }
            }
        });
    }

    /// Soon deletes the late copies below the stored trim of `id`. It seals nothing, so any node may
    /// call it for a running stream.
    pub fn schedule_stream_sweep(&self, id: StreamId) {
        let sweep = move |log: Log| async move { log.sweep_stream(id, None).await };
        self.run_in_background(SWEEP_DELAY, sweep);
    }

    /// Collects the dedicated streams that `old` refers to and `new` does not.
    pub(crate) fn collect_closed_extents(&self, old: &Manifest, new: &Manifest) {
        let taken_over = old.binding.filter(|_| old.state == ManifestState::Recovering);
        let extents = old.closed_extents.iter().map(|extent| extent.binding);
        for binding in extents.chain(taken_over) {
            let id = binding.stream;
            let is_needed = new.closed_extents.iter().any(|extent| extent.binding.stream == id);
            if id.is_dedicated() && !is_needed {
                self.schedule_collection(id);
            }
        }
    }

    pub(crate) fn schedule_collection(&self, id: StreamId) {
        let collect = move |log: Log| async move { log.collect_stream(id).await.map(drop) };
        self.run_in_background(Duration::ZERO, collect);
    }

    /// Soon deletes the blobs of `tenant` that a crash left behind: uploaded but never logged, or
    /// covered but not deleted. Takeovers and deletes do this by themselves; any node may.
    pub fn schedule_blob_sweep(&self, tenant: &TenantName) {
        let (log, tenant) = (self.clone(), tenant.clone());
        self.0.blob_sweeps.schedule_job(SWEEP_DELAY, move || async move {
            let max_delay = SWEEP_DELAY.mul_f64(log.0.runtime.random_fraction() / 2.0);
            match log.sweep_blobs(&tenant, max_delay).await {
                Ok(()) => {}
                Err(LogError::Bucket(_)) => log.schedule_blob_sweep(&tenant),
                Err(error) => tracing::error!(%error, "collection failed"),
            }
        });
    }

    /// Lists the blobs of `tenant` within `max_delay`, and deletes those that its stored manifest can
    /// no longer refer to.
    pub(crate) async fn sweep_blobs(
        &self,
        tenant: &TenantName,
        max_delay: Duration,
    ) -> Result<(), LogError> {
        let sizes = self.0.blob_listing.list_sizes(&get_blob_prefix(tenant), max_delay).await?;
        self.delete_unreferenced_blobs(tenant, sizes.into_keys().collect()).await
    }

    /// Deletes the unreferenced blobs of all tenants, which takes one listing and the manifests of
    /// the tenants that have a blob. An abandoned PUT may recreate a blob after its sender has exited.
    pub async fn sweep_all_blobs(&self) -> Result<(), LogError> {
        let mut tenant_keys = BTreeMap::<TenantName, Vec<String>>::new();
        for key in self.0.store.list_keys("blobs/").await? {
            if let Some(tenant) = key.split('/').nth(1).and_then(|name| name.parse().ok()) {
                tenant_keys.entry(tenant).or_default().push(key);
            }
        }
        let deletions = futures::stream::iter(tenant_keys).map(|(tenant, keys)| async move {
            self.delete_unreferenced_blobs(&tenant, keys).await
        });
        // One damaged manifest must not cancel the other deletions.
        let results: Vec<_> =
            deletions.buffer_unordered(MAX_MANIFEST_READ_COUNT).boxed().collect().await;
        results.into_iter().collect()
    }

    /// Deletes those of the listed `keys` that the stored manifest of `tenant` can no longer refer to.
    async fn delete_unreferenced_blobs(
        &self,
        tenant: &TenantName,
        mut keys: Vec<String>,
    ) -> Result<(), LogError> {
        let store = &self.0.store;
        if !keys.is_empty()
            && let Some(manifest) = store.read_manifest(tenant, Priority::Background).await?
        {
            let is_garbage = |(epoch, position)| !manifest.may_reference_blob(epoch, position);
            keys.retain(|key| parse_blob_key(key).is_some_and(is_garbage));
            store.delete_keys(&keys).await?;
        }
        Ok(())
    }

    /// Runs `job` after `delay`, and again after each failure of the bucket.
    pub(crate) fn run_in_background<F>(
        &self,
        delay: Duration,
        job: impl Fn(Log) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<(), LogError>> + Send,
    {
        let (log, mut backoff) = (self.clone(), Backoff::new(&self.0.runtime));
        let delay = delay.mul_f64(1.0 + self.0.runtime.random_fraction() / 2.0);
        self.0.runtime.spawn(async move {
            sleep(delay).await;
            loop {
                match job(log.clone()).await {
                    Ok(()) => return,
                    Err(LogError::Bucket(_)) => backoff.wait_before_retry().await,
                    Err(error) => return tracing::error!(%error, "collection failed"),
                }
            }
        });
    }
}
