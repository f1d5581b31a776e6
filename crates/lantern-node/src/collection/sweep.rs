//! Reads the manifests of many tenants, and starts the work that no owner has been left to do.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lantern_api::{ApiError, TenantName};
use lantern_bucket::{BucketError, Priority};
use lantern_cluster::NodeId;
use lantern_log::{
    LogError, ManifestState, StoredManifest, StreamId, TenantPage, is_unlisted_directory,
    scan_tenant_pages, visit_tenants,
};
use lantern_run::RunError;
use lantern_tenant::{has_history, has_pins};
use serde::{Deserialize, Serialize};

use super::{Collector, REMINDER_BODY};
use crate::errors::create_retryable_error;

/// Holds the [`SweepProgress`] of an unfinished daily sweep as JSON.
const PROGRESS_KEY: &str = "cluster/sweep";

/// The progress is logged, and that of a daily sweep is stored, after this many pages.
const PAGES_PER_REPORT: u64 = 20;

#[derive(Clone, Copy)]
pub(super) enum SweepKind<'a> {
    Eviction(&'a [NodeId]),
    /// It also lists each tenant's objects, to find those that have landed late.
    Daily,
}

/// How far a sweep of all tenants has come.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SweepProgress {
    last_name: Option<TenantName>,
    tenant_count: u64,
    /// The dedicated streams from before the sweep that no manifest up to `last_name` refers to. The
    /// stored progress has no checksum, so it is no evidence that a stream is unused.
    #[serde(skip)]
    unreferenced_streams: BTreeSet<StreamId>,
    has_failed: bool,
    /// Whether a page had [`SweepResult::may_have_orphans`].
    #[serde(default)]
    may_have_orphans: bool,
    /// The UTC day, counted from 1970, on which this process started a daily sweep. A resumed sweep
    /// completes no day, because the earlier process may have stopped before the deletions of its pages.
    #[serde(skip)]
    pub day: Option<u64>,
}

impl From<BTreeSet<StreamId>> for SweepProgress {
    fn from(unreferenced_streams: BTreeSet<StreamId>) -> Self {
        Self { unreferenced_streams, ..Self::default() }
    }
}

/// The sizes of the listed objects of the tenants of one page.
pub(super) struct PageObjects {
    runs: BTreeMap<TenantName, BTreeMap<String, u64>>,
    blobs: BTreeMap<TenantName, BTreeMap<String, u64>>,
}

#[derive(Default)]
pub(super) struct SweepResult {
    tenant_count: u64,
    referenced_streams: BTreeSet<StreamId>,
    /// Whether every manifest was read or is damaged, and every tenant that needs an owner has one.
    pub is_complete: bool,
    /// Whether the search for a tenant's orphans, or the request to collect them, has failed.
    may_have_orphans: bool,
}

impl Collector {
    /// Continues the sweep at `progress`. Returns whether no tenant and no dedicated stream is left
    /// that a further sweep could collect.
    pub(super) async fn sweep_all_tenants(
        &self,
        kind: SweepKind<'_>,
        progress: &mut SweepProgress,
    ) -> Result<bool, ApiError> {
        let (bucket, is_daily) =
            (self.context.cache.get_bucket(), matches!(kind, SweepKind::Daily));
        let sweep_page = |page| self.sweep_page(page, kind).boxed();
        let mut pages = scan_tenant_pages(bucket, progress.last_name.clone(), sweep_page).boxed();
        let mut page_count = 0;
        while let Some((result, next_cursor)) =
            pages.try_next().await.map_err(create_retryable_error)?
        {
            for stream in result.referenced_streams {
                progress.unreferenced_streams.remove(&stream);
            }
            progress.has_failed |= !result.is_complete;
            progress.may_have_orphans |= result.may_have_orphans;
            (progress.last_name, page_count) = (next_cursor, page_count + 1);
            progress.tenant_count += result.tenant_count;
            if let Some(last_name) =
                progress.last_name.as_ref().filter(|_| page_count % PAGES_PER_REPORT == 1)
            {
                tracing::info!(is_daily, progress.tenant_count, %last_name, "sweeping the tenants");
                if is_daily {
                    self.store_json(PROGRESS_KEY, progress)
                        .await
                        .map_err(create_retryable_error)?;
                }
            }
        }
        if is_daily {
            let keys = [PROGRESS_KEY.to_owned()];
            bucket
                .delete_many(&keys, Priority::Background)
                .await
                .map_err(create_retryable_error)?;
        }
        // An unread manifest may refer to a live stream, which a collection would seal.
        if progress.has_failed {
            return Ok(false);
        }
        let streams = progress.unreferenced_streams.iter().copied();
        let collections = Vec::from_iter(streams.map(|id| self.context.log.collect_stream(id)));
        let results: Vec<_> = stream::iter(collections).buffer_unordered(8).collect().await;
        Ok(!progress.may_have_orphans
            && !results.iter().any(|result| matches!(result, Err(LogError::Bucket(_)))))
    }

