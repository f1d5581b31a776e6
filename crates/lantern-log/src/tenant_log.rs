//! The log of one tenant in one open epoch: append, checkpoint, release and delete.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::Priority;
use lantern_runtime::Pool;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{
    LogError, Manifest, ManifestState, StoredManifest, Stream,
    format::{BlobReference, StoredRecord, encode_blob},
    get_blob_key,
    mutation::Mutation,
    position_bound::POSITION_RECORD_INTERVAL,
    queue::{QueueId, TenantProgress},
    store::{Backoff, ManifestWrite},
    stream::StreamWriter,
};

/// The first sweep is within the 15 minutes of an erasure that follows the upload at once. The second
/// is after the 15 minutes for which S3 accepts a signed PUT, and the lag of listings.
const LATE_BLOB_SWEEP_DELAYS: [Duration; 2] = [Duration::from_secs(840), Duration::from_secs(180)];

/// Limits the reads of [`TenantLog::wait_for_manifest_proof`], which every active tenant may need at once.
const MANIFEST_PROOF_INTERVAL: Duration = Duration::from_millis(250);

/// The only value that can append to a tenant's log. It comes from a won open or create.
#[derive(Clone)]
pub struct TenantLog(Arc<OpenEpoch>);

struct OpenEpoch {
    stream: Stream,
    queue_id: QueueId,
    progress: Arc<TenantProgress>,
    incarnation: Epoch,
    checkpoint_position: AtomicU64,
    checkpoint_state: Mutex<Bytes>,
    /// The last version that this process wrote. The lock serializes its manifest writes.
    manifest: tokio::sync::Mutex<StoredManifest>,
    /// The blobs of records after the checkpoint, in position order.
    blobs: Mutex<VecDeque<(Epoch, Position)>>,
    has_uploaded_blobs: AtomicBool,
    /// The start time of the latest read that has found the manifest unclaimed.
    manifest_proof_time: tokio::sync::Mutex<Option<Duration>>,
}

impl Drop for OpenEpoch {
    fn drop(&mut self) {
        let writer = self.stream.get_writer();
        writer.depose_tenant(self.queue_id);
        // A writer that was paused may have stored a blob after its successor's sweep.
        if *self.has_uploaded_blobs.get_mut() {
            writer.log.schedule_blob_sweep(&self.progress.tenant);
        }
    }
}

impl TenantLog {
    /// Starts serving the epoch that `manifest` binds to `stream`.
    pub(crate) fn start(
        stream: &Stream,
        manifest: StoredManifest,
        last_position: Position,
        blobs: Vec<(Epoch, Position)>,
    ) -> Self {
        let progress = Arc::new(TenantProgress {
            tenant: manifest.tenant.clone(),
            epoch: manifest.epoch,
            last_position: AtomicU64::new(last_position.0),
            confirmed_position: AtomicU64::new(last_position.0),
            deposed: CancellationToken::new(),
        });
        let mut state = stream.get_writer().state.lock();
        let queue_id = state.queue.add_tenant(progress.clone());
        if stream.is_stopped() {
            state.queue.depose_tenant(queue_id);
        }
        Self(Arc::new(OpenEpoch {
            stream: stream.clone(),
            queue_id,
            progress,
            incarnation: manifest.incarnation,
            checkpoint_position: AtomicU64::new(manifest.checkpoint_position.0),
            checkpoint_state: Mutex::new(manifest.checkpoint_state.clone()),
            manifest: tokio::sync::Mutex::new(manifest),
            blobs: Mutex::new(blobs.into()),
            has_uploaded_blobs: AtomicBool::new(false),
            manifest_proof_time: Default::default(),
        }))
    }

    pub(crate) fn get_writer(&self) -> &Arc<StreamWriter> {
        self.0.stream.get_writer()
    }

    pub(crate) fn new_deposed_error(&self) -> LogError {
        LogError::Deposed { tenant: self.get_tenant().clone(), epoch: self.get_epoch() }
    }

    fn new_argument_error(&self, reason: String) -> LogError {
        LogError::InvalidArgument { tenant: self.get_tenant().clone(), reason }
    }

    /// Completes once a read that was sent after this call has found that nobody has claimed the
    /// tenant. Unlike a barrier, that needs no seal. Concurrent calls share their reads.
    #[lantern_runtime::boxed_future]
    pub async fn wait_for_manifest_proof(&self) {
        let log = &self.get_writer().log.0;
        let call_time = log.runtime.now();
        let mut proof_time = self.0.manifest_proof_time.lock().await;
        while *proof_time <= Some(call_time) {
            tokio::time::sleep(MANIFEST_PROOF_INTERVAL).await;
            let start_time = log.runtime.now();
            let manifest = log.store.read_manifest(self.get_tenant(), Priority::Blob).await;
            if manifest.ok().flatten().is_some_and(|manifest| {
                (manifest.epoch, manifest.state) == (self.get_epoch(), ManifestState::Open)
                    && manifest.owner.as_ref() == Some(&log.identity)
            }) {
                *proof_time = Some(start_time);
            }
        }
    }

