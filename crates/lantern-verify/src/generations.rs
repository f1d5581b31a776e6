//! Checks a backup's catalog and its earlier states. A run that several of them share is read once.

use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{TenantName, format_time_ms};
use lantern_backup::{
    CATALOG_KEY, Generation, LEGACY_RECORD_KEY, RECORD_KEY, decode_catalog, decode_generations,
    decode_legacy_generations, find_lost_record,
};
use lantern_bucket::BucketError;
use lantern_cluster::{
    ClusterError, DATABASE_ID_KEY, MEMBER_LIST_KEY, read_database_id, refuse_incomplete_restore,
    refuse_leftover_objects,
};
use lantern_log::{format::decode_manifest, get_manifest_key};

use crate::{CONCURRENCY, PRIORITY, Verifier, report::Finding, tenant::check_checkpoint};

impl Verifier<'_> {
    pub(crate) async fn check_generations(&mut self) -> Result<(), BucketError> {
        if self.checks_whole_bucket {
            let finding = match self.check_completeness().await {
                Ok(finding) => finding,
                Err(error) => Some(Finding::from_read_error(self.bucket, error).await?),
            };
            finding.into_iter().for_each(|finding| self.report.add_finding(finding, None));
        }
        for generation in self.read_generations().await?.iter().rev() {
            let findings = self.check_generation(generation).await?;
            // A concurrent backup has removed this generation, and so all older ones.
            if !findings.is_empty()
                && self
                    .read_generations()
                    .await?
                    .iter()
                    .all(|old| old.get_id() != generation.get_id())
            {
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

    /// Returns a finding if a backup's catalog or a restored database lacks tenants.
    async fn check_completeness(&self) -> Result<Option<Finding>, BucketError> {
        let read_object = async |key: &str| self.bucket.get(key, PRIORITY).await;
        let Some(catalog) = read_object(CATALOG_KEY).await? else {
            // The catalog is written before the record, and a name before its manifest.
            if read_object(RECORD_KEY).await?.is_some() && read_object(CATALOG_KEY).await?.is_none()
            {
                return Ok(Some(Finding::new_missing(CATALOG_KEY.into())));
            }
            // The search for leftover objects is slow while a writer deletes the listed segments.
            if read_object(DATABASE_ID_KEY).await?.is_none()
                && let Err(error) = refuse_leftover_objects(self.bucket).await
            {
                return match error {
                    ClusterError::Bucket(error) => Err(error),
                    error => Ok(Some(Finding::new_invalid(MEMBER_LIST_KEY, error))),
                };
            }
            let id = read_database_id(self.bucket).await?.unwrap_or_default();
            let error = refuse_incomplete_restore(&id).err();
            return Ok(error.map(|error| Finding::new_invalid(DATABASE_ID_KEY, error)));
        };
        let names = decode_catalog(&catalog.bytes);
        for tenant in self.verified_keys.keys().filter(|tenant| !names.contains(*tenant)) {
            if read_object(&get_manifest_key(tenant)).await?.is_some() {
                let problem = format!("the catalog lacks tenant {tenant}");
                return Ok(Some(Finding::new_invalid(CATALOG_KEY, problem)));
            }
        }
        Ok(None)
    }

    async fn read_generations(&mut self) -> Result<Vec<Generation>, BucketError> {
        // A run stores the record before it replaces the legacy one, so this order misses neither.
        let legacy = self.read_record(LEGACY_RECORD_KEY, decode_legacy_generations).await?;
        let generations = self.read_record(RECORD_KEY, decode_generations).await?;
        if generations.is_none()
            && let Some(key) = find_lost_record(self.bucket).await?
        {
            self.report.add_finding(Finding::new_missing(key.into()), None);
        }
        Ok(generations.or(legacy).unwrap_or_default())
    }

    /// Returns the generations in the object `key`, if it exists. An unreadable one is reported, and has none.
    async fn read_record<E: AsRef<dyn std::error::Error>>(
        &mut self,
        key: &str,
        decode_object: fn(&[u8]) -> Result<Vec<Generation>, E>,
    ) -> Result<Option<Vec<Generation>>, BucketError> {
        let Some(object) = self.bucket.get(key, PRIORITY).await? else { return Ok(None) };
        Ok(Some(decode_object(&object.bytes).unwrap_or_else(|error| {
            self.report.add_finding(Finding::from_json_error(key, error.as_ref()), None);
            Vec::new()
        })))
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
            if manifests.as_ref().is_ok_and(|manifests| manifests.0.get(tenant) == Some(&None))
                && !self.dropped_names.contains(tenant)
            {
                let times = self.report.unfinished_generations.entry(tenant.clone()).or_default();
                times.insert(0, format_time_ms(generation.time_ms));
            }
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
