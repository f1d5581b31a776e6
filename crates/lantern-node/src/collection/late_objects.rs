//! Deletes the objects whose PUTs landed after the last sweep of their tenant or stream.

use std::{sync::Arc, time::Duration};

use lantern_api::ApiError;
use lantern_bucket::Priority;

use super::{
    Collector, SWEEP_DELAY,
    sweep::{SweepKind, SweepProgress},
};
use crate::errors::create_retryable_error;

const SWEEP_PERIOD: Duration = Duration::from_secs(24 * 3600);

/// Holds the UTC day, counted from 1970, on which the last finished daily sweep started. If it is
/// missing, as after an upgrade, or damaged, a sweep is due at once.
const SWEPT_DAY_KEY: &str = "cluster/swept-day";

/// A sweep only schedules most of its deletions, which start within 135 s. A crash before this time
/// has passed repeats the sweep.
const SCHEDULED_DELETION_TIME: Duration = Duration::from_secs(200);

/// The delay after an incomplete sweep doubles this often, so a lasting failure costs a few sweeps a day.
const MAX_BACKOFF_EXPONENT: u32 = 8;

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

    /// One node sweeps whenever [`SWEPT_DAY_KEY`] has another day than the present one. Only the end
    /// of a sweep changes that object, so no restart, crash or change of the role skips a sweep.
    pub(super) async fn run_daily_sweeps(self: Arc<Self>) {
        // Both only save requests, and are valid while this node keeps the role.
        let (mut swept_day, mut progress) = (None, None);
        let mut backoff_exponent = 0;
        loop {
            tokio::time::sleep(SWEEP_DELAY).await;
            let day = self.context.runtime.get_unix_time().as_secs() / SWEEP_PERIOD.as_secs();
            if !self.is_sweeper() {
                (swept_day, progress) = (None, None);
            } else if swept_day != Some(day) {
                match Box::pin(self.run_due_sweep(day, &mut progress)).await {
                    Ok(None) => {
                        (swept_day, progress) = (None, None);
                        tokio::time::sleep(SWEEP_DELAY * ((1 << backoff_exponent) - 1)).await;
                        backoff_exponent = MAX_BACKOFF_EXPONENT.min(backoff_exponent + 1);
                    }
                    Ok(new_day) => (swept_day, progress, backoff_exponent) = (new_day, None, 0),
                    Err(error) => {
                        tracing::warn!(%error, "cannot sweep the objects that landed late")
                    }
                }
            }
        }
    }

    /// Finishes the sweep at `progress` or at the stored progress, or else that of `day` if it is due.
    /// Returns the day on which the last finished sweep started, or `None` if another sweep may be due.
    async fn run_due_sweep(
        &self,
        day: u64,
        progress: &mut Option<SweepProgress>,
    ) -> Result<Option<u64>, ApiError> {
        if progress.is_none() {
            *progress = self.read_sweep_progress().await.map_err(create_retryable_error)?;
        }
        let progress = match progress {
            Some(progress) => progress,
            None if self.read_swept_day().await? == Some(day) => return Ok(Some(day)),
            None => progress.insert(self.start_daily_sweep(day).await?),
        };
        if !self.sweep_all_tenants(SweepKind::Daily, progress).await? {
            tracing::warn!(
                "the daily sweep could not visit every tenant and stream, and will be repeated"
            );
            return Ok(None);
        }
        if let Some(day) = progress.day {
            tokio::time::sleep(SCHEDULED_DELETION_TIME).await;
            self.store_json(SWEPT_DAY_KEY, &day).await.map_err(create_retryable_error)?;
        }
        Ok(progress.day)
    }

    async fn read_swept_day(&self) -> Result<Option<u64>, ApiError> {
        let read = self.context.cache.get_bucket().get(SWEPT_DAY_KEY, Priority::Background);
        let object = read.await.map_err(create_retryable_error)?;
        Ok(object.and_then(|object| serde_json::from_slice(&object.bytes).ok()))
    }

    async fn start_daily_sweep(&self, day: u64) -> Result<SweepProgress, ApiError> {
        let mut streams = self.context.log.list_streams().await.map_err(create_retryable_error)?;
        // Unlike a collection, a stream's sweep seals nothing, so it includes those of members.
        streams.iter().for_each(|id| self.context.log.schedule_stream_sweep(*id));
        self.adopt_lost_streams().await?;
        self.delete_unused_rosters().await.map_err(create_retryable_error)?;
        streams.retain(|id| id.is_dedicated());
        let mut progress = SweepProgress::from(streams);
        progress.day = Some(day);
        Ok(progress)
    }
}
