//! Checks that one manifest leads to a complete, readable history.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{Bucket, BucketError};
use lantern_log::{
    Binding, LogError, LogReader, Manifest, ManifestState, REVERTED_MANIFEST_PROBLEM, Slot,
    StreamId,
    format::{BlobReference, StoredRecord, decode_blob, decode_manifest, get_blob_size},
    get_blob_key, get_manifest_key, is_reverted_manifest,
};
use lantern_run::RunError;
use lantern_tenant::{verify_checkpoint, verify_record};

use crate::{
    PRIORITY,
    report::{Finding, FindingKind, read_object},
    stream::{StreamScan, convert_log_error},
};

/// Returns `None` if the tenant has no manifest.
pub(crate) async fn read_manifest(
    bucket: &Bucket,
    tenant: &TenantName,
) -> Result<Option<Result<Manifest, Finding>>, BucketError> {
    let key = get_manifest_key(tenant);
    let object = match read_object(bucket, &key).await? {
        Ok(object) => object,
        Err(finding) => return Ok(Some(Err(finding))),
    };
    let result = object.map(|object| {
        let manifest = decode_manifest(tenant, &object.bytes)
            .map_err(|error| Finding::from_decode_error(&key, error))?;
        check_consistency(manifest).map_err(|problem| Finding::new_invalid(&key, problem))
    });
    if let Some(Ok(manifest)) = &result {
        let finding = match is_reverted_manifest(bucket, manifest, PRIORITY).await {
            Ok(false) => return Ok(result),
            Ok(true) => Finding::new_invalid(key, REVERTED_MANIFEST_PROBLEM),
            Err(error) => Finding::from_read_error(bucket, error).await?,
        };
        return Ok(Some(Err(finding)));
    }
    Ok(result)
}

fn check_consistency(manifest: Manifest) -> Result<Manifest, String> {
    let Manifest { state, epoch, binding, .. } = manifest;
    let is_binding_valid = match state {
        ManifestState::Open => binding.is_some_and(|binding| binding.epoch == epoch),
        ManifestState::Recovering => binding.is_some_and(|binding| binding.epoch < epoch),
        _ => binding.is_none() && manifest.closed_extents.is_empty(),
    };
    if !is_binding_valid || (binding.is_some() && manifest.owner.is_none()) {
        return Err(format!("its owner or binding contradicts state {state:?} in epoch {epoch}"));
    }
    Ok(manifest)
}

/// What a takeover of one tenant would find.
pub(crate) struct TenantCheck {
    pub findings: Vec<Finding>,
    pub record_count: u64,
    /// The runs that have been read.
    pub verified_keys: BTreeSet<String>,
    last_position: Position,
    blobs: Vec<(Epoch, Position, BlobReference)>,
}

pub(crate) async fn check_tenant(
    bucket: &Bucket,
    reader: &LogReader,
    manifest: &Manifest,
    scans: &BTreeMap<StreamId, StreamScan>,
) -> Result<TenantCheck, LogError> {
    let mut check = TenantCheck {
        findings: Vec::new(),
        record_count: 0,
        verified_keys: BTreeSet::new(),
        last_position: manifest.checkpoint_position,
        blobs: Vec::new(),
    };
    for extent in &manifest.closed_extents {
        let (binding, finding_count) = (extent.binding, check.findings.len());
        let slots = binding.first_slot..extent.end_slot.max(binding.first_slot);
        check.follow_extent(manifest, binding, &scans[&binding.stream], slots);
        if check.last_position != extent.last_position && check.findings.len() == finding_count {
            check.findings.push(describe_gap(binding, check.last_position));
        }
        check.last_position = extent.last_position;
    }
    if let Some(binding) = manifest.binding {
        let scan = &scans[&binding.stream];
        check.findings.extend(scan.sealing_damage.clone());
        check.follow_extent(manifest, binding, scan, binding.first_slot..Slot(u64::MAX));
    }
    if check.findings.iter().any(|finding| finding.kind == FindingKind::Invalid) {
        check.recover_from_packs(bucket, reader, manifest).await?;
    }
    if let Err(error) = lantern_log::check_loss_record(bucket, manifest).await {
        check.findings.push(convert_log_error(bucket, error).await?);
    }
    check.read_blobs(bucket, &manifest.tenant).await?;
    let key = get_manifest_key(&manifest.tenant);
    check
        .findings
        .extend(check_checkpoint(bucket, manifest, &key, &mut check.verified_keys).await?);
    Ok(check)
}

