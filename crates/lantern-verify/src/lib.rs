//! Checks a bucket without changing it, and names each damaged object and the tenants it affects.
//!
//! For each tenant it reads the manifest, every byte of the runs that the checkpoint and the pinned
//! snapshots reference, and every segment, pack and blob that a takeover would replay. In a backup, it
//! also reads the runs of every generation.
//!
//! A first pass over all names checks the released tenants that are intact. The others are then checked
//! in rounds, which read each stream once for all of its tenants.
//!
//! The cluster may be running. A failed checksum is damage in any case. A missing object may only
//! have been collected, so it counts if the tenant's manifest is unchanged afterwards, or if the
//! next version needs the same object or the same record.

mod first_pass;
mod generations;
mod pack;
mod report;
mod stream;
mod tenant;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    path::PathBuf,
};

pub use crate::first_pass::ProgressFile;
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use lantern_api::TenantName;
use lantern_backup::{
    APPLIED_REPLACEMENTS_KEY, ManifestVersions, PENDING_RESTORES_KEY, VERSIONS_KEY,
    check_applied_replacements, check_pending_restores,
};
use lantern_bucket::{Bucket, BucketError, Priority, SCAN_CONCURRENCY};
use lantern_cluster::{
    Cluster, DATABASE_ID_KEY, MEMBER_LIST_KEY, MemberListError, check_member_list,
};
use lantern_log::{
    Manifest, ManifestState, REVERTED_MANIFEST_PROBLEM, get_manifest_key, has_tenant_objects,
};
pub use report::{Damage, Report};

use crate::{
    report::Finding,
    stream::scan_streams,
    tenant::{check_tenant, read_manifest},
};

/// A running cluster must not wait for this tool, and the lowest priority backs off first on 503.
const PRIORITY: Priority = Priority::Background;

/// How many tenants or streams are checked at once.
const CONCURRENCY: usize = 16;

/// How often a tenant is checked before the tool gives up on its changing manifest.
const MAX_ROUND_COUNT: usize = 5;

/// The options of `lantern verify`, besides the location of the bucket.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Arguments {
    /// Check only this tenant; may be repeated
    #[arg(long = "tenant", value_name = "NAME")]
    pub tenants: Vec<TenantName>,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Keep the progress in this file, so that the same command resumes an interrupted check
    #[arg(long, value_name = "PATH", conflicts_with = "tenants")]
    pub progress_file: Option<PathBuf>,
}

/// Why a check did not finish, or did not pass.
#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    Log(#[from] lantern_log::LogError),
    #[error("tenant {0} does not exist in this bucket")]
    UnknownTenant(TenantName),
    #[error("the bucket holds no Lantern database under this prefix")]
    NoDatabase,
    #[error(
        "the check failed: {damaged_count} damaged objects, {unchecked_count} unchecked tenants"
    )]
    Failed { damaged_count: usize, unchecked_count: usize },
    #[error("checking {object_count} of the objects needs a newer Lantern")]
    NewerFormat { object_count: usize },
    #[error("cannot use the progress file {}: {cause}", path.display())]
    ProgressFile { path: PathBuf, cause: String },
    #[error("cannot print the report")]
    Output(#[from] std::io::Error),
}

