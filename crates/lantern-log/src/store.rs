//! The log's objects in the bucket: typed reads and conditional writes.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_bucket::{Bucket, CasOutcome, CreateOutcome, ErrorKind, Etag, Object, Priority};
use lantern_runtime::Runtime;
use tokio::time::sleep;

use crate::{
    LogError, Manifest, Slot, StoredManifest, StreamId,
    format::{self, BlobReference, HEADER_BYTES, SlotHeader, SlotObject},
    get_manifest_key,
    mutation::Mutation,
    unreadable::UnreadableKeys,
    version_record::{CREATION_COUNTER, confirm_manifest, raise_record},
};

const FIRST_SEAL_POLL_DELAY: Duration = Duration::from_millis(150);

/// Repeats `read` until it returns a value. Several nodes may write the same seal or end record, and
/// those that lose see the result in this way before the backoff of their own PUT ends.
pub(crate) async fn poll_until_found<T, F>(read: impl Fn() -> F) -> Result<T, LogError>
where
    F: Future<Output = Result<Option<T>, LogError>>,
{
    let mut delay = FIRST_SEAL_POLL_DELAY;
    loop {
        sleep(delay).await;
        if let Some(value) = read().await? {
            return Ok(value);
        }
        delay += delay / 4;
    }
}

/// Paces the repetitions of an operation that has already used up the bucket's own retries.
pub(crate) struct Backoff {
    runtime: Runtime,
    delay: Duration,
}

impl Backoff {
    pub(crate) fn new(runtime: &Runtime) -> Self {
        Self { runtime: runtime.clone(), delay: Duration::from_millis(100) }
    }

    pub(crate) async fn wait_before_retry(&mut self) {
        sleep(self.delay.mul_f64(0.5 + self.runtime.random_fraction() / 2.0)).await;
        self.delay = (self.delay * 2).min(Duration::from_secs(2));
    }
}

/// The outcome of a manifest write. No attempt can take effect afterwards.
pub(crate) enum ManifestWrite {
    Won(StoredManifest),
    /// This version is another node's. Ours may have been stored before it.
    Superseded(StoredManifest),
}

/// A stream's trim as last seen. The default stands for a stream that has no trim object yet.
#[derive(Default)]
pub(crate) struct TrimVersion {
    pub(crate) slot: Slot,
    etag: Option<Etag>,
}

#[derive(Clone)]
pub(crate) struct Store {
    pub(crate) bucket: Bucket,
    pub(crate) pack_slot_count: u64,
    /// Replaces the priority of every download of a segment or a pack, but not that of a header.
    pub(crate) download_priority: Option<Priority>,
    pub(crate) records_creations: bool,
    /// The manifests of a backup have another encoder.
    pub(crate) encode_manifest: fn(&Manifest) -> Bytes,
    pub(crate) runtime: Runtime,
    pub(crate) unreadable_keys: Arc<UnreadableKeys>,
}

fn decode_stored_manifest(tenant: &TenantName, object: Object) -> Result<StoredManifest, LogError> {
    let manifest = format::decode_manifest(tenant, &object.bytes)
        .map_err(|error| LogError::from_decode_error(get_manifest_key(tenant), error))?;
    Ok(StoredManifest { manifest, etag: object.etag })
}

fn decode_trim_version(stream: StreamId, object: Option<Object>) -> Result<TrimVersion, LogError> {
    let Some(object) = object else { return Ok(TrimVersion::default()) };
    let slot = format::decode_trim(stream, &object.bytes)
        .map_err(|error| LogError::from_decode_error(stream.get_trim_key(), error))?;
    Ok(TrimVersion { slot, etag: Some(object.etag) })
}

impl Store {
    pub(crate) fn new(bucket: Bucket, runtime: Runtime, pack_slot_count: u64) -> Self {
        Self {
            bucket,
            pack_slot_count,
            download_priority: None,
            records_creations: false,
            encode_manifest: format::encode_manifest,
            runtime,
            unreadable_keys: Arc::default(),
        }
    }

    fn select_read_priority(&self, priority: Priority) -> Priority {
        self.download_priority.filter(|_| priority != Priority::Log).unwrap_or(priority)
    }

    /// Returns the last end slot of a pack that is not after `slot`.
    pub(crate) fn round_to_pack(&self, slot: Slot) -> Slot {
        Slot(slot.0 - slot.0 % self.pack_slot_count)
    }

    /// Returns the end slot of the interim index that may stand in for `pack`.
    pub(crate) fn find_interim_slot(&self, pack: Slot) -> Option<Slot> {
        pack.0.checked_sub(1).filter(|_| self.pack_slot_count > 1).map(Slot)
    }

    pub(crate) async fn read_manifest(
        &self,
        tenant: &TenantName,
        priority: Priority,
    ) -> Result<Option<StoredManifest>, LogError> {
        let object = self.bucket.get(&get_manifest_key(tenant), priority).await?;
        let Some(object) = object else { return Ok(None) };
        let manifest = decode_stored_manifest(tenant, object)?;
        let is_new = self.records_creations && manifest.counter == CREATION_COUNTER;
        confirm_manifest(&self.bucket, &manifest, is_new, priority).await?;
        Ok(Some(manifest))
    }

