//! Scans all names, and finishes the released tenants that are intact, which are most of a large
//! database. It reports nothing: every other name is left to the rounds.

use std::{collections::BTreeSet, fs, io::ErrorKind, path::Path, pin::pin};

use futures::{TryStreamExt, future::try_join_all};
use lantern_api::TenantName;
use lantern_backup::{
    CATALOG_KEY, LEGACY_RECORD_KEY, ManifestVersions, RECORD_KEY, VERSIONS_KEY, is_empty_tombstone,
    is_unfinished_tombstone,
};
use lantern_bucket::{Bucket, BucketError};
use lantern_cluster::DATABASE_ID_KEY;
use lantern_log::{ManifestState, TenantPage, get_manifest_key, scan_tenant_pages, visit_tenants};
use lantern_tenant::{TenantContext, has_history};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::{
    PRIORITY, Verifier, VerifyError,
    tenant::{check_checkpoint, read_manifest},
};

/// A check holds the objects that it is reading. A tenant is charged its size, up to that of the
/// largest object, so 16 large tenants or hundreds of small ones are checked at once.
const MAX_CHARGED_BYTES: u64 = 16 << 20;
const MEMORY_BYTES: usize = 256 << 20;

/// The file in which a check of all tenants keeps its progress.
#[derive(Clone, Copy)]
pub struct ProgressFile<'a> {
    pub path: &'a Path,
    /// Identifies the store and the prefix. The file of another location is refused.
    pub location: &'a str,
}

/// The content of the progress file, as JSON.
#[derive(Default, Serialize, Deserialize)]
struct ScanProgress {
    /// The identity of the checked bucket; see [`read_identity`].
    identity: String,
    last_name: Option<TenantName>,
    /// The intact released tenants up to `last_name`, and the names there that are left to the rounds.
    tenant_count: u64,
    remaining_tenants: BTreeSet<TenantName>,
}

fn report_file_error(path: &Path, cause: impl ToString) -> VerifyError {
    VerifyError::ProgressFile { path: path.to_owned(), cause: cause.to_string() }
}

impl ScanProgress {
    fn load_file(path: &Path, identity: String) -> Result<Self, VerifyError> {
        let progress: Self = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Self { identity, ..Self::default() });
            }
            result => {
                serde_json::from_slice(&result.map_err(|error| report_file_error(path, error))?)
                    .map_err(|error| report_file_error(path, error))?
            }
        };
        match progress.identity == identity {
            true => Ok(progress),
            false => Err(report_file_error(
                path,
                "it belongs to another location, database or backup run; delete it",
            )),
        }
    }

    /// The rename keeps an interruption from leaving half a file.
    fn store_file(&self, path: &Path) -> Result<(), VerifyError> {
        let (json, temporary_path) = (
            serde_json::to_vec(self).expect("a Vec accepts every write"),
            path.with_added_extension("new"),
        );
        let result =
            fs::write(&temporary_path, json).and_then(|()| fs::rename(&temporary_path, path));
        result.map_err(|error| report_file_error(path, error))
    }
}

pub(crate) fn remove_progress_file(path: Option<&Path>) -> Result<(), VerifyError> {
    match path.map(|path| (path, fs::remove_file(path))) {
        Some((path, Err(error))) if error.kind() != ErrorKind::NotFound => {
            Err(report_file_error(path, error))
        }
        _ => Ok(()),
    }
}

/// Returns `location`, and the ETags of the objects that change when another database takes its
/// prefix or a backup run ends. The ETags alone are equal in two copies of one prefix, and an
/// earlier release may have written none of those objects.
async fn read_identity(bucket: &Bucket, location: &str) -> Result<String, BucketError> {
    let reads = [DATABASE_ID_KEY, RECORD_KEY, LEGACY_RECORD_KEY, VERSIONS_KEY].map(async |key| {
        Ok::<_, BucketError>(
            crate::report::read_object(bucket, key).await?.ok().flatten().map(|object| object.etag),
        )
    });
    Ok(format!("{location} {:?}", try_join_all(reads).await?))
}

/// A name that needs no round.
enum FinishedName {
    /// It has the keys of the runs that were read.
    Released(BTreeSet<String>),
    Deleted,
}