    /// Returns the name of the tenant.
    pub fn get_tenant(&self) -> &TenantName {
        &self.0.progress.tenant
    }

    /// Returns the epoch that this value writes.
    pub fn get_epoch(&self) -> Epoch {
        self.0.progress.epoch
    }

    /// Returns the epoch that created the tenant.
    pub fn get_incarnation(&self) -> Epoch {
        self.0.incarnation
    }

    /// Returns the stream that this epoch is bound to.
    pub fn get_stream(&self) -> &Stream {
        &self.0.stream
    }

    /// Returns the last position that was assigned, confirmed or not.
    pub fn get_last_position(&self) -> Position {
        Position(self.0.progress.last_position.load(Ordering::Acquire))
    }

    /// Returns the last position that may be shown, acknowledged or checkpointed.
    pub fn get_confirmed_position(&self) -> Position {
        Position(self.0.progress.confirmed_position.load(Ordering::Acquire))
    }

    /// Returns the position of the last checkpoint that is known to be published.
    pub fn get_checkpoint_position(&self) -> Position {
        Position(self.0.checkpoint_position.load(Ordering::Acquire))
    }

    /// Returns the state of the last checkpoint that is known to be published.
    pub fn get_checkpoint_state(&self) -> Bytes {
        self.0.checkpoint_state.lock().clone()
    }

    /// Queues `record` and returns its position. After an error, the record has no position and
    /// can never be committed.
    pub fn append(&self, record: Bytes) -> Result<Position, LogError> {
        let (writer, id, length) = (self.get_writer(), self.0.queue_id, record.len() as u64);
        let options = &writer.log.0.options;
        let mut state = writer.state.lock();
        let stream_bytes = state.queue.unconfirmed_bytes;
        let queue = state.queue.get_tenant(id).ok_or_else(|| self.new_deposed_error())?;
        let tenant = || self.get_tenant().clone();
        if queue.is_closing {
            return Err(LogError::Closing { tenant: tenant(), epoch: self.get_epoch() });
        }
        if queue.unconfirmed_bytes >= options.max_tenant_unconfirmed_bytes
            || stream_bytes >= options.max_stream_unconfirmed_bytes
            // An erasure relies on this bound, which the limit of a memtable keeps out of reach.
            || self.get_last_position().0 >= self.get_checkpoint_position().0 + POSITION_RECORD_INTERVAL
        {
            return Err(LogError::Overloaded { tenant: tenant(), unconfirmed_bytes: stream_bytes });
        }
        let (inline, blob) = match length < options.min_blob_bytes {
            true => (Some(StoredRecord::Inline(record)), None),
            false => (None, Some(record)),
        };
        let bytes_before = state.queue.ready_bytes;
        let position = (state.queue.push_record(id, inline, length, writer.log.0.runtime.now()))
            .ok_or_else(|| self.new_deposed_error())?;
        let is_full = state.queue.ready_bytes >= state.schedule.get_max_segment_bytes();
        if let Some(record) = blob {
            self.0.blobs.lock().push_back((self.get_epoch(), position));
            self.0.has_uploaded_blobs.store(true, Ordering::Relaxed);
            drop(state);
            let deposed = self.0.progress.deposed.clone();
            let upload = self.clone().upload_blob(position, record);
            writer
                .log
                .0
                .runtime
                .spawn_critical(Pool::Io, deposed.run_until_cancelled_owned(upload));
        } else if bytes_before == 0 || is_full {
            drop(state);
            writer.wakeup.notify_one();
        }
        Ok(position)
    }

    /// `recovered_blobs` precede every record that this epoch has appended.
    pub(crate) fn add_recovered_blobs(&self, recovered_blobs: Vec<(Epoch, Position)>) {
        let mut blobs = self.0.blobs.lock();
        recovered_blobs.into_iter().rev().for_each(|blob| blobs.push_front(blob));
    }