/// Checks `bucket`, which is at `location`, and prints the report. Fails unless everything was checked and is intact.
pub async fn run_command(
    bucket: &Bucket,
    location: &str,
    arguments: Arguments,
) -> Result<(), VerifyError> {
    let style = ProgressStyle::with_template("{spinner} {human_pos} tenants checked in {elapsed}");
    let progress = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    let result = resume_verification(
        bucket,
        arguments.tenants,
        &progress,
        arguments.progress_file.as_deref().map(|path| ProgressFile { path, location }),
    )
    .await;
    progress.finish_and_clear();
    let report = result?;
    let text = match arguments.json {
        true => serde_json::to_string_pretty(&report).map_err(std::io::Error::from)?,
        false => report.to_string(),
    };
    writeln!(std::io::stdout(), "{text}")?;
    let unfinished = report.unfinished_tenants.iter().chain(report.unfinished_generations.keys());
    let unchecked_count = BTreeSet::from_iter(unfinished.chain(&report.unchecked_tenants)).len();
    match (report.damaged_objects.len(), unchecked_count) {
        (0, 0) if report.newer_objects.is_empty() => Ok(()),
        (0, 0) => Err(VerifyError::NewerFormat { object_count: report.newer_objects.len() }),
        (damaged_count, unchecked_count) => {
            Err(VerifyError::Failed { damaged_count, unchecked_count })
        }
    }
}

/// Checks `tenants`, or all listed tenants if that is empty. A listing can lack the newest ones.
pub async fn verify_bucket(
    bucket: &Bucket,
    tenants: Vec<TenantName>,
    progress: &ProgressBar,
) -> Result<Report, VerifyError> {
    resume_verification(bucket, tenants, progress, None).await
}

/// Like [`verify_bucket`], but a check of all tenants continues from `progress_file` if that exists.
/// It updates the file while it runs, and removes it at the end.
pub async fn resume_verification(
    bucket: &Bucket,
    tenants: Vec<TenantName>,
    progress: &ProgressBar,
    progress_file: Option<ProgressFile<'_>>,
) -> Result<Report, VerifyError> {
    let mut verifier = Verifier {
        bucket,
        progress,
        report: Report::default(),
        suspects: tenants.into_iter().map(|tenant| (tenant, Vec::new())).collect(),
        verified_keys: BTreeMap::new(),
        cataloged_tenants: BTreeSet::new(),
        unfinished_tenants: BTreeSet::new(),
        dropped_names: BTreeSet::new(),
        backup_versions: ManifestVersions::default(),
        checks_whole_bucket: false,
    };
    let start_bytes = bucket.get_metrics().downloaded_bytes;
    if verifier.suspects.is_empty() {
        verifier.read_catalog().await?;
    } else if let Some(catalog) = bucket.get(lantern_backup::CATALOG_KEY, PRIORITY).await? {
        verifier.unfinished_tenants = lantern_backup::decode_unfinished_tenants(&catalog.bytes);
    }
    if let Some(object) = bucket.get(VERSIONS_KEY, PRIORITY).await? {
        match serde_json::from_slice(&object.bytes) {
            Ok(versions) => verifier.backup_versions = versions,
            Err(error) => {
                verifier.report.add_finding(Finding::new_invalid(VERSIONS_KEY, error), None)
            }
        }
    }
    if verifier.checks_whole_bucket {
        let has_names = verifier.run_first_pass(progress_file).await?;
        verifier.check_cluster_objects(has_names).await?;
    }
    verifier.verified_keys.extend(verifier.suspects.keys().map(|name| (name.clone(), [].into())));
    for _ in 0..MAX_ROUND_COUNT {
        verifier.run_round().await?;
    }
    verifier.check_generations().await?;
    first_pass::remove_progress_file(progress_file.map(|file| file.path))?;
    let mut report = verifier.report;
    report.unchecked_tenants = verifier.suspects.into_keys().collect();
    report.read_bytes = bucket.get_metrics().downloaded_bytes - start_bytes;
    Ok(report)
}

struct Verifier<'a> {
    bucket: &'a Bucket,
    progress: &'a ProgressBar,
    report: Report,
    /// The tenants that are left to check, each with what it missed in the last round.
    suspects: BTreeMap<TenantName, Vec<Finding>>,
    /// The selected tenants, with the runs that have been read. Only a backup needs them all.
    verified_keys: BTreeMap<TenantName, BTreeSet<String>>,
    /// The tenants that a backup's catalog names.
    cataloged_tenants: BTreeSet<TenantName>,
    /// The tenants that a backup marked as unfinished before their manifests were read.
    unfinished_tenants: BTreeSet<TenantName>,
    /// The names that a backup has dropped because its source lacks them.
    dropped_names: BTreeSet<TenantName>,
    /// The versions of a backup's manifests before those were read.
    backup_versions: ManifestVersions,
    checks_whole_bucket: bool,
}