/// Checks `tenant` if it is released, or deleted without a history. `None` leaves it to the rounds.
async fn check_released_tenant(
    bucket: &Bucket,
    tenant: &TenantName,
    backup_versions: &ManifestVersions,
    memory: &Semaphore,
) -> Result<Option<FinishedName>, BucketError> {
    let Some(Ok(manifest)) = read_manifest(bucket, tenant).await? else { return Ok(None) };
    if backup_versions.is_reverted(&manifest) || manifest.truncated_stream.is_some() {
        return Ok(None);
    }
    if manifest.state != ManifestState::Released {
        let is_deleted = manifest.state == ManifestState::Deleted
            && !has_history(&manifest)
            && !is_unfinished_tombstone(&manifest)
            && !is_empty_tombstone(&manifest);
        return Ok(is_deleted.then_some(FinishedName::Deleted));
    }
    let objects =
        TenantContext::list_checkpoint_objects(&manifest.checkpoint_state).unwrap_or_default();
    let byte_count: u64 = objects.iter().map(|object| object.handle.get_size()).sum();
    let _permit = memory.acquire_many(byte_count.min(MAX_CHARGED_BYTES) as u32).await;
    let mut verified_keys = BTreeSet::new();
    let findings =
        check_checkpoint(bucket, &manifest, &get_manifest_key(tenant), &mut verified_keys).await?;
    Ok(findings.is_empty().then_some(FinishedName::Released(verified_keys)))
}

impl Verifier<'_> {
    /// Returns whether the bucket has any name.
    pub(crate) async fn run_first_pass(
        &mut self,
        progress_file: Option<ProgressFile<'_>>,
    ) -> Result<bool, VerifyError> {
        let bucket = self.bucket;
        let mut progress = match progress_file {
            Some(file) => {
                ScanProgress::load_file(file.path, read_identity(bucket, file.location).await?)?
            }
            None => ScanProgress::default(),
        };
        let mut is_backup = !self.cataloged_tenants.is_empty();
        for key in [CATALOG_KEY, RECORD_KEY, LEGACY_RECORD_KEY] {
            is_backup = is_backup || bucket.contains_key(key, PRIORITY).await?;
        }
        self.progress.set_position(progress.tenant_count);
        let (memory, versions, bar) =
            (Semaphore::new(MEMORY_BYTES), &self.backup_versions, self.progress);
        // After a failure, the page ends without waiting for the retries of its other reads.
        let failure = std::sync::OnceLock::new();
        let check_tenant = async |tenant: TenantName| {
            let result = match failure.get() {
                Some(_) => None,
                None => check_released_tenant(bucket, &tenant, versions, &memory)
                    .await
                    .unwrap_or_else(|error| failure.set(error).ok().and(None)),
            };
            bar.inc(result.is_some().into());
            (tenant, result)
        };
        let check_page = async |page: TenantPage| {
            let results = visit_tenants(page.tenants, &check_tenant).await;
            failure.get().cloned().map_or(Ok(results), Err)
        };
        let resumed_name = progress.last_name.as_ref().map(|name| format!("{name}/"));
        // The earlier command has finished these names of a backup's catalog, but not its generations.
        let is_finished = |name: &TenantName| {
            Some(format!("{name}/")) <= resumed_name && !progress.remaining_tenants.contains(name)
        };
        let finished_names = self.suspects.extract_if(.., |name, _| is_finished(name));
        self.verified_keys.extend(finished_names.map(|(name, _)| (name, BTreeSet::new())));
        let mut has_names = progress.last_name.is_some();
        let mut pages = pin!(scan_tenant_pages(bucket, progress.last_name.clone(), &check_page));
        while let Some((results, next_cursor)) = pages.try_next().await? {
            has_names |= !results.is_empty();
            for (tenant, result) in results {
                let keys = match result {
                    Some(FinishedName::Released(keys)) => {
                        progress.tenant_count += 1;
                        keys
                    }
                    Some(FinishedName::Deleted) => BTreeSet::new(),
                    None => {
                        progress.remaining_tenants.insert(tenant);
                        continue;
                    }
                };
                self.suspects.remove(&tenant);
                self.verified_keys.extend(is_backup.then_some((tenant, keys)));
            }
            progress.last_name = next_cursor;
            if let Some((file, last_name)) = progress_file.zip(progress.last_name.clone()) {
                // The rounds must also check the names of a catalog that the listing has lacked.
                let sort_key = format!("{last_name}/");
                let names =
                    self.suspects.keys().take_while(|name| name.as_str() < sort_key.as_str());
                progress
                    .remaining_tenants
                    .extend(names.filter(|name| format!("{name}/") <= sort_key).cloned());
                progress.store_file(file.path)?;
            }
        }
        self.report.tenant_count += progress.tenant_count;
        self.suspects.extend(progress.remaining_tenants.into_iter().map(|name| (name, Vec::new())));
        Ok(has_names || !self.suspects.is_empty())
    }
}