/// Reads the objects of the checkpoint state of `manifest`, which is stored at `manifest_key`. It
/// skips the runs in `verified_keys`, and adds the others.
pub(crate) async fn check_checkpoint(
    bucket: &Bucket,
    manifest: &Manifest,
    manifest_key: &str,
    verified_keys: &mut BTreeSet<String>,
) -> Result<Vec<Finding>, BucketError> {
    let (Manifest { tenant, checkpoint_state, .. }, mut findings) = (manifest, Vec::new());
    for error in verify_checkpoint(bucket, tenant, checkpoint_state, verified_keys).await {
        findings.push(match error {
            RunError::Bucket(error) => Finding::from_read_error(bucket, error).await?,
            RunError::NotFound { key } => Finding::new_missing(key),
            RunError::Corrupt { key, cause } if key.contains('/') => {
                Finding::new_invalid(key, cause)
            }
            RunError::NewerFormat { key, cause } if key.contains('/') => {
                Finding::from_newer_format(key, cause)
            }
            RunError::NewerFormat { cause, .. } => Finding::from_newer_format(manifest_key, cause),
            other => Finding::new_invalid(manifest_key, other),
        });
    }
    Ok(findings)
}

fn describe_gap(binding: Binding, last_position: Position) -> Finding {
    let problem = format!("records after position {last_position} are missing");
    Finding { key: binding.stream.get_prefix(), problem, kind: FindingKind::Missing }
}

impl TenantCheck {
    fn follow_extent(
        &mut self,
        manifest: &Manifest,
        binding: Binding,
        scan: &StreamScan,
        slots: Range<Slot>,
    ) {
        // An unreadable segment held none of this tenant's records if they go on without a gap.
        let mut unreadable_segments = Vec::new();
        for content in scan.slots.range(slots).map(|(_, content)| content) {
            let batches = match content {
                Ok(batches) => batches,
                Err(finding) => {
                    if finding.kind == FindingKind::NewerFormat {
                        self.findings.push(finding.clone());
                    }
                    unreadable_segments.push(finding.clone());
                    continue;
                }
            };
            for batch in batches {
                let is_needed = (&batch.tenant, batch.epoch) == (&manifest.tenant, binding.epoch)
                    && batch.last_position > self.last_position;
                if !is_needed {
                    continue;
                }
                if batch.first_position.0.saturating_sub(1) > self.last_position.0 {
                    if unreadable_segments.is_empty() {
                        self.findings.push(describe_gap(binding, self.last_position));
                    }
                    self.findings.append(&mut unreadable_segments);
                }
                unreadable_segments.clear();
                match &batch.blobs {
                    Ok(blobs) => {
                        let needed = blobs.iter().filter(|blob| blob.0 > self.last_position);
                        self.blobs.extend(needed.map(|blob| (batch.epoch, blob.0, blob.1)));
                    }
                    Err(finding) => self.findings.push(finding.clone()),
                }
                self.record_count += batch.last_position.0 - self.last_position.0;
                self.last_position = batch.last_position;
            }
        }
        self.findings.append(&mut unreadable_segments);
    }

    /// Drops the findings about segments if a takeover would not need them, because packs have the
    /// tenant's records or show that it has none there.
    async fn recover_from_packs(
        &mut self,
        bucket: &Bucket,
        reader: &LogReader,
        manifest: &Manifest,
    ) -> Result<(), LogError> {
        let records = match reader.read_records(manifest).await {
            Ok(records) => records,
            Err(error) => return convert_log_error(bucket, error).await.map(drop),
        };
        let mut blobs = Vec::new();
        for (epoch, position, record) in &records {
            match record {
                StoredRecord::Blob(reference) => blobs.push((*epoch, *position, *reference)),
                StoredRecord::Inline(record) if verify_record(*position, record).is_ok() => {}
                StoredRecord::Inline(_) => return Ok(()),
            }
        }
        self.findings.clear();
        (self.blobs, self.record_count) = (blobs, records.len() as u64);
        Ok(())
    }

    async fn read_blobs(
        &mut self,
        bucket: &Bucket,
        tenant: &TenantName,
    ) -> Result<(), BucketError> {
        for &(epoch, position, reference) in &self.blobs {
            let key = get_blob_key(tenant, epoch, position);
            let object = match bucket.get_with_size(&key, get_blob_size(reference), PRIORITY).await
            {
                Ok(Some(object)) => object,
                Ok(None) => {
                    self.findings.push(Finding::new_missing(key));
                    continue;
                }
                Err(error) => {
                    self.findings.push(Finding::from_read_error(bucket, error).await?);
                    continue;
                }
            };
            self.findings.extend(match decode_blob(reference, &object.bytes) {
                Ok(record) => (verify_record(position, &record).err())
                    .map(|error| Finding::from_record_error(key, error)),
                Err(error) => Some(Finding::from_decode_error(key, error)),
            });
        }
        Ok(())
    }
}
