//! Answers the requests for the list of tenants.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_api::{ApiError, DeletedTenant, Gate, TenantList, TenantName};
use lantern_bucket::{BucketError, MAX_KEYS_PER_REQUEST, Priority, SCAN_CONCURRENCY};
use lantern_log::{
    ManifestState, format::decode_manifest, get_manifest_key, has_tenant_objects, list_tenant_page,
    visit_tenants,
};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{context::NodeContext, errors::create_retryable_error};

/// This many listings of one selection of tenants run at once.
const SELECTION_CONCURRENCY: usize = 8;

/// A listing that has not started after this time is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// Bounds the bucket requests and the memory of listings. Each selection of tenants has its own
/// queue, so one token's listings get no other token's refused.
pub(crate) struct ListingLimiter {
    selection_permits: Mutex<BTreeMap<Selection, Weak<Semaphore>>>,
    read_permits: Semaphore,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Selection {
    Prefix(String),
    FirstName(Option<TenantName>),
}

impl Default for ListingLimiter {
    fn default() -> Self {
        let read_permits = Semaphore::new(SCAN_CONCURRENCY);
        Self { selection_permits: Mutex::default(), read_permits }
    }
}

impl ListingLimiter {
    async fn admit_listing(&self, selection: Selection) -> Result<OwnedSemaphorePermit, ApiError> {
        let permits = {
            let mut selection_permits = self.selection_permits.lock();
            selection_permits.retain(|_, permits| permits.strong_count() > 0);
            let permits = (selection_permits.get(&selection).and_then(Weak::upgrade))
                .unwrap_or_else(|| Arc::new(Semaphore::new(SELECTION_CONCURRENCY)));
            selection_permits.insert(selection, Arc::downgrade(&permits));
            permits
        };
        match timeout(QUEUE_TIMEOUT, permits.acquire_owned()).await {
            Ok(permit) => Ok(permit.expect("the semaphore is never closed")),
            Err(_elapsed) => Err(ApiError::overloaded(
                Gate::BucketReads,
                format!("{SELECTION_CONCURRENCY} listings of these tenants are already running"),
            )),
        }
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
        let cursor = cursor.map(TenantName::new).transpose();
        let cursor = cursor.map_err(|error| error.with_location("cursor"))?;
        if !prefix.is_empty() && TenantName::new(prefix).is_err() {
            return Ok(TenantList::default());
        }
        let _permit = self.listing_limiter.admit_listing(Selection::Prefix(prefix.into())).await?;
        let (bucket, limit) = (self.cache.get_bucket(), limit.clamp(1, MAX_KEYS_PER_REQUEST));
        let page = list_tenant_page(bucket, prefix, cursor.as_ref(), limit, Priority::Query);
        let page = Box::pin(page).await;
        let TenantList { tenants, next_cursor, .. } = page.map_err(create_retryable_error)?;
        Ok(TenantList { next_cursor, ..self.read_list_entries(tenants).await? })
    }

    /// Returns those of `names` that exist, with the restorable ones apart.
    pub async fn list_named_tenants(&self, names: Vec<TenantName>) -> Result<TenantList, ApiError> {
        let selection = Selection::FirstName(names.first().cloned());
        let _permit = self.listing_limiter.admit_listing(selection).await?;
        self.read_list_entries(names).await
    }

    async fn read_list_entries(&self, names: Vec<TenantName>) -> Result<TenantList, ApiError> {
        let has_failed = AtomicBool::new(false);
        let read_entry = |name| async {
            // Each read may be retried for 30 s, so a failed listing starts no further one.
            let entry =
                if has_failed.load(Relaxed) { Ok(None) } else { self.read_list_entry(name).await };
            entry.inspect_err(|_| has_failed.store(true, Relaxed))
        };
        let mut list = TenantList::default();
        for entry in visit_tenants(names, read_entry).await {
            match entry.map_err(create_retryable_error)? {
                Some(ListEntry::Tenant(name)) => list.tenants.push(name),
                Some(ListEntry::Deleted(tenant)) => list.deleted_tenants.push(tenant),
                None => {}
            }
        }
        Ok(list)
    }

    /// A tenant whose manifest is damaged, lost or unreadable is listed, and its requests report that.
    async fn read_list_entry(&self, name: TenantName) -> Result<Option<ListEntry>, BucketError> {
        let _permit = self.listing_limiter.read_permits.acquire().await;
        let bucket = self.cache.get_bucket();
        let key = get_manifest_key(&name);
        let read = bucket.get(&key, Priority::Scan);
        let Some(result) = bucket.await_unless_unreadable(&key, Priority::Scan, read).await else {
            return Ok(Some(ListEntry::Tenant(name)));
        };
        let Some(object) = result? else {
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
}
