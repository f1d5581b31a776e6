//! The steps that make this process a tenant's owner. Each consumes the result of the one before.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::Priority;
use tokio::time::sleep;

use crate::{
    Binding, DeferredRecords, Extent, Log, LogError, Manifest, ManifestState, Slot, StoredManifest,
    Stream, StreamId, TenantLog,
    barrier::LEASE_WAIT,
    check_loss_record,
    deferred::RecordSummary,
    get_manifest_key,
    mutation::Mutation,
    replay::Replay,
    store::{Backoff, ManifestWrite},
    tail::{SealedStream, SharedResult},
    tenant_listing::ensure_listed,
};

/// The right to recover a tenant, until another node claims it in turn.
pub struct Claim {
    log: Log,
    /// The version that the open replaces.
    pub(crate) manifest: StoredManifest,
    epoch: Epoch,
    /// The stream of the binding, whose sealing started beside the claim.
    stream: Option<Arc<SealedStream>>,
}

/// How long the phases of [`Claim::recover`] took.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryTimes {
    /// Until the end of the stream was verified.
    pub seal: Duration,
    /// From then until every record was read.
    pub tail_read: Duration,
}

/// Everything that earlier epochs committed. The caller may take the public fields and replay them
/// while [`Recovered::open`] waits, but must serve nothing until it has succeeded.
pub struct Recovered {
    pub checkpoint_position: Position,
    pub checkpoint_state: Bytes,
    /// The records after the checkpoint, with consecutive positions.
    pub records: Vec<(Position, Bytes)>,
    /// Stands in for `records`, after [`Claim::recover_or_defer`].
    pub deferred_records: Option<DeferredRecords>,
    pub times: RecoveryTimes,
    claim: Claim,
    last_position: Position,
    new_extent: Option<Extent>,
    blobs: Vec<(Epoch, Position)>,
    lease_end_time: Duration,
    /// The end of the old stream, and the check of its seal. `None` for a released tenant.
    seal_check: Option<(Slot, SharedResult<bool>)>,
}

impl Log {
    /// Creates a tenant and opens it on `stream`. `tombstone` is what [`Log::read_manifest`]
    /// returned; epochs and positions continue from it.
    #[lantern_runtime::boxed_future]
    pub async fn create_tenant(
        &self,
        tenant: &TenantName,
        tombstone: Option<&StoredManifest>,
        checkpoint_state: Bytes,
        stream: &Stream,
    ) -> Result<TenantLog, LogError> {
        if tombstone.is_some_and(|old| old.state != ManifestState::Deleted || old.tenant != *tenant)
        {
            let reason = "the manifest to replace is not its tombstone".to_owned();
            return Err(LogError::InvalidArgument { tenant: tenant.clone(), reason });
        }
        let epoch = Epoch(tombstone.map_or(0, |old| old.epoch.0) + 1);
        // The deletion takes a position, so that none names a state of both incarnations.
        let position = tombstone.map_or(Position(0), |old| old.checkpoint_position.next());
        self.0.store.record_binding(tenant, create_binding(stream, epoch)?).await?;
        let manifest = Manifest {
            tenant: tenant.clone(),
            counter: 0,
            nonce: 0,
            epoch,
            incarnation: tombstone.map_or(epoch, |old| old.get_next_incarnation()),
            next_incarnation: None,
            truncated_stream: None,
            recovered_ends: tombstone.map(|old| old.recovered_ends.clone()).unwrap_or_default(),
            owner: Some(self.0.identity.clone()),
            state: ManifestState::Open,
            binding: Some(create_binding(stream, epoch)?),
            closed_extents: Vec::new(),
            checkpoint_position: position,
            checkpoint_state,
        };
        let written = self.replace_manifest(tombstone, manifest).await?;
        self.record_recoveries(&written, None);
        Ok(TenantLog::start(stream, written, position, Vec::new()))
    }

    /// Claims the next epoch and starts sealing the stream of the binding, which fences every
    /// tenant on that stream.
    ///
    /// A released tenant has nothing to fence or replay: its claim and recovery make no request,
    /// and its open is the only write. Run all three steps in a task that is not cancelled; a
    /// tenant whose open wins unobserved needs a takeover that seals our own stream.
    #[lantern_runtime::boxed_future]
    pub async fn claim(&self, manifest: StoredManifest) -> Result<Claim, LogError> {
        if manifest.state == ManifestState::Deleted {
            let reason = "a deleted tenant cannot be claimed".to_owned();
            return Err(LogError::InvalidArgument { tenant: manifest.tenant.clone(), reason });
        }
        let epoch = Epoch(manifest.epoch.0 + 1);
        let Some(binding) = manifest.binding else {
            return Ok(Claim { log: self.clone(), manifest, epoch, stream: None });
        };
        let stream = self.0.tails.get_stream(binding.stream);
        if manifest.owner.as_ref().is_some_and(|owner| owner.address == self.0.identity.address) {
            self.record_sole_successor(binding.stream);
        }
        stream.start_sealing(binding.first_slot);
        let claimed = Manifest {
            epoch,
            owner: Some(self.0.identity.clone()),
            state: ManifestState::Recovering,
            ..manifest.manifest.clone()
        };
        let manifest = self.replace_manifest(Some(&manifest), claimed).await?;
        Ok(Claim { log: self.clone(), manifest, epoch, stream: Some(stream) })
    }