impl Verifier<'_> {
    /// A backup names its tenants, which a listing may not show yet.
    async fn read_catalog(&mut self) -> Result<(), VerifyError> {
        if let Some(catalog) = self.bucket.get(lantern_backup::CATALOG_KEY, PRIORITY).await? {
            self.unfinished_tenants = lantern_backup::decode_unfinished_tenants(&catalog.bytes);
            let names = String::from_utf8_lossy(&catalog.bytes);
            for name in names.lines() {
                match TenantName::new(name) {
                    Ok(tenant) => {
                        self.cataloged_tenants.insert(tenant.clone());
                        self.suspects.insert(tenant, Vec::new());
                    }
                    Err(error) => self.report.add_finding(
                        Finding::new_invalid(lantern_backup::CATALOG_KEY, error),
                        None,
                    ),
                }
            }
        }
        self.checks_whole_bucket = true;
        Ok(())
    }

    /// Returns `None` after reporting that the store never returns `key`.
    async fn read_cluster_object(
        &mut self,
        key: &str,
    ) -> Result<Option<Option<lantern_bucket::Object>>, BucketError> {
        let result = report::read_object(self.bucket, key).await?;
        Ok(result.map_err(|finding| self.report.add_finding(finding, None)).ok())
    }

    async fn check_cluster_objects(&mut self, has_names: bool) -> Result<(), VerifyError> {
        for (key, check_object) in [
            (PENDING_RESTORES_KEY, check_pending_restores as fn(&[u8]) -> _),
            (APPLIED_REPLACEMENTS_KEY, check_applied_replacements),
        ] {
            if let Some(object) = self.read_cluster_object(key).await?.flatten()
                && let Err(error) = check_object(&object.bytes)
            {
                self.report.add_finding(Finding::from_json_error(key, error.as_ref()), None);
            }
        }
        let Some(member_list) = self.read_cluster_object(MEMBER_LIST_KEY).await? else {
            return Ok(());
        };
        if self.read_cluster_object(DATABASE_ID_KEY).await?.is_some()
            && Cluster::is_database_id_damaged(self.bucket).await?
        {
            let problem = "the id is missing or has a wrong checksum";
            self.report.add_finding(Finding::new_invalid(DATABASE_ID_KEY, problem), None);
        }
        match member_list.filter(|object| !lantern_backup::is_format_marker(&object.bytes)) {
            None if !has_names => return Err(VerifyError::NoDatabase),
            Some(object) => {
                let finding = match check_member_list(&object.bytes) {
                    Ok(()) => return Ok(()),
                    Err(MemberListError::NewerFormat(cause)) => {
                        Finding::from_newer_format(MEMBER_LIST_KEY, cause)
                    }
                    Err(error) => Finding::new_invalid(MEMBER_LIST_KEY, error),
                };
                self.report.add_finding(finding, None);
            }
            _ => {}
        }
        Ok(())
    }

    /// Reads the manifests before the streams, so that each scan covers what they refer to.
    async fn run_round(&mut self) -> Result<(), VerifyError> {
        let (bucket, earlier_misses) = (self.bucket, std::mem::take(&mut self.suspects));
        let manifests = self.read_manifests(earlier_misses.keys().cloned().collect()).await?;
        let reader = lantern_log::LogReader::new(bucket, &manifests, PRIORITY);
        let scans = scan_streams(bucket, &reader, &manifests).await?;
        for finding in scans.values().flat_map(|scan| scan.list_findings()) {
            self.report.add_finding(finding, None);
        }
        let checks = futures::stream::iter(&manifests).map(async |manifest| {
            let check = check_tenant(bucket, &reader, manifest, &scans).await?;
            let is_current = check.findings.iter().all(|finding| !finding.is_missing())
                || read_manifest(bucket, &manifest.tenant).await?.is_some_and(|current| {
                    current.is_ok_and(|current| current.counter == manifest.counter)
                });
            Ok::<_, VerifyError>((&manifest.tenant, check, is_current))
        });
        let mut checks = checks.buffer_unordered(CONCURRENCY);
        while let Some((tenant, check, is_current)) = checks.try_next().await? {
            let mut misses = Vec::new();
            for finding in check.findings {
                if !finding.is_missing() || is_current || earlier_misses[tenant].contains(&finding)
                {
                    self.report.add_finding(finding, Some(tenant));
                } else {
                    misses.push(finding);
                }
            }
            if misses.is_empty() {
                self.count_tenant(check.record_count);
                self.verified_keys.insert(tenant.clone(), check.verified_keys);
            } else {
                self.suspects.insert(tenant.clone(), misses);
            }
        }
        Ok(())
    }

    /// Returns the readable manifests of the live and the restorable `tenants`.
    async fn read_manifests(
        &mut self,
        tenants: BTreeSet<TenantName>,
    ) -> Result<Vec<Manifest>, VerifyError> {
        let bucket = self.bucket;
        let reads = futures::stream::iter(tenants).map(async |tenant| {
            read_manifest(bucket, &tenant).await.map(|result| (tenant, result))
        });
        let (mut reads, mut manifests) = (reads.buffered(SCAN_CONCURRENCY), Vec::new());
        while let Some((tenant, mut result)) = reads.try_next().await? {
            let is_unfinished = match &result {
                // In a database, such a tombstone reserves the target of a copy.
                Some(result) => {
                    result.as_ref().is_ok_and(lantern_backup::is_unfinished_tombstone)
                        && (bucket.contains_key(lantern_backup::RECORD_KEY, PRIORITY).await?
                            || bucket.contains_key(lantern_backup::CATALOG_KEY, PRIORITY).await?)
                }
                None => self.unfinished_tenants.contains(&tenant),
            };
            if is_unfinished {
                self.report.unfinished_tenants.push(tenant);
                self.progress.inc(1);
                continue;
            }
            if result.is_none() && !self.cataloged_tenants.contains(&tenant) {
                if has_tenant_objects(bucket, &tenant, PRIORITY).await? {
                    // The tenant may have been created since the first read.
                    result = read_manifest(bucket, &tenant).await?;
                } else if self.checks_whole_bucket {
                    // The listing was stale.
                    self.progress.inc(1);
                    continue;
                } else {
                    return Err(VerifyError::UnknownTenant(tenant));
                }
            }
            match result.unwrap_or_else(|| Err(Finding::new_missing(get_manifest_key(&tenant)))) {
                Ok(manifest) if self.backup_versions.is_reverted(&manifest) => {
                    let finding =
                        Finding::new_invalid(get_manifest_key(&tenant), REVERTED_MANIFEST_PROBLEM);
                    self.report.add_finding(finding, Some(&tenant));
                    self.count_tenant(0);
                }
                Ok(manifest)
                    if manifest.state == ManifestState::Deleted
                        && !lantern_tenant::has_history(&manifest) =>
                {
                    if lantern_backup::is_empty_tombstone(&manifest) {
                        self.dropped_names.insert(tenant);
                    }
                    self.progress.inc(1)
                }
                Ok(manifest) => manifests.push(manifest),
                Err(finding) => {
                    self.report.add_finding(finding, Some(&tenant));
                    self.count_tenant(0);
                }
            }
        }
        Ok(manifests)
    }

    fn count_tenant(&mut self, record_count: u64) {
        self.report.tenant_count += 1;
        self.report.log_record_count += record_count;
        self.progress.inc(1);
    }
}