    /// Returns the progress of the daily sweep that another process has not finished.
    pub(super) async fn read_sweep_progress(&self) -> Result<Option<SweepProgress>, BucketError> {
        let object =
            self.context.cache.get_bucket().get(PROGRESS_KEY, Priority::Background).await?;
        Ok(object.map(|object| serde_json::from_slice(&object.bytes).unwrap_or_default()))
    }

    /// Replaces the object `key` by `value` as JSON, unless another node does so at the same time.
    pub(super) async fn store_json(
        &self,
        key: &str,
        value: &impl Serialize,
    ) -> Result<(), BucketError> {
        let (bucket, priority) = (self.context.cache.get_bucket(), Priority::Checkpoint);
        let etag = bucket.get(key, priority).await?.map(|object| object.etag);
        let json = serde_json::to_vec(value).expect("a Vec accepts every write");
        bucket.compare_and_swap(key, etag.as_ref(), json.into(), priority).await.map(drop)
    }

    async fn sweep_page(
        &self,
        page: TenantPage,
        kind: SweepKind<'_>,
    ) -> Result<SweepResult, BucketError> {
        let (bucket, mut objects) = (self.context.cache.get_bucket(), None);
        if let SweepKind::Daily = kind {
            let (runs, blobs) = futures::try_join!(
                page.list_object_sizes(bucket, "runs/"),
                page.list_object_sizes(bucket, "blobs/")
            )?;
            objects = Some(PageObjects { runs, blobs });
        }
        Ok(self.sweep_tenants(page.tenants, kind, objects).await)
    }

    pub(super) async fn sweep_tenants(
        &self,
        names: Vec<TenantName>,
        kind: SweepKind<'_>,
        objects: Option<PageObjects>,
    ) -> SweepResult {
        let mut result = SweepResult {
            tenant_count: names.len() as u64,
            is_complete: true,
            ..Default::default()
        };
        let (mut unowned_tenants, mut tenants_with_orphans) = (Vec::new(), Vec::new());
        let find_sizes = |name: &TenantName| objects.as_ref()?.runs.get(name);
        let read_manifest = |name| async move {
            let read = self.context.log.scan_manifest(&name).await;
            let has_orphans = match (&read, find_sizes(&name)) {
                (Ok(Some(manifest)), Some(sizes)) if manifest.state != ManifestState::Deleted => {
                    // Nothing is deleted while a damaged history cannot tell what it needs.
                    let check = self.context.tenant_context.has_orphans(manifest, sizes.clone());
                    check.await.or_else(|error| match error {
                        RunError::Bucket(error) => Err(error),
                        _ => Ok(false),
                    })
                }
                _ => Ok(false),
            };
            (read, has_orphans)
        };
        for (read, has_orphans) in visit_tenants(names, read_manifest).boxed().await {
            let manifest = match read {
                Ok(Some(manifest)) => manifest,
                Ok(None) | Err(LogError::Corruption { .. }) => continue,
                // The tenant of a newer manifest is left to a newer node, with its stream.
                Err(_) => {
                    result.is_complete = false;
                    continue;
                }
            };
            let name = &manifest.tenant;
            let has_blobs =
                objects.as_ref().is_some_and(|objects| objects.blobs.contains_key(name));
            if manifest.state == ManifestState::Deleted {
                self.ownership.wait_for_collection_capacity().await;
                if find_sizes(name).is_some() || has_blobs {
                    self.ownership.start_tombstone_collection(&manifest);
                } else if objects.is_none()
                    || has_history(&manifest)
                    || is_unlisted_directory(name.as_str())
                {
                    self.ownership.collect_tombstone(&manifest);
                }
                continue;
            }
            if has_blobs {
                self.context.log.schedule_blob_sweep(name);
            }
            result
                .referenced_streams
                .extend(manifest.list_streams().filter(|id| id.is_dedicated()));
            // An owner is asked too, because its epoch may end without a collection.
            result.may_have_orphans |= has_orphans.is_err();
            if has_orphans.unwrap_or(false) {
                tenants_with_orphans.push(name.clone());
            }
            if self.needs_owner(&manifest, kind) {
                unowned_tenants.push(name.clone());
            }
        }
        result.is_complete &= self.checkpoint_tenants(unowned_tenants, b"").await;
        result.may_have_orphans |=
            !self.checkpoint_tenants(tenants_with_orphans, REMINDER_BODY).await;
        result
    }

    /// Returns whether the owner in `manifest` is gone, or the tenant is released although it has pins.
    fn needs_owner(&self, manifest: &StoredManifest, kind: SweepKind<'_>) -> bool {
        if manifest.binding.is_none() {
            return has_pins(&manifest.checkpoint_state);
        }
        manifest.owner.as_ref().map(|owner| NodeId(owner.instance_id)).is_some_and(|owner| {
            matches!(kind, SweepKind::Eviction(nodes) if nodes.contains(&owner))
                || self.context.cluster.get_view().find_member(owner).is_none()
        })
    }
}