    /// Records that this process has replaced the writer of `stream`, and so recovers all its tenants.
    pub fn record_sole_successor(&self, stream: StreamId) {
        let stream = self.0.tails.get_stream(stream);
        stream.is_sole_successor.store(true, Ordering::Relaxed);
        // No other successor would share a delegate's search.
        stream.delegation.cancel();
    }

    pub(crate) async fn replace_manifest(
        &self,
        current: Option<&StoredManifest>,
        next: Manifest,
    ) -> Result<StoredManifest, LogError> {
        ensure_listed(&self.0.store.bucket, &next.tenant).await?;
        match self.0.store.write_manifest(current, next, Priority::Log).await? {
            ManifestWrite::Won(written) => Ok(written),
            ManifestWrite::Superseded(foreign) => {
                Err(LogError::Superseded { tenant: foreign.manifest.tenant })
            }
        }
    }
}

fn create_binding(stream: &Stream, epoch: Epoch) -> Result<Binding, LogError> {
    if stream.is_stopped() {
        return Err(LogError::StreamStopped { stream: stream.get_id() });
    }
    let first_slot =
        stream.get_writer().state.lock().queue.get_first_replay_slot(None, Position(0));
    Ok(Binding { epoch, stream: stream.get_id(), first_slot })
}

impl Claim {
    /// Fixes the end of the old stream and reads every record after the checkpoint. Concurrent
    /// recoveries from one stream share the seal and the segment reads.
    pub async fn recover(self) -> Result<Recovered, LogError> {
        let mut recovered = Recovered::new(self);
        match recovered.read_records().await {
            Ok(()) => Ok(recovered),
            Err(error) => Err(recovered.claim.classify_error(error).await),
        }
    }

    /// Like [`Self::recover`], but may defer the records that are still missing when the lease ends.
    #[lantern_runtime::boxed_future]
    pub async fn recover_or_defer(self) -> Result<Recovered, LogError> {
        let mut recovered = Recovered::new(self.duplicate_claim());
        let mut recovery = Box::pin(self.duplicate_claim().recover());
        let (summaries, extent) = tokio::select! {
            biased;
            result = &mut recovery => return result,
            Ok(Some(summary)) = recovered.summarize_records() => summary,
        };
        let (log, expected_summaries) = (self.log.clone(), summaries.clone());
        let download = log.0.runtime.spawn(async move {
            let (mut result, mut backoff) = (recovery.await, Backoff::new(&self.log.0.runtime));
            while matches!(&result, Err(LogError::Bucket(error)) if error.is_retryable()) {
                backoff.wait_before_retry().await;
                result = self.duplicate_claim().recover().await;
            }
            let Recovered { records, blobs, .. } = result?;
            let is_expected =
                |((_, record), summary): (&(Position, Bytes), &RecordSummary)| match summary {
                    RecordSummary::Loaded(_) => true,
                    RecordSummary::Deferred(hash) => {
                        (self.log.0.options.hash_key)(record) == Some(*hash)
                    }
                };
            if records.len() != expected_summaries.len()
                || !records.iter().zip(&expected_summaries).all(is_expected)
            {
                let key = get_manifest_key(&self.manifest.tenant);
                return Err(LogError::new_corruption(
                    key,
                    "its records differ from their pack's index",
                ));
            }
            Ok((records, blobs))
        });
        (recovered.last_position, recovered.new_extent) = (extent.last_position, Some(extent));
        recovered.deferred_records =
            Some(DeferredRecords { summaries, download: download.abort_on_drop() });
        Ok(recovered)
    }

    /// Only one of the two may be opened, which is why a claim is not `Clone`.
    fn duplicate_claim(&self) -> Self {
        let Self { log, manifest, epoch, stream } = self;
        Self { log: log.clone(), manifest: manifest.clone(), epoch: *epoch, stream: stream.clone() }
    }

    /// A later claimant may have checkpointed and collected what this recovery was reading, so
    /// something missing is corruption only if the manifest is still ours.
    async fn classify_error(&self, error: LogError) -> LogError {
        if !matches!(error, LogError::Corruption { .. }) {
            return error;
        }
        let tenant = &self.manifest.tenant;
        match self.log.read_manifest(tenant).await {
            Ok(Some(current)) if current.counter == self.manifest.counter => error,
            Ok(Some(_)) => LogError::Superseded { tenant: tenant.clone() },
            Ok(None) => LogError::new_corruption(get_manifest_key(tenant), "it has disappeared"),
            Err(read_error) => read_error,
        }
    }
}