    /// Stores a large record, and only then lets it and the tenant's later records into a segment.
    async fn upload_blob(self, position: Position, record: Bytes) {
        let writer = self.get_writer();
        let key = get_blob_key(self.get_tenant(), self.get_epoch(), position);
        let key_hash = (writer.log.0.options.hash_key)(&record);
        let (body, reference) = encode_blob(record);
        let mut backoff = Backoff::new(&writer.log.0.runtime);
        let mut result = writer.log.0.store.create_blob(&key, &body).await;
        let has_abandoned_put = !matches!(result, Ok(1));
        while let Err(error) = result {
            tracing::warn!(key, %error, "uploading a blob failed; retrying");
            backoff.wait_before_retry().await;
            result = writer.log.0.store.create_blob(&key, &body).await;
        }
        if has_abandoned_put {
            self.schedule_late_blob_sweeps();
        }
        writer.log.0.counters.lock().blob_count += 1;
        let record = StoredRecord::Blob(BlobReference { key_hash, ..reference });
        writer.state.lock().queue.resolve_blob(self.0.queue_id, position, record);
        writer.wakeup.notify_one();
    }

    /// An abandoned PUT may recreate a blob after its deletion, also after the end of this epoch.
    fn schedule_late_blob_sweeps(&self) {
        let (log, tenant) = (self.get_writer().log.clone(), self.get_tenant().clone());
        self.get_writer().log.0.runtime.spawn(async move {
            for delay in LATE_BLOB_SWEEP_DELAYS {
                tokio::time::sleep(delay).await;
                let tenant = tenant.clone();
                log.run_in_background(Duration::ZERO, move |log| {
                    let tenant = tenant.clone();
                    async move { log.sweep_blobs(&tenant, Duration::ZERO).await }
                });
            }
        });
    }

    /// Waits until the record at `position` and all earlier ones are durable. After `Deposed`
    /// their outcome is unknown: the successor may or may not have them.
    pub async fn wait_confirmed(&self, position: Position) -> Result<(), LogError> {
        let receiver = {
            let mut state = self.get_writer().state.lock();
            if position <= self.get_confirmed_position() {
                return Ok(());
            }
            if position > self.get_last_position() {
                return Err(self.new_argument_error(format!("position {position} is not assigned")));
            }
            let queue = state.queue.get_tenant(self.0.queue_id);
            queue.ok_or_else(|| self.new_deposed_error())?.add_waiter(position)
        };
        receiver.await.map_err(|_| self.new_deposed_error())
    }

    /// Publishes `state` as the tenant's state at `position`, once that position is confirmed.
    /// `position` may equal the last checkpoint's, to publish the result of a merge.
    ///
    /// The write is retried until its outcome is known, also if this future is dropped. After any
    /// error it may still have won, so the caller must delete nothing.
    pub async fn publish_checkpoint(
        &self,
        position: Position,
        state: Bytes,
    ) -> Result<(), LogError> {
        if !Mutation::CheckpointUnconfirmed.is_active() {
            self.wait_confirmed(position).await?;
        }
        self.spawn_manifest_write(ManifestState::Open, position, state).await
    }

    /// Makes `append` fail with `Closing`, and returns the position that [`Self::release`] needs.
    pub fn close_admission(&self) -> Position {
        if let Some(queue) = self.get_writer().state.lock().queue.get_tenant(self.0.queue_id) {
            queue.is_closing = true;
        }
        self.get_last_position()
    }

    /// Publishes the final checkpoint and clears the binding, so that the next owner needs no
    /// seal and no lease wait. Once the write is issued, this epoch is never served again.
    ///
    /// `position` is the last one, or the next for a state that no record leads to. The manifest
    /// write is then the record at that position, as that of a creation is.
    pub async fn release(&self, position: Position, state: Bytes) -> Result<(), LogError> {
        let last_position = self.close_admission();
        if position != last_position && position != last_position.next() {
            let reason = format!("release at position {position}, but the last is {last_position}");
            return Err(self.new_argument_error(reason));
        }
        self.wait_confirmed(last_position).await?;
        self.spawn_manifest_write(ManifestState::Released, position, state).await
    }

    /// Confirms every record and writes the tombstone. After success, the tenant's runs of epochs
    /// up to this one may be deleted. Once the write is issued, this epoch is never served again.
    pub async fn delete(&self) -> Result<(), LogError> {
        self.delete_with_state(Bytes::new()).await
    }

    /// Like [`Self::delete`], but the tombstone keeps `state`, whose objects must not be deleted.
    pub async fn delete_with_state(&self, state: Bytes) -> Result<(), LogError> {
        let position = self.close_admission();
        self.wait_confirmed(position).await?;
        self.spawn_manifest_write(ManifestState::Deleted, position, state).await
    }

    async fn spawn_manifest_write(
        &self,
        state: ManifestState,
        position: Position,
        checkpoint_state: Bytes,
    ) -> Result<(), LogError> {
        let write = self.clone().write_manifest(state, position, checkpoint_state);
        self.get_writer().log.0.runtime.spawn(write).await
    }

