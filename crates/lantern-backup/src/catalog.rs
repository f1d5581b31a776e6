//! The object that names a backup's tenants, one on each line.
//!
//! A name is added before its manifest, and has two lines until a run has stored that.
//!
//! A listing completes a catalog that is damaged or lost, and the next run rewrites it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use lantern_api::TenantName;
use lantern_log::{get_manifest_key, has_tenant_objects};

use crate::{CATALOG_KEY, Database, LEGACY_RECORD_KEY, RECORD_KEY, database::PRIORITY};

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

/// Returns whether the lines of `left` and those of `right` have the same bytes except one. It
/// ignores their order, which a changed, a joined or a split line does not keep.
fn differ_in_one_byte(left: &BTreeSet<TenantName>, right: &BTreeSet<TenantName>) -> bool {
    let mut differences = [0_i64; 256];
    for (names, increment) in [(left, 1), (right, -1)] {
        for byte in names.iter().flat_map(|name| name.as_str().bytes().chain([b'\n'])) {
            differences[usize::from(byte)] += increment;
        }
    }
    let nonzero = Vec::from_iter(differences.into_iter().filter(|difference| *difference != 0));
    matches!(nonzero[..], [1, -1] | [-1, 1])
}

impl Database {
    /// Returns the names that damage has put into the catalog in place of some of `listed_names`.
    /// No run removes a tenant's name, so only damage makes the catalog lack one with a manifest.
    pub(crate) async fn find_changed_names(
        &self,
        catalog: &BTreeSet<TenantName>,
        listed_names: &BTreeSet<TenantName>,
    ) -> Result<BTreeSet<TenantName>> {
        let (mut missing_names, mut unknown_names) = (BTreeSet::new(), BTreeSet::new());
        if listed_names.is_subset(catalog) || catalog.is_subset(listed_names) {
            return Ok(unknown_names);
        }
        // A run may have added listed names since `catalog` was read.
        let catalog = self.read_catalog().await?.unwrap_or_default();
        // Any other record of a name makes it an unfinished or a lost tenant.
        let finished_names = &catalog - &self.read_unfinished_tenants().await?;
        let (versions, _) = self.read_versions().await?;
        for name in &finished_names - listed_names {
            if !versions.contains_tenant(&name)
                && !self.contains_key(&get_manifest_key(&name)).await?
                && !has_tenant_objects(&self.bucket, &name, PRIORITY).await?
            {
                unknown_names.insert(name);
            }
        }
        for name in listed_names - &catalog {
            if !unknown_names.is_empty() && self.contains_key(&get_manifest_key(&name)).await? {
                missing_names.insert(name);
            }
        }
        Ok(if differ_in_one_byte(&unknown_names, &missing_names) {
            unknown_names
        } else {
            BTreeSet::new()
        })
    }

    /// Creates the catalog, or rewrites it without its invalid lines and changed names.
    pub(crate) async fn repair_catalog(&self, catalog: &BTreeSet<TenantName>) -> Result<()> {
        let changed_names =
            self.find_changed_names(catalog, &self.list_tenants(catalog).await?).await?;
        self.update_catalog(|entries| {
            entries.retain(|name, is_unfinished| *is_unfinished || !changed_names.contains(name));
        })
        .await
    }

    /// Returns the tenants of this backup, or `None` if it is no backup.
    pub(crate) async fn read_catalog(&self) -> Result<Option<BTreeSet<TenantName>>> {
        Ok(match self.bucket.get(CATALOG_KEY, PRIORITY).await? {
            Some(object) => Some(decode_catalog(&object.bytes)),
            None => (self.contains_key(RECORD_KEY).await?
                || self.contains_key(LEGACY_RECORD_KEY).await?)
                .then(BTreeSet::new),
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
        self.ensure_content(CATALOG_KEY, object, text.into()).await
    }
}
