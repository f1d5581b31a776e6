//! The object that names a backup's tenants, one on each line.
//!
//! A name is added before its manifest, and has two lines until a run has stored that. Earlier
//! releases read the lines as a set, and would reject any other mark.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use lantern_api::TenantName;
use lantern_bucket::Etag;

use crate::{CATALOG_KEY, Database, database::PRIORITY};

/// Whether each tenant is unfinished.
type CatalogEntries = BTreeMap<TenantName, bool>;

fn decode_entries(bytes: &[u8]) -> Result<CatalogEntries> {
    let (text, mut entries) = (String::from_utf8_lossy(bytes), CatalogEntries::new());
    for line in text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
        let name =
            TenantName::new(line).with_context(|| format!("object {CATALOG_KEY} is damaged"))?;
        let is_repeated = entries.contains_key(&name);
        entries.insert(name, is_repeated);
    }
    Ok(entries)
}

/// Returns the names in the object [`CATALOG_KEY`], without a truncated last one.
pub fn decode_catalog(bytes: &[u8]) -> Result<BTreeSet<TenantName>> {
    Ok(decode_entries(bytes)?.into_keys().collect())
}

/// Returns the names in the object [`CATALOG_KEY`] whose first copy may be incomplete.
pub fn decode_unfinished_tenants(bytes: &[u8]) -> BTreeSet<TenantName> {
    let entries = decode_entries(bytes).into_iter().flatten();
    entries.filter_map(|(name, is_unfinished)| is_unfinished.then_some(name)).collect()
}

impl Database {
    /// Returns the tenants of this backup, or `None` if it is no backup.
    pub(crate) async fn read_catalog(&self) -> Result<Option<(BTreeSet<TenantName>, Etag)>> {
        let Some(object) = self.bucket.get(CATALOG_KEY, PRIORITY).await? else { return Ok(None) };
        Ok(Some((decode_catalog(&object.bytes)?, object.etag)))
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
        let old_entries =
            object.as_ref().map(|object| decode_entries(&object.bytes)).transpose()?;
        let mut entries = old_entries.clone().unwrap_or_default();
        update(&mut entries);
        if Some(&entries) != old_entries.as_ref() {
            let text = String::from_iter(entries.iter().map(|(name, is_unfinished)| {
                format!("{name}\n").repeat(1 + usize::from(*is_unfinished))
            }));
            let etag = object.map(|object| object.etag);
            self.replace_object(CATALOG_KEY, etag.as_ref(), text.into()).await?;
        }
        Ok(())
    }
}