    #[lantern_runtime::boxed_future]
    async fn write_manifest(
        self,
        state: ManifestState,
        position: Position,
        checkpoint_state: Bytes,
    ) -> Result<(), LogError> {
        let mut current = self.0.manifest.lock().await;
        if self.is_deposed() {
            return Err(self.new_deposed_error());
        }
        if position < current.checkpoint_position {
            let last = current.checkpoint_position;
            return Err(self.new_argument_error(format!("checkpoint {position} is before {last}")));
        }
        let writer = self.get_writer();
        let mut next = Manifest {
            state,
            checkpoint_position: position,
            checkpoint_state,
            ..current.manifest.clone()
        };
        next.closed_extents.retain(|extent| extent.last_position > position);
        let priority = if let (ManifestState::Open, Some(binding)) = (state, &mut next.binding) {
            let queue = &writer.state.lock().queue;
            binding.first_slot = queue.get_first_replay_slot(Some(self.0.queue_id), position);
            Priority::Checkpoint
        } else {
            next.binding = None;
            next.owner = next.owner.filter(|_| state == ManifestState::Released);
            // The next owner waits for no lease, and this write can land at any later time.
            if !Mutation::ResumeAfterUnknownRelease.is_active() {
                writer.depose_tenant(self.0.queue_id);
            }
            Priority::Log
        };
        match writer.log.0.store.write_manifest(Some(&current), next, priority).await {
            Ok(ManifestWrite::Won(written)) => {
                if state != ManifestState::Open {
                    writer.depose_tenant(self.0.queue_id);
                }
                self.0.checkpoint_position.store(position.0, Ordering::Release);
                *self.0.checkpoint_state.lock() = written.checkpoint_state.clone();
                self.collect_covered(&written);
                writer.log.collect_closed_extents(&current, &written);
                if state == ManifestState::Deleted {
                    writer.log.schedule_blob_sweep(self.get_tenant());
                }
                *current = written;
                Ok(())
            }
            Ok(ManifestWrite::Superseded(foreign)) => {
                self.depose_for(&foreign);
                Err(self.new_deposed_error())
            }
            Err(error) => {
                self.abandon();
                Err(error)
            }
        }
    }

    /// Stops serving because `manifest` is another node's version.
    pub(crate) fn depose_for(&self, manifest: &Manifest) {
        self.collect_covered(manifest);
        self.abandon();
    }

    /// Lets go of the batches and blobs that the stored `manifest` covers.
    fn collect_covered(&self, manifest: &Manifest) {
        let writer = self.get_writer();
        let mut state = writer.state.lock();
        state.queue.cover_batches(self.0.queue_id, |position| manifest.covers(position));
        writer.start_trimming(&mut state);
        drop(state);
        let mut blobs = self.0.blobs.lock();
        let covered_count = blobs.partition_point(|(_, position)| manifest.covers(*position));
        let keys: Vec<String> = (blobs.drain(..covered_count))
            .map(|(epoch, position)| get_blob_key(self.get_tenant(), epoch, position))
            .collect();
        if !keys.is_empty() {
            let (store, runtime) = (writer.log.0.store.clone(), &writer.log.0.runtime);
            let mut backoff = Backoff::new(runtime);
            runtime.spawn(async move {
                while store.delete_keys(&keys).await.is_err() {
                    backoff.wait_before_retry().await;
                }
            });
        }
    }

    /// Deletes the listed blobs that the stored manifest cannot refer to: late copies, and those
    /// whose deletion has failed. The listing starts within `max_delay`. After a failure, the sweep
    /// is repeated in the background.
    pub async fn sweep_blobs(&self, max_delay: Duration) {
        let (log, tenant) = (&self.get_writer().log, self.get_tenant());
        if let Err(error) = log.sweep_blobs(tenant, max_delay).await {
            tracing::warn!(%tenant, %error, "sweeping blobs failed; retrying");
            log.schedule_blob_sweep(tenant);
        }
    }

    /// Stops serving this epoch, without a request. Its next owner must run a full takeover.
    ///
    /// If the tenant has batches after its checkpoint, the whole stream stops. That takeover seals
    /// it anyway, and an idle writer would neither find the seal nor ever trim those batches.
    pub fn abandon(&self) {
        let writer = self.get_writer();
        writer.depose_tenant(self.0.queue_id);
        if writer.state.lock().queue.is_pinned_by(self.0.queue_id) {
            writer.stop();
            // If an unconfirmed release or delete has landed, no takeover will name this stream.
            writer.schedule_sweep();
        }
    }

    /// Returns whether this epoch is sealed, superseded, abandoned, released or deleted.
    pub fn is_deposed(&self) -> bool {
        self.0.progress.deposed.is_cancelled()
    }

    /// Completes when [`Self::is_deposed`] becomes true.
    pub async fn wait_deposed(&self) {
        self.0.progress.deposed.cancelled().await;
    }
}
