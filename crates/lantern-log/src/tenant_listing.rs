//! Which tenants a database has. Nodes, `verify` and backups all ask here.
//!
//! A manifest is stored before any other object of its tenant, and is never deleted. So a name that
//! has such an object but no manifest is a damaged tenant, and not an unused name.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use lantern_api::{TenantList, TenantName};
use lantern_bucket::{Bucket, BucketError, ListRequest, MAX_KEYS_PER_REQUEST, Priority};

use crate::{
    MANIFEST_PREFIX, get_manifest_key, parse_manifest_key,
    version_record::{VERSION_RECORD_PREFIX, has_version_record},
};

/// Each has a directory for every tenant with such objects.
const OBJECT_ROOTS: [&str; 2] = ["runs/", "blobs/"];

/// Has an empty object for each tenant whose directories a store may omit from its listings.
const NAME_PREFIX: &str = "names/";
const NAME_SUFFIX: &str = ".name";

/// The names without a listed manifest that one listing looks up at once. A backup stores the runs of
/// thousands of tenants before their manifests, so its listings can have that many.
const LOOKUP_CONCURRENCY: usize = 32;

/// Returns whether MinIO omits `directory`, with all its objects, from the listings of its parent.
pub fn is_unlisted_directory(directory: &str) -> bool {
    directory.trim_end_matches('/').ends_with("__XLDIR__")
}

/// Call before a manifest of `tenant` is created or claimed.
pub(crate) async fn ensure_listed(bucket: &Bucket, tenant: &TenantName) -> Result<(), BucketError> {
    if is_unlisted_directory(tenant.as_str()) {
        let key = format!("{NAME_PREFIX}{tenant}{NAME_SUFFIX}");
        bucket.create(&key, Bytes::new(), Priority::Log).await?;
    }
    Ok(())
}

/// Returns whether `tenant` has an object which proves that it has had a manifest. If a read after
/// this call finds none, the manifest is lost.
#[lantern_runtime::boxed_future]
pub async fn has_tenant_objects(
    bucket: &Bucket,
    tenant: &TenantName,
    priority: Priority,
) -> Result<bool, BucketError> {
    let prefixes = OBJECT_ROOTS.map(|root| format!("{root}{tenant}/"));
    let searches = prefixes.each_ref().map(|prefix| bucket.find_first_object(prefix, priority));
    let (first_keys, has_record) =
        futures::try_join!(try_join_all(searches), has_version_record(bucket, tenant, priority))?;
    Ok(has_record || first_keys.iter().any(Option::is_some))
}

/// Returns the names of all pages of [`list_tenant_page`].
pub async fn list_all_tenants(
    bucket: &Bucket,
    priority: Priority,
) -> Result<BTreeSet<TenantName>, BucketError> {
    let page = list_tenant_page(bucket, "", None, usize::MAX, priority).await?;
    Ok(page.tenants.into_iter().collect())
}

/// Returns up to `limit` names that start with `prefix` and follow `cursor` in key order: those with
/// a listed manifest, tombstones included, and those with other objects. Listings lag, so the newest
/// may be missing, and after a prefix was emptied a listed manifest may be gone.
pub async fn list_tenant_page(
    bucket: &Bucket,
    prefix: &str,
    cursor: Option<&TenantName>,
    limit: usize,
    priority: Priority,
) -> Result<TenantList, BucketError> {
    let range = NameRange { bucket, prefix, cursor, limit, priority };
    let roots = OBJECT_ROOTS.into_iter().chain([VERSION_RECORD_PREFIX]);
    let (manifests, directories, name_objects) = futures::try_join!(
        range.list_names(MANIFEST_PREFIX),
        try_join_all(roots.map(|root| range.list_names(root))),
        bucket.list(NAME_PREFIX, priority),
    )?;
    let unlisted_names = name_objects.iter().filter_map(|object| parse_name_key(&object.key));
    let unlisted_names = Vec::from_iter(unlisted_names.filter(|name| range.contains_name(name)));
    let listings = Vec::from_iter(directories.iter().chain([&manifests]));
    let candidates = listings.iter().flat_map(|listing| &listing.names).chain(&unlisted_names);
    let candidates = BTreeMap::from_iter(candidates.map(|name| (format_sort_key(name), name)));
    // A truncated listing has `limit` names, so the first `limit` candidates have no gap.
    let has_more = candidates.len() > limit || listings.iter().any(|listing| listing.is_truncated);
    let names = Vec::from_iter(candidates.into_values().take(limit).cloned());
    let next_cursor = names.last().filter(|_| has_more).map(TenantName::to_string);
    let (mut tenants, unconfirmed_names): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|name| manifests.names.contains(name));
    let lookups = stream::iter(unconfirmed_names).map(|name| async move {
        let exists = bucket.contains_key(&get_manifest_key(&name), priority).await?
            || has_tenant_objects(bucket, &name, priority).await?;
        Ok::<_, BucketError>(Vec::from_iter(exists.then_some(name)))
    });
    tenants.extend(lookups.buffer_unordered(LOOKUP_CONCURRENCY).try_concat().await?);
    tenants.sort_by_cached_key(format_sort_key);
    Ok(TenantList { tenants, next_cursor, ..TenantList::default() })
}

