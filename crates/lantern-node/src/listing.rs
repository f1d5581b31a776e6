//! Lists tenants from their manifests.

use futures::{StreamExt, stream};
use lantern_api::{ApiError, TenantList, TenantName};
use lantern_bucket::{BucketError, ListRequest, MAX_KEYS_PER_REQUEST, Priority};
use lantern_log::{
    MANIFEST_PREFIX, ManifestState, StoredManifest, get_manifest_key, parse_manifest_key,
};

use crate::{
    context::NodeContext,
    errors::{convert_log_error, create_retryable_error},
};

/// A full page takes 16 round trips, at about a quarter of the bucket's read limit.
const LIST_READ_CONCURRENCY: usize = 64;

impl NodeContext {
    /// Returns one page of tenants, with the restorable ones apart.
    pub async fn list_tenants(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<TenantList, ApiError> {
        if let Some(cursor) = cursor {
            TenantName::new(cursor).map_err(|error| error.with_location("cursor"))?;
        }
        if !prefix.is_empty() && TenantName::new(prefix).is_err() {
            return Ok(TenantList::default());
        }
        let page = self.list_names(prefix, cursor, limit, Priority::Query).await;
        let mut page = page.map_err(create_retryable_error)?;
        let manifests = self.read_manifests(&page.tenants, LIST_READ_CONCURRENCY).await;
        let mut tenants = Vec::new();
        for (name, manifest) in page.tenants.into_iter().zip(manifests) {
            match manifest {
                Ok(Some(manifest)) if manifest.state != ManifestState::Deleted => {
                    tenants.push(name)
                }
                Ok(Some(tombstone)) => page
                    .deleted_tenants
                    .extend(self.tenant_context.describe_deleted_tenant(&tombstone)),
                Ok(None) => {}
                Err(error) if error.retryable => return Err(error),
                // A corrupt manifest must not hide the other tenants.
                Err(_) => tenants.push(name),
            }
        }
        page.tenants = tenants;
        Ok(page)
    }

    /// Lists the names that have a manifest, tombstones included.
    pub async fn list_names(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        limit: usize,
        priority: Priority,
    ) -> Result<TenantList, BucketError> {
        let cursor = cursor.and_then(|cursor| TenantName::new(cursor).ok());
        let mut request = ListRequest {
            start_after: cursor.as_ref().map(get_manifest_key),
            max_keys: limit.clamp(1, MAX_KEYS_PER_REQUEST),
            ..ListRequest::new(format!("{MANIFEST_PREFIX}{prefix}"))
        };
        loop {
            let page = self.cache.get_bucket().list_page(&request, priority).await?;
            let keys = page.objects.iter().map(|object| object.key.as_str());
            let tenants: Vec<TenantName> = keys.filter_map(parse_manifest_key).collect();
            request.page_token = page.next_page_token;
            if !tenants.is_empty() || request.page_token.is_none() {
                let next_cursor = request.page_token.and(tenants.last().map(TenantName::to_string));
                return Ok(TenantList { tenants, next_cursor, ..TenantList::default() });
            }
        }
    }

    pub async fn read_manifests(
        &self,
        tenants: &[TenantName],
        concurrency: usize,
    ) -> Vec<Result<Option<StoredManifest>, ApiError>> {
        let read_manifest =
            async |tenant| self.log.read_manifest(tenant).await.map_err(convert_log_error);
        let reads: Vec<_> = tenants.iter().map(&read_manifest).collect();
        stream::iter(reads).buffered(concurrency).collect().await
    }
}