impl Recovered {
    fn new(claim: Claim) -> Self {
        Self {
            checkpoint_position: claim.manifest.checkpoint_position,
            checkpoint_state: claim.manifest.checkpoint_state.clone(),
            records: Vec::new(),
            deferred_records: None,
            times: RecoveryTimes::default(),
            last_position: claim.manifest.checkpoint_position,
            new_extent: None,
            blobs: Vec::new(),
            lease_end_time: Duration::ZERO,
            seal_check: None,
            claim,
        }
    }

    /// Waits out the lease first. A tenant with a closed extent has no summary, so damage that
    /// ended a deferred download is reported by the next takeover.
    async fn summarize_records(
        &mut self,
    ) -> Result<Option<(Vec<RecordSummary>, Extent)>, LogError> {
        let Claim { log, manifest, stream, .. } = &self.claim;
        let (Some(stream), Some(binding), []) =
            (stream, manifest.binding, &manifest.closed_extents[..])
        else {
            return Ok(None);
        };
        let end = stream.seal(binding.first_slot).await?;
        self.lease_end_time = end.known_time + LEASE_WAIT;
        self.seal_check = Some((end.slot, stream.check_seal(end)));
        sleep(self.get_lease_wait()).await;
        Replay::new(log, manifest).summarize_extent(stream, binding, end.slot).await
    }

    async fn read_records(&mut self) -> Result<(), LogError> {
        let Claim { log, manifest, stream, epoch } = &self.claim;
        let (Some(stream), Some(mut binding)) = (stream, manifest.binding) else { return Ok(()) };
        if Mutation::MatchClaimEpoch.is_active() {
            binding.epoch = Epoch(epoch.0 - 1);
        }
        let (runtime, start_time) = (&log.0.runtime, log.0.runtime.now());
        let mut replay = Replay::new(log, manifest);
        let (end, ()) = futures::try_join!(stream.seal(binding.first_slot), async {
            for extent in &manifest.closed_extents {
                replay.read_closed_extent(extent).await?;
            }
            Ok(())
        })?;
        let seal_time = runtime.now();
        self.seal_check = Some((end.slot, stream.check_seal(end)));
        self.new_extent = replay.read_extent(stream, binding, end.slot).await?;
        (self.last_position, self.blobs) = (replay.get_last_position(), replay.get_blobs());
        self.records = replay.resolve_blobs().await?;
        self.lease_end_time = end.known_time + LEASE_WAIT;
        self.times =
            RecoveryTimes { seal: seal_time - start_time, tail_read: runtime.now() - seal_time };
        Ok(())
    }

    /// Returns the epoch that [`Self::open`] will serve.
    pub fn get_epoch(&self) -> Epoch {
        self.claim.epoch
    }

    /// Returns how long [`Self::open`] would still wait for the old owner's read lease.
    pub fn get_lease_wait(&self) -> Duration {
        self.lease_end_time.saturating_sub(self.claim.log.0.runtime.now())
    }

    /// Waits out the old read lease and binds the new epoch to `stream`. The caller should
    /// checkpoint the recovered records soon, because they pin the old stream. It also fails with
    /// `Superseded` if the old stream has just lost its seal or a peer contradicts its end, so that the takeover starts again.
    #[lantern_runtime::boxed_future]
    pub async fn open(self, stream: &Stream) -> Result<TenantLog, LogError> {
        let Claim { log, manifest, epoch, .. } = &self.claim;
        check_loss_record(&log.0.store.bucket, manifest).await?;
        log.0.store.record_binding(&manifest.tenant, create_binding(stream, *epoch)?).await?;
        while !self.get_lease_wait().is_zero() {
            sleep(self.get_lease_wait()).await;
        }
        let mut recovered_end = None;
        if let Some(((end, seal_check), binding)) = self.seal_check.zip(manifest.binding) {
            if !seal_check.await? {
                return Err(LogError::Superseded { tenant: manifest.tenant.clone() });
            }
            recovered_end = Some((binding.stream, end)).filter(|(id, _)| !id.is_dedicated());
        }
        let Claim { log, manifest: claimed, epoch, .. } = self.claim;
        let mut manifest = Manifest {
            epoch,
            owner: Some(log.0.identity.clone()),
            state: ManifestState::Open,
            binding: Some(create_binding(stream, epoch)?),
            truncated_stream: None,
            ..claimed.manifest.clone()
        };
        manifest.closed_extents.extend(self.new_extent);
        let recovered_end = recovered_end.map(|(id, slot)| log.create_recovered_end(id, slot));
        log.add_recovered_ends(&mut manifest, recovered_end.as_slice());
        let written = match Mutation::OpenWithoutCas.is_active() {
            true => {
                log.replace_manifest(log.read_manifest(&claimed.tenant).await?.as_ref(), manifest)
                    .await?
            }
            false => log.replace_manifest(Some(&claimed), manifest).await?,
        };
        log.record_recoveries(&written, recovered_end);
        if claimed.binding.is_some() {
            log.collect_closed_extents(&claimed, &written);
            log.schedule_blob_sweep(&written.tenant);
        }
        Ok(TenantLog::start(stream, written, self.last_position, self.blobs))
    }
}
