//! Lists all tenants or all runs of a database in several ranges at once.
//!
//! Each page of a listing needs the previous one, so a million names take 1,000 round trips, and a
//! backup lists five times. Names that the caller already knows, such as those of the catalog, divide
//! the key space into ranges of about equal size. The ranges cover every key whatever those names
//! are, so a wrong or a missing name costs time and never hides a key.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::try_join_all;
use lantern_api::TenantName;
use lantern_bucket::{ListRequest, MAX_KEYS_PER_REQUEST};
use lantern_log::list_tenant_page;

use crate::{Database, database::PRIORITY};

const RUN_PREFIX: &str = "runs/";
const MAX_RANGE_COUNT: usize = 16;

/// The last page of a range overlaps the next range, which adds at most a fifth to the requests.
const MIN_RANGE_NAME_COUNT: usize = 5 * MAX_KEYS_PER_REQUEST;

/// The names after `cursor` and up to `last_name`, in the order of their keys. `None` is unbounded.
struct NameRange<'a> {
    cursor: Option<&'a TenantName>,
    last_name: Option<&'a TenantName>,
}

/// Returns a string that follows the keys in the directory of `name`, and precedes those of later
/// names, since `0` follows `/`.
fn format_directory_end(name: &TenantName) -> String {
    format!("{name}0")
}

/// Returns ranges that cover all names, with an equal share of `known_names` in each.
fn split_names(known_names: &BTreeSet<TenantName>) -> Vec<NameRange<'_>> {
    let range_count = (known_names.len() / MIN_RANGE_NAME_COUNT).clamp(1, MAX_RANGE_COUNT);
    let range_size = known_names.len().div_ceil(range_count).max(1);
    let mut bounds = Vec::from_iter(known_names.iter().step_by(range_size).skip(1).map(Some));
    // The keys of `lab-1` sort before those of `lab`.
    bounds.sort_by_key(|name| name.map(format_directory_end));
    let cursors = [None].into_iter().chain(bounds.clone());
    let ranges = cursors.zip(bounds.into_iter().chain([None]));
    ranges.map(|(cursor, last_name)| NameRange { cursor, last_name }).collect()
}

impl Database {
    /// Returns the listed tenants. `known_names` only divide the listing.
    pub(crate) async fn list_tenants(
        &self,
        known_names: &BTreeSet<TenantName>,
    ) -> Result<BTreeSet<TenantName>> {
        let listings = split_names(known_names).into_iter().map(|range| self.list_range(range));
        Ok(try_join_all(listings).await?.into_iter().flatten().collect())
    }

    /// The result may also have names that follow `range`.
    async fn list_range(&self, range: NameRange<'_>) -> Result<Vec<TenantName>> {
        let (mut cursor, mut names) = (range.cursor.cloned(), Vec::new());
        let end = range.last_name.map(format_directory_end);
        let limit = if end.is_some() { MAX_KEYS_PER_REQUEST } else { usize::MAX };
        loop {
            let page = list_tenant_page(&self.bucket, "", cursor.as_ref(), limit, PRIORITY).await?;
            names.extend(page.tenants);
            cursor = page.next_cursor.as_deref().map(TenantName::new).transpose()?;
            let Some(position) = cursor.as_ref().map(format_directory_end) else {
                return Ok(names);
            };
            if end.as_ref().is_some_and(|end| position >= *end) {
                return Ok(names);
            }
        }
    }

    /// Returns the listed keys of all runs and dead marks. `known_names` only divide the listing.
    pub(crate) async fn list_run_keys(
        &self,
        known_names: &BTreeSet<TenantName>,
    ) -> Result<BTreeSet<String>> {
        let listings = split_names(known_names).into_iter().map(|range| self.list_runs(range));
        Ok(try_join_all(listings).await?.into_iter().flatten().collect())
    }

    /// The result may also have keys that follow `range`.
    async fn list_runs(&self, range: NameRange<'_>) -> Result<Vec<String>> {
        let format_key = |name| format!("{RUN_PREFIX}{}", format_directory_end(name));
        let (start_after, end) = (range.cursor.map(format_key), range.last_name.map(format_key));
        let mut request = ListRequest { start_after, ..ListRequest::new(RUN_PREFIX) };
        let mut keys = Vec::new();
        loop {
            let page = self.bucket.list_page(&request, PRIORITY).await?;
            keys.extend(page.objects.into_iter().map(|object| object.key));
            request.page_token = page.next_page_token;
            if request.page_token.is_none() || (end.is_some() && keys.last() >= end.as_ref()) {
                return Ok(keys);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use lantern_bucket::{FaultProfile, MemoryBucket};
    use lantern_log::get_manifest_key;
    use lantern_runtime::Runtime;
    use tokio::time::timeout;

    use super::*;

    /// Returns names whose order differs from that of their keys.
    fn create_names(indexes: std::ops::Range<usize>) -> BTreeSet<TenantName> {
        let format_names = |index| ["", "-1", ".2", "0", "0-1"].map(|end| format!("t{index}{end}"));
        indexes.flat_map(format_names).map(|name| name.parse().unwrap()).collect()
    }

    #[lantern_virtual_time::test]
    async fn divided_listings_have_every_key_whatever_names_are_known() {
        let (store, runtime) =
            (MemoryBucket::new(FaultProfile::NONE, 1), Runtime::new_simulated(1));
        let names = create_names(0..4000);
        for name in &names {
            for key in [get_manifest_key(name), format!("runs/{name}/1"), format!("runs/{name}")] {
                store.overwrite_object(&key, Some(Bytes::new()));
            }
        }
        let expected_keys = BTreeSet::from_iter(store.inspect_keys(RUN_PREFIX));
        let database = Database::new(store.open_bucket(&runtime), &runtime);
        let cases = [(0..0, 1), (0..4000, 3), (1..4003, 3), (3000..5500, 2), (2000..22_000, 16)];
        for (indexes, expected_range_count) in cases {
            let known_names = create_names(indexes);
            assert_eq!(split_names(&known_names).len(), expected_range_count);
            assert!(database.list_tenants(&known_names).await.unwrap() == names);
            assert!(database.list_run_keys(&known_names).await.unwrap() == expected_keys);
        }
    }

    /// An interrupted run leaves the runs of up to 5,000 tenants without their manifests.
    #[lantern_virtual_time::test]
    async fn names_without_a_manifest_are_looked_up_concurrently() {
        let store = MemoryBucket::new(FaultProfile::STANDARD, 1);
        let (runtime, names) = (Runtime::new_simulated(1), create_names(0..200));
        for name in &names {
            store.overwrite_object(&format!("runs/{name}/1"), Some(Bytes::new()));
        }
        tokio::time::sleep(Duration::from_secs(6)).await;
        let database = Database::new(store.open_bucket(&runtime), &runtime);
        // One lookup after the other takes over 150 s of virtual time, and 32 at once about 7 s.
        let no_names = BTreeSet::new();
        let listing = timeout(Duration::from_secs(40), database.list_tenants(&no_names));
        assert!(listing.await.unwrap().unwrap() == names);
    }
}
