//! Checks the earlier states that a backup keeps. A run that several of them share is read once.

use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{TenantName, format_time_ms};
use lantern_backup::{Generation, RECORD_KEY, decode_generations};
use lantern_bucket::BucketError;
use lantern_log::format::decode_manifest;

use crate::{CONCURRENCY, PRIORITY, Verifier, report::Finding, tenant::check_checkpoint};

impl Verifier<'_> {
    pub(crate) async fn check_generations(&mut self) -> Result<(), BucketError> {
        for generation in self.read_generations().await?.iter().rev() {
            let findings = self.check_generation(generation).await?;
            // A concurrent backup has removed this generation, and so all older ones.
            if !findings.is_empty() && !self.read_generations().await?.contains(generation) {
                break;
            }
            for (mut finding, tenant) in findings {
                finding.problem += &format!(" (generation {})", format_time_ms(generation.time_ms));
                self.report.add_finding(finding, Some(&tenant));
            }
            self.report.generation_count += 1;
        }
        Ok(())
    }

    async fn read_generations(&mut self) -> Result<Vec<Generation>, BucketError> {
        let Some(record) = self.bucket.get(RECORD_KEY, PRIORITY).await? else {
            return Ok(Vec::new());
        };
        Ok(decode_generations(&record.bytes).unwrap_or_else(|error| {
            self.report.add_finding(Finding::new_invalid(RECORD_KEY, error), None);
            Vec::new()
        }))
    }

    async fn check_generation(
        &mut self,
        generation: &Generation,
    ) -> Result<Vec<(Finding, TenantName)>, BucketError> {
        let (bucket, key) = (self.bucket, &generation.format_key());
        let manifests = &match bucket.get(key, PRIORITY).await? {
            Some(object) => (generation.decode_object(&object.bytes))
                .map_err(|error| Finding::new_invalid(key, error)),
            None => Err(Finding::new_missing(key.clone())),
        };
        let find_manifest = |tenant: &TenantName| {
            let object = manifests.as_ref().map_err(Finding::clone)?.0.get(tenant);
            let result =
                object.and_then(Option::as_ref).map(|bytes| decode_manifest(tenant, bytes));
            result.transpose().map_err(|error| Finding::from_decode_error(key, error))
        };
        let mut checks = Vec::new();
        for (tenant, verified_keys) in &mut self.verified_keys {
            checks.push(async move {
                let findings = match find_manifest(tenant) {
                    Ok(Some(manifest)) => {
                        check_checkpoint(bucket, &manifest, key, verified_keys).await?
                    }
                    result => Vec::from_iter(result.err()),
                };
                Ok(Vec::from_iter(findings.into_iter().map(|finding| (finding, tenant.clone()))))
            });
        }
        stream::iter(checks).buffer_unordered(CONCURRENCY).try_concat().await
    }
}
