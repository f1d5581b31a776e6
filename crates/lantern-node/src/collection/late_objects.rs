//! Deletes the objects whose PUTs landed after the last sweep of their tenant or stream.

use std::{sync::Arc, time::Duration};

use lantern_api::ApiError;

use super::{
    Collector, SWEEP_DELAY,
    sweep::{SweepKind, SweepProgress},
};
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
                && self.is_sweeper()
                && let Err(error) = self.context.log.sweep_all_blobs().await
            {
                tracing::warn!(%error, "cannot sweep the blobs of former members");
            }
        }
    }

    /// One node sweeps at the start of each UTC day, so restarts do not postpone it. After an error it
    /// resumes the sweep, and so does the node that takes its role.
    pub(super) async fn run_daily_sweeps(self: Arc<Self>) {
        let get_period = || self.context.runtime.get_unix_time().as_secs() / SWEEP_PERIOD.as_secs();
        let (mut swept_period, mut was_sweeper, mut progress) = (get_period(), false, None);
        loop {
            tokio::time::sleep(SWEEP_DELAY).await;
            let period = get_period();
            if !self.is_sweeper() {
                (swept_period, was_sweeper, progress) = (period, false, None);
                continue;
            }
            let sweep = async {
                if !was_sweeper {
                    progress = self.read_sweep_progress().await.map_err(create_retryable_error)?;
                    was_sweeper = true;
                }
                if progress.is_none() && period != swept_period {
                    (progress, swept_period) = (Some(self.start_daily_sweep().await?), period);
                }
                if let Some(progress) = &mut progress {
                    self.sweep_all_tenants(SweepKind::Daily, progress).await?;
                }
                Ok::<_, ApiError>(())
            };
            match Box::pin(sweep).await {
                Ok(()) => progress = None,
                Err(error) => tracing::warn!(%error, "cannot sweep the objects that landed late"),
            }
        }
    }

    async fn start_daily_sweep(&self) -> Result<SweepProgress, ApiError> {
        let mut streams = self.context.log.list_streams().await.map_err(create_retryable_error)?;
        // Unlike a collection, a stream's sweep seals nothing, so it includes those of members.
        streams.iter().for_each(|id| self.context.log.schedule_stream_sweep(*id));
        self.adopt_lost_streams().await?;
        self.delete_unused_rosters().await.map_err(create_retryable_error)?;
        streams.retain(|id| id.is_dedicated());
        Ok(streams.into())
    }
}
