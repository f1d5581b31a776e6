//! The object that names a backup's tenants, one on each line.
//!
//! A name is added before its manifest, and has two lines until a run has stored that. Earlier
//! releases read the lines as a set, and would reject any other mark.
//!
//! A listing completes a catalog that is damaged or lost, and the next run rewrites it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use lantern_api::TenantName;

use crate::{CATALOG_KEY, Database, RECORD_KEY, database::PRIORITY};

/// Whether each tenant is unfinished.
type CatalogEntries = BTreeMap<TenantName, bool>;

fn decode_entries(bytes: &[u8]) -> CatalogEntries {
    let (text, mut entries) = (String::from_utf8_lossy(bytes), CatalogEntries::new());
    for line in text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
        let Ok(name) = TenantName::new(line) else { continue };
        let is_repeated = entries.contains_key(&name);
        entries.insert(name, is_repeated);
    }
    entries
}

/// Returns the names in the object [`CATALOG_KEY`], without invalid lines or a truncated last one.
pub fn decode_catalog(bytes: &[u8]) -> BTreeSet<TenantName> {
    decode_entries(bytes).into_keys().collect()
}

/// Returns the names in the object [`CATALOG_KEY`] whose first copy may be incomplete.
pub fn decode_unfinished_tenants(bytes: &[u8]) -> BTreeSet<TenantName> {
    let entries = decode_entries(bytes).into_iter();
    entries.filter_map(|(name, is_unfinished)| is_unfinished.then_some(name)).collect()
}

impl Database {
    /// Returns the tenants of this backup, or `None` if it is no backup.
    pub(crate) async fn read_catalog(&self) -> Result<Option<BTreeSet<TenantName>>> {
        Ok(match self.bucket.get(CATALOG_KEY, PRIORITY).await? {
            Some(object) => Some(decode_catalog(&object.bytes)),
            None => self.contains_key(RECORD_KEY).await?.then(BTreeSet::new),
        })
    }

    /// Returns the tenants whose first copy to this backup may be incomplete.
    pub(crate) async fn read_unfinished_tenants(&self) -> Result<BTreeSet<TenantName>> {
        let object = self.bucket.get(CATALOG_KEY, PRIORITY).await?;
        Ok(object.map(|object| decode_unfinished_tenants(&object.bytes)).unwrap_or_default())
    }

    /// Adds those of `new_names` that this backup lacks, as unfinished.
    pub(crate) async fn extend_catalog(&self, new_names: BTreeSet<TenantName>) -> Result<()> {
        self.update_catalog(|entries| {
            for name in new_names {
                entries.entry(name).or_insert(true);
            }
        })
        .await
    }

    /// Records that this backup has the manifests of `names`.
    pub(crate) async fn mark_finished(&self, names: Vec<TenantName>) -> Result<()> {
        self.update_catalog(|entries| entries.extend(names.into_iter().map(|name| (name, false))))
            .await
    }

    /// Records that this backup has no copy of `names`.
    pub(crate) async fn mark_unfinished(&self, names: BTreeSet<TenantName>) -> Result<()> {
        self.update_catalog(|entries| entries.extend(names.into_iter().map(|name| (name, true))))
            .await
    }

    async fn update_catalog(&self, update: impl FnOnce(&mut CatalogEntries)) -> Result<()> {
        let object = self.bucket.get(CATALOG_KEY, PRIORITY).await?;
        let mut entries =
            object.as_ref().map(|object| decode_entries(&object.bytes)).unwrap_or_default();
        update(&mut entries);
        let text = String::from_iter(entries.iter().map(|(name, is_unfinished)| {
            format!("{name}\n").repeat(1 + usize::from(*is_unfinished))
        }));
        if object.as_ref().is_none_or(|object| object.bytes != text) {
            let etag = object.map(|object| object.etag);
            self.replace_object(CATALOG_KEY, etag.as_ref(), text.into()).await?;
        }
        Ok(())
    }
}
