//! Checks the copies that a backup keeps for refused or unfinished restores.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::TenantName;
use lantern_backup::format_held_prefix;
use lantern_bucket::{Bucket, BucketError};
use lantern_log::format::decode_manifest;

use crate::{CONCURRENCY, PRIORITY, Verifier, report::Finding, tenant::check_checkpoint};

impl Verifier<'_> {
    pub(crate) async fn check_held_copies(&mut self) -> Result<(), BucketError> {
        if !self.is_backup {
            return Ok(());
        }
        let mut checks = Vec::new();
        for (tenant, verified_keys) in &mut self.verified_keys {
            checks.push(check_held_manifests(self.bucket, tenant, verified_keys));
        }
        let findings = stream::iter(checks).buffer_unordered(CONCURRENCY).try_concat().await?;
        for (finding, tenant) in findings {
            self.report.add_finding(finding, Some(&tenant));
        }
        Ok(())
    }
}

async fn check_held_manifests(
    bucket: &Bucket,
    tenant: &TenantName,
    verified_keys: &mut BTreeSet<String>,
) -> Result<Vec<(Finding, TenantName)>, BucketError> {
    let mut results = Vec::new();
    for listed in bucket.list(&format_held_prefix(tenant), PRIORITY).await? {
        let key = &listed.key;
        let Some(object) = bucket.get(key, PRIORITY).await? else { continue };
        let findings = match decode_manifest(tenant, &object.bytes) {
            Ok(manifest) => check_checkpoint(bucket, &manifest, key, verified_keys).await?,
            Err(error) => vec![Finding::from_decode_error(key, error)],
        };
        // A concurrent backup deletes this manifest before its objects.
        if !findings.is_empty() && bucket.contains_key(key, PRIORITY).await? {
            for mut finding in findings {
                finding.problem += &format!(" (held copy {key})");
                results.push((finding, tenant.clone()));
            }
        }
    }
    Ok(results)
}
