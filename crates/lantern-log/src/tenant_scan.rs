//! Visits every tenant of a database, in memory that does not grow with their number.
//!
//! A scan lists the names in pages of 1,000, and works on three pages at once, so that neither a
//! listing nor the slowest read of a page leaves the bucket idle. Pages finish in the order of their
//! names. A job that stores the `next_cursor` of a finished page can therefore resume there.
//!
//! The reads have [`Priority::Scan`], which bounds them to a part of the bucket's read limit, and
//! which yields to the log when the store throttles.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use lantern_api::TenantName;
use lantern_bucket::{
    Bucket, BucketError, ListRequest, MAX_KEYS_PER_REQUEST, Priority, SCAN_CONCURRENCY,
};

use crate::{Log, LogError, StoredManifest, list_tenant_page, tenant_listing::format_sort_key};

const PAGE_CONCURRENCY: usize = 3;

/// The names after `cursor` and up to `next_cursor`, those of tombstones included.
pub struct TenantPage {
    cursor: Option<TenantName>,
    pub tenants: Vec<TenantName>,
    /// It is `None` on the last page.
    pub next_cursor: Option<TenantName>,
}

impl TenantPage {
    /// Lists the sizes of the objects under `root`, such as `runs/`, of each name in this page's range.
    pub async fn list_object_sizes(
        &self,
        bucket: &Bucket,
        root: &str,
    ) -> Result<BTreeMap<TenantName, BTreeMap<String, u64>>, BucketError> {
        let last_sort_key = self.next_cursor.as_ref().map(format_sort_key);
        // `0` follows `/`, so this skips exactly the cursor's directory.
        let start_after = self.cursor.as_ref().map(|cursor| format!("{root}{cursor}0"));
        let mut request = ListRequest { start_after, ..ListRequest::new(root) };
        let mut sizes = BTreeMap::<TenantName, BTreeMap<String, u64>>::new();
        loop {
            let page = bucket.list_page(&request, Priority::Scan).await?;
            for object in page.objects {
                let Some(Ok(tenant)) = object.key.split('/').nth(1).map(str::parse) else {
                    continue;
                };
                if last_sort_key.as_ref().is_some_and(|last| format_sort_key(&tenant) > *last) {
                    return Ok(sizes);
                }
                sizes.entry(tenant).or_default().insert(object.key, object.size);
            }
            request.page_token = page.next_page_token;
            if request.page_token.is_none() {
                return Ok(sizes);
            }
        }
    }
}

/// Runs `process_page` for each page of the names after `cursor`, and yields its output with the
/// page's `next_cursor`. The consumer should wait for little else, since that pauses the reads.
pub fn scan_tenant_pages<T, E: From<BucketError>, F: Future<Output = Result<T, E>>>(
    bucket: &Bucket,
    cursor: Option<TenantName>,
    process_page: impl Fn(TenantPage) -> F,
) -> impl Stream<Item = Result<(T, Option<TenantName>), E>> {
    let pages = stream::try_unfold(Some(cursor), move |cursor| async move {
        let Some(cursor) = cursor else { return Ok::<_, E>(None) };
        let list =
            list_tenant_page(bucket, "", cursor.as_ref(), MAX_KEYS_PER_REQUEST, Priority::Scan);
        let list = list.await?;
        let next_cursor = list.next_cursor.map(|name| name.parse().expect("a cursor is a name"));
        let page = TenantPage { cursor, tenants: list.tenants, next_cursor: next_cursor.clone() };
        Ok(Some((page, next_cursor.map(Some))))
    });
    let outputs = pages.map_ok(move |page| {
        let (next_cursor, output) = (page.next_cursor.clone(), process_page(page));
        async move { Ok((output.await?, next_cursor)) }
    });
    outputs.try_buffered(PAGE_CONCURRENCY)
}

/// Runs `visit` for each of `tenants` with the concurrency of a scan, and returns the outputs in the
/// same order. One slow visit delays no other.
pub async fn visit_tenants<T, F: Future<Output = T>>(
    tenants: Vec<TenantName>,
    visit: impl Fn(TenantName) -> F,
) -> Vec<T> {
    let visits = tenants.into_iter().enumerate().map(|(index, tenant)| {
        let output = visit(tenant);
        async move { (index, output.await) }
    });
    let mut outputs: Vec<_> =
        stream::iter(visits).buffer_unordered(SCAN_CONCURRENCY).collect().await;
    outputs.sort_unstable_by_key(|(index, _)| *index);
    outputs.into_iter().map(|(_, output)| output).collect()
}

impl Log {
    /// Like [`Self::read_manifest`], for a job that reads the manifests of many tenants.
    #[lantern_runtime::boxed_future]
    pub async fn scan_manifest(
        &self,
        tenant: &TenantName,
    ) -> Result<Option<StoredManifest>, LogError> {
        self.0.store.read_manifest(tenant, Priority::Scan).await
    }
}