/// Returns the names whose manifests were last written at `min_time_seconds` or later by the store's
/// clock, and those whose manifests the store may not list. It reads no manifest.
pub async fn list_changed_tenants(
    bucket: &Bucket,
    min_time_seconds: u64,
) -> Result<BTreeSet<TenantName>, BucketError> {
    let name_objects = bucket.list(NAME_PREFIX, Priority::Scan).await?;
    let mut names =
        BTreeSet::from_iter(name_objects.iter().filter_map(|object| parse_name_key(&object.key)));
    let mut request = ListRequest::new(MANIFEST_PREFIX);
    loop {
        let page = bucket.list_page(&request, Priority::Scan).await?;
        let changed_objects = page
            .objects
            .iter()
            .filter(|object| object.modification_time_seconds >= min_time_seconds);
        names.extend(changed_objects.filter_map(|object| parse_manifest_key(&object.key)));
        request.page_token = page.next_page_token;
        if request.page_token.is_none() {
            return Ok(names);
        }
    }
}

fn parse_name_key(key: &str) -> Option<TenantName> {
    key.strip_prefix(NAME_PREFIX)?.strip_suffix(NAME_SUFFIX)?.parse().ok()
}

/// Keys have a `/` after the name, so those of `lab-1` sort before those of `lab`.
pub(crate) fn format_sort_key(name: &TenantName) -> String {
    format!("{name}/")
}

struct NameRange<'a> {
    bucket: &'a Bucket,
    prefix: &'a str,
    cursor: Option<&'a TenantName>,
    limit: usize,
    priority: Priority,
}

struct ListedNames {
    names: BTreeSet<TenantName>,
    is_truncated: bool,
}

impl NameRange<'_> {
    fn contains_name(&self, name: &TenantName) -> bool {
        name.as_str().starts_with(self.prefix)
            && Some(format_sort_key(name)) > self.cursor.map(format_sort_key)
    }

    /// Lists the names under `root` until it has `limit` of them, or all.
    async fn list_names(&self, root: &str) -> Result<ListedNames, BucketError> {
        let mut request = ListRequest {
            // `0` follows `/`, so this skips exactly the cursor's directory. Given a key inside that
            // directory, MinIO counts the keys of `NAME-…` towards `max_keys` and ends the listing.
            start_after: self.cursor.map(|cursor| format!("{root}{cursor}0")),
            groups_directories: root != MANIFEST_PREFIX,
            max_keys: self.limit.min(MAX_KEYS_PER_REQUEST),
            ..ListRequest::new(format!("{root}{}", self.prefix))
        };
        let mut names = BTreeSet::new();
        loop {
            let page = self.bucket.list_page(&request, self.priority).await?;
            let manifests =
                page.objects.iter().filter_map(|object| parse_manifest_key(&object.key));
            let directories = (page.directories.iter())
                .filter_map(|key| key.strip_prefix(root)?.strip_suffix('/')?.parse().ok());
            names.extend(manifests.chain(directories).filter(|name| self.contains_name(name)));
            request.page_token = page.next_page_token;
            if request.page_token.is_none() || names.len() >= self.limit {
                return Ok(ListedNames { names, is_truncated: request.page_token.is_some() });
            }
        }
    }
}
