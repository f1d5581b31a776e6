//! Recognizes the database of a backup that has no database id, as those of build `f51facf`.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_history::backup::contains_last_request;
use lantern_log::ManifestState;

use crate::{
    Database, TENANT_CONCURRENCY, database::list_object_keys, keys::format_source_key,
    tail::read_tails,
};

/// Returns whether `source` is a later state of `backup`. One common object proves that, since keys
/// are random. Otherwise `source` must know the last request of every tenant in `backup`.
pub(crate) async fn continues_backup(source: &Database, backup: &Database) -> Result<bool> {
    let catalog = backup.read_catalog().await?.unwrap_or_default();
    let names = &catalog | &backup.list_tenants(&catalog).await?;
    let read_manifests = async |name| {
        futures::try_join!(backup.log.read_manifest(&name), source.log.read_manifest(&name))
    };
    let mut reads = stream::iter(names).map(&read_manifests).buffer_unordered(TENANT_CONCURRENCY);
    let mut pairs = Vec::new();
    while let Some((old, new)) = reads.try_next().await? {
        let Some(old) = old.filter(|old| old.state != ManifestState::Deleted) else { continue };
        let old_keys =
            BTreeSet::from_iter(list_object_keys(&old)?.iter().map(|key| format_source_key(key)));
        if let Some(new) = &new
            && !old_keys.is_disjoint(&list_object_keys(new)?)
        {
            return Ok(true);
        }
        pairs.push((old, new));
    }
    let manifests = pairs.iter().filter_map(|(_, new)| new.as_deref());
    let tails = read_tails(&source.bucket, manifests).await?;
    for (old, new) in &pairs {
        let Some(new) = new.as_ref().filter(|new| new.state != ManifestState::Deleted) else {
            return Ok(false);
        };
        if !list_object_keys(old)?.is_empty() {
            let records = tails[&new.tenant].clone()?.resolve_records(&source.bucket, new).await?;
            if !contains_last_request(&source.context, new, &records, &backup.context, old).await? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