    /// A creation also waits for its version record, without which the loss of the manifest would make
    /// the name look unused.
    async fn confirm_written_manifest(
        &self,
        manifest: &Manifest,
        priority: Priority,
    ) -> Result<(), LogError> {
        if self.records_creations
            && manifest.counter == CREATION_COUNTER
            && !self.bucket.recreates_missing_keys()
        {
            return Box::pin(raise_record(&self.bucket, manifest, true, priority)).await.map(drop);
        }
        let is_new = self.records_creations && manifest.counter == CREATION_COUNTER + 1;
        confirm_manifest(&self.bucket, manifest, is_new, priority).await
    }

    pub(crate) async fn create_placeholder(&self, tenant: &TenantName) -> Result<(), LogError> {
        let placeholder = format::encode_placeholder(self.runtime.random_u64());
        self.bucket.create(&get_manifest_key(tenant), placeholder, Priority::Log).await?;
        Ok(())
    }

    /// Replaces `current` with `next`, and resends the same bytes until the outcome is final.
    #[lantern_runtime::boxed_future]
    pub(crate) async fn write_manifest(
        &self,
        current: Option<&StoredManifest>,
        mut next: Manifest,
        priority: Priority,
    ) -> Result<ManifestWrite, LogError> {
        next.counter = current.map_or(0, |current| current.counter) + 1;
        next.nonce = self.runtime.random_u64();
        let bytes = (self.encode_manifest)(&next);
        let key = get_manifest_key(&next.tenant);
        let expected = current.map(|current| &current.etag);
        let mut backoff = Backoff::new(&self.runtime);
        // The manifests of a backup have no owner, and need no position record.
        if let Some(current) = current.filter(|old| old.owner.is_some() || next.owner.is_some()) {
            let (previous, position) = (current.checkpoint_position, next.checkpoint_position);
            while let Err(error) =
                Box::pin(self.record_position(&next.tenant, previous, position)).await
            {
                if !matches!(&error, LogError::Bucket(error) if error.is_retryable()) {
                    return Err(error);
                }
                backoff.wait_before_retry().await;
            }
        }
        loop {
            match self.bucket.compare_and_swap(&key, expected, bytes.clone(), priority).await {
                Ok(CasOutcome::Won(etag)) => {
                    while let Err(error) = self.confirm_written_manifest(&next, priority).await {
                        if !matches!(&error, LogError::Bucket(error) if error.is_retryable()) {
                            return Err(error);
                        }
                        backoff.wait_before_retry().await;
                    }
                    return Ok(ManifestWrite::Won(StoredManifest { manifest: next, etag }));
                }
                Ok(CasOutcome::Lost { current } | CasOutcome::Unknown { current }) => {
                    let Some(object) = current else {
                        self.create_placeholder(&next.tenant).await?;
                        return Err(LogError::new_corruption(key, "it is missing"));
                    };
                    return decode_stored_manifest(&next.tenant, object)
                        .map(ManifestWrite::Superseded);
                }
                Err(error) if error.is_retryable() => {
                    tracing::warn!(%error, "the outcome of a manifest write is unknown; resending");
                    backoff.wait_before_retry().await;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    pub(crate) async fn read_trim(&self, stream: StreamId) -> Result<TrimVersion, LogError> {
        decode_trim_version(stream, self.bucket.get(&stream.get_trim_key(), Priority::Log).await?)
    }

    /// Like [`Self::read_trim`], but a damaged trim counts as slot 0, so that it can be replaced.
    pub(crate) async fn read_trim_despite_damage(
        &self,
        stream: StreamId,
    ) -> Result<TrimVersion, LogError> {
        let object = self.bucket.get(&stream.get_trim_key(), Priority::Log).await?;
        let etag = object.as_ref().map(|object| object.etag.clone());
        match decode_trim_version(stream, object) {
            Err(LogError::Corruption { .. }) => Ok(TrimVersion { slot: Slot(0), etag }),
            result => result,
        }
    }

    /// Raises the trim to at least the end of `slots`, and then deletes them.
    pub(crate) async fn trim_stream(
        &self,
        stream: StreamId,
        version: &mut TrimVersion,
        slots: Range<Slot>,
    ) -> Result<(), LogError> {
        if Mutation::DeleteBeforeTrim.is_active() {
            self.delete_slots(stream, slots.clone()).await?;
        }
        let (key, bytes) = (stream.get_trim_key(), format::encode_trim(stream, slots.end));
        while version.slot < slots.end {
            let (expected, bytes) = (version.etag.as_ref(), bytes.clone());
            // A late trim lengthens the next takeover, so it does not wait behind compaction.
            let write = self.bucket.compare_and_swap(&key, expected, bytes, Priority::Checkpoint);
            *version = match write.await? {
                CasOutcome::Won(etag) => TrimVersion { slot: slots.end, etag: Some(etag) },
                CasOutcome::Lost { current } | CasOutcome::Unknown { current } => {
                    decode_trim_version(stream, current)?
                }
            };
        }
        self.delete_slots(stream, slots).await
    }

    /// Reads the part of `range` that an object has, which may be empty.
    pub(crate) async fn read_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Option<Bytes>, LogError> {
        match self.bucket.get_range(key, range, self.select_read_priority(priority)).await {
            Err(error) if error.get_kind() == ErrorKind::InvalidRange => Ok(Some(Bytes::new())),
            result => Ok(result?.map(|object| object.bytes)),
        }
    }

    /// Like [`Self::read_range`] for a pack. One that the store never returns reads as empty.
    pub(crate) async fn read_pack_range(
        &self,
        stream: StreamId,
        end_slot: Slot,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Option<Bytes>, LogError> {
        let key = stream.get_pack_key(end_slot);
        let read = self.read_range(&key, range, priority);
        match self.read_unless_unreadable(&key, read).await {
            Err(LogError::Bucket(_)) if self.is_unreadable(&key) => Ok(Some(Bytes::new())),
            result => result,
        }
    }

    /// Reads the header of a slot's object; `None` means that the slot is empty.
    pub(crate) async fn read_header(
        &self,
        stream: StreamId,
        slot: Slot,
    ) -> Result<Option<SlotHeader>, LogError> {
        let key = stream.get_slot_key(slot);
        let read = self.read_range(&key, 0..HEADER_BYTES as u64, Priority::Log);
        let Some(bytes) = self.read_unless_unreadable(&key, read).await? else { return Ok(None) };
        let header = SlotHeader::decode(stream, slot, &bytes);
        header.map(Some).map_err(|error| LogError::from_decode_error(key, error))
    }

    pub(crate) async fn read_slot(
        &self,
        stream: StreamId,
        slot: Slot,
        priority: Priority,
    ) -> Result<Option<SlotObject>, LogError> {
        let key = stream.get_slot_key(slot);
        let read = async { Ok(self.bucket.get(&key, self.select_read_priority(priority)).await?) };
        let object = self.read_unless_unreadable(&key, read).await?;
        let decoded = object.map(|object| SlotObject::decode(stream, slot, &object.bytes));
        decoded.transpose().map_err(|error| LogError::from_decode_error(key, error))
    }

    /// Creates a seal with `min_end` in `slot` unless it is occupied, and returns what occupies it.
    pub(crate) async fn occupy_slot(
        &self,
        stream: StreamId,
        slot: Slot,
        min_end: Slot,
        is_likely_occupied: bool,
    ) -> Result<SlotHeader, LogError> {
        let (key, mut reads_first) = (stream.get_slot_key(slot), is_likely_occupied);
        loop {
            if reads_first && let Some(header) = self.read_header(stream, slot).await? {
                return Ok(header);
            }
            let seal = format::encode_seal(stream, slot, min_end);
            let result = tokio::select! {
                biased;
                result = self.bucket.create(&key, seal, Priority::Log) => result,
                header = poll_until_found(|| self.read_header(stream, slot)) => return header,
            };
            match result {
                Ok(CreateOutcome::Created(_)) => return Ok(SlotHeader::Seal { min_end }),
                Err(error) if error.get_kind() != ErrorKind::Conflict => return Err(error.into()),
                _ => reads_first = true,
            }
        }
    }

    /// Returns the number of PUTs that were sent.
    pub(crate) async fn create_blob(&self, key: &str, body: &[Bytes]) -> Result<u32, LogError> {
        Ok(self.bucket.create_and_count_attempts(key, body.to_vec(), Priority::Blob).await?)
    }

    pub(crate) async fn read_blob(
        &self,
        key: &str,
        reference: BlobReference,
    ) -> Result<Bytes, LogError> {
        // A range tells the bucket the size, which scales its hedge delay. It ends past the object.
        let length = reference.length.saturating_add(HEADER_BYTES as u64);
        let bytes = self.read_range(key, 0..length, Priority::Blob);
        let bytes = bytes.await?.ok_or(LogError::new_corruption(key, "it is missing"))?;
        format::decode_blob(reference, &bytes)
            .map_err(|error| LogError::from_decode_error(key, error))
    }

    pub(crate) async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, LogError> {
        let objects = self.bucket.list(prefix, Priority::Background).await?;
        Ok(objects.into_iter().map(|object| object.key).collect())
    }

    /// Deletes `slots`, and the packs whose last slots are among them.
    pub(crate) async fn delete_slots(
        &self,
        stream: StreamId,
        slots: Range<Slot>,
    ) -> Result<(), LogError> {
        let keys = slots.start.iterate_until(slots.end).map(|slot| stream.get_slot_key(slot));
        let packs = ((slots.start + 1).iterate_until(slots.end + 1))
            .filter(|slot| !stream.is_dedicated() && self.round_to_pack(*slot) == *slot)
            .flat_map(|pack| self.find_interim_slot(pack).into_iter().chain([pack]))
            .map(|end_slot| stream.get_pack_key(end_slot));
        self.delete_keys(&keys.chain(packs).collect::<Vec<_>>()).await
    }

    pub(crate) async fn delete_keys(&self, keys: &[String]) -> Result<(), LogError> {
        Ok(self.bucket.delete_many(keys, Priority::Background).await?)
    }
}
