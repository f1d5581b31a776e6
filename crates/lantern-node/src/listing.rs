//! Answers the requests for the list of tenants.

use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{ApiError, DeletedTenant, TenantList, TenantName};
use lantern_bucket::{BucketError, MAX_KEYS_PER_REQUEST, Priority};
use lantern_log::{
    ManifestState, StoredManifest, format::decode_manifest, get_manifest_key, has_tenant_objects,
    list_tenant_page,
};

use crate::{
    context::NodeContext,
    errors::{convert_log_error, create_retryable_error},
};

/// A full page takes 16 round trips, at about a quarter of the bucket's read limit.
const LIST_READ_CONCURRENCY: usize = 64;

impl crate::Node {
    /// Returns those of `names` that exist or can be restored.
    pub async fn list_named_tenants(&self, names: Vec<TenantName>) -> Result<TenantList, ApiError> {
        self.0.context.list_named_tenants(names).await
    }
}

enum ListEntry {
    Tenant(TenantName),
    Deleted(DeletedTenant),
}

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
        let page = Box::pin(self.list_names(prefix, cursor, limit, Priority::Query)).await;
        let TenantList { tenants, next_cursor, .. } = page.map_err(create_retryable_error)?;
        Ok(TenantList { next_cursor, ..self.read_list_entries(tenants).await? })
    }

    /// Returns those of `names` that exist, with the restorable ones apart.
    pub async fn list_named_tenants(&self, names: Vec<TenantName>) -> Result<TenantList, ApiError> {
        self.read_list_entries(names).await
    }

    async fn read_list_entries(&self, names: Vec<TenantName>) -> Result<TenantList, ApiError> {
        let mut entries = stream::iter(names)
            .map(|name| self.read_list_entry(name))
            .buffered(LIST_READ_CONCURRENCY);
        let mut list = TenantList::default();
        while let Some(entry) = entries.try_next().await.map_err(create_retryable_error)? {
            match entry {
                Some(ListEntry::Tenant(name)) => list.tenants.push(name),
                Some(ListEntry::Deleted(tenant)) => list.deleted_tenants.push(tenant),
                None => {}
            }
        }
        Ok(list)
    }

    /// A tenant whose manifest is damaged or lost is listed, and its requests report the damage.
    async fn read_list_entry(&self, name: TenantName) -> Result<Option<ListEntry>, BucketError> {
        let bucket = self.cache.get_bucket();
        let Some(object) = bucket.get(&get_manifest_key(&name), Priority::Query).await? else {
            let is_damaged = Box::pin(has_tenant_objects(bucket, &name, Priority::Query)).await?;
            return Ok(is_damaged.then_some(ListEntry::Tenant(name)));
        };
        Ok(match decode_manifest(&name, &object.bytes) {
            Ok(tombstone) if tombstone.state == ManifestState::Deleted => {
                self.tenant_context.describe_deleted_tenant(&tombstone).map(ListEntry::Deleted)
            }
            _ => Some(ListEntry::Tenant(name)),
        })
    }

    /// Lists one page of names, tombstones included.
    pub async fn list_names(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        limit: usize,
        priority: Priority,
    ) -> Result<TenantList, BucketError> {
        let cursor = cursor.and_then(|cursor| TenantName::new(cursor).ok());
        let limit = limit.clamp(1, MAX_KEYS_PER_REQUEST);
        list_tenant_page(self.cache.get_bucket(), prefix, cursor.as_ref(), limit, priority).await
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
