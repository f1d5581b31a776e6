//! Deletes the objects whose PUTs landed after the last sweep of their tenant or stream.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use lantern_api::{ApiError, TenantName};
use lantern_bucket::Priority;
use lantern_log::ManifestState;

use super::{CHECKPOINT_CONCURRENCY, Collector, SWEEP_DELAY};
use crate::errors::create_retryable_error;

const SWEEP_PERIOD: Duration = Duration::from_secs(24 * 3600);

/// Shorter than [`SWEEP_DELAY`], for which the member list names a former member or its stream.
const DEPARTURE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const CHECKS_PER_BLOB_SWEEP: u64 = 3;

/// The sweeps go on for this many checks, which outlasts the 15 minutes for which S3 accepts a
/// signed PUT, and the lag of listings.
const BLOB_SWEEP_CHECK_COUNT: u64 = 18;

impl Collector {
    /// Only a blob's sender knows of its abandoned PUTs, so one node sweeps all blobs for a while
    /// after a member has left or has been evicted.
    pub(super) async fn run_blob_sweeps(self: Arc<Self>) {
        let mut last_sweep_index = 0;
        for check_index in 1_u64.. {
            tokio::time::sleep(DEPARTURE_CHECK_INTERVAL).await;
            let view = self.context.cluster.get_view();
            if !view.evicted_nodes.is_empty() || !view.orphaned_streams.is_empty() {
                last_sweep_index = check_index + BLOB_SWEEP_CHECK_COUNT;
            }
            if check_index <= last_sweep_index
                && check_index.is_multiple_of(CHECKS_PER_BLOB_SWEEP)
                && view.choose_home("sweep") == Some(self.context.get_local())
                && let Err(error) = self.context.log.sweep_all_blobs().await
            {
                tracing::warn!(%error, "cannot sweep the blobs of former members");
            }
        }
    }

    /// One node sweeps at the start of each UTC day, so restarts do not postpone it.
    pub(super) async fn run_daily_sweeps(self: Arc<Self>) {
        let get_period = || self.context.runtime.get_unix_time().as_secs() / SWEEP_PERIOD.as_secs();
        let mut swept_period = get_period();
        loop {
            tokio::time::sleep(SWEEP_DELAY).await;
            let (period, view) = (get_period(), self.context.cluster.get_view());
            if period != swept_period
                && view.choose_home("sweep") == Some(self.context.get_local())
                && let Err(error) = self.collect_late_objects().await
            {
                tracing::warn!(%error, "cannot sweep the objects that landed late");
                continue;
            }
            swept_period = period;
        }
    }

    async fn list_tenants_with_objects(
        &self,
        prefix: &str,
    ) -> Result<BTreeSet<TenantName>, ApiError> {
        let objects = self.context.cache.get_bucket().list(prefix, Priority::Background).await;
        let objects = objects.map_err(create_retryable_error)?;
        Ok(objects.iter().filter_map(|object| object.key.split('/').nth(1)?.parse().ok()).collect())
    }

    async fn collect_late_objects(&self) -> Result<(), ApiError> {
        let tenants_with_runs = self.list_tenants_with_objects("runs/").await?;
        let tenants_with_blobs = self.list_tenants_with_objects("blobs/").await?;
        let tenants = Vec::from_iter(&tenants_with_runs | &tenants_with_blobs);
        let manifests = self.context.read_manifests(&tenants, CHECKPOINT_CONCURRENCY).await;
        for manifest in manifests.iter().flatten().flatten() {
            if manifest.state == ManifestState::Deleted {
                self.ownership.start_tombstone_collection(manifest);
            } else if tenants_with_blobs.contains(&manifest.tenant) {
                self.context.log.schedule_blob_sweep(&manifest.tenant);
            }
        }
        // The collections below seal, so they omit the streams of members and of open tenants.
        let streams = self.context.log.list_streams().await.map_err(create_retryable_error)?;
        streams.into_iter().for_each(|id| self.context.log.schedule_stream_sweep(id));
        self.adopt_lost_streams().await?;
        self.sweep_manifests(&[]).await.map(drop).map_err(create_retryable_error)
    }
}
