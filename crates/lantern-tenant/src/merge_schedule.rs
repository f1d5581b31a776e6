//! When a tenant merges: not just after it is opened, sparingly while it is being written, and down
//! to the settled dead fraction once it is idle.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_scheduler::Class;

use crate::{
    CompactionPolicy, TenantContext,
    checkpoint::Checkpoint,
    cleaning_threshold::TenantConditions,
    engine::{Engine, View},
    error::Result,
    policy::RunSize,
};

pub(crate) struct MergeSchedule {
    /// The time before which only a high run count starts a merge.
    start_time: Duration,
    /// The record count with which the tenant was last found idle.
    idle_record_count: Option<u64>,
    /// Without `is_idle` and `cache_fill`, which are computed on use.
    conditions: TenantConditions,
    /// The size of the checkpoint's runs, as a share of the node's total.
    /// This tenant's part of `node_run_bytes`.
    run_bytes: u64,
    node_run_bytes: Arc<AtomicU64>,
}

impl Drop for MergeSchedule {
    fn drop(&mut self) {
        self.node_run_bytes.fetch_sub(self.run_bytes, Relaxed);
    }
}

impl MergeSchedule {
    pub fn new(context: &TenantContext, view: &View) -> Self {
        let runtime = &context.store.runtime;
        let has_runs = !view.snapshot.get_part_statistics().is_empty();
        let delay = if has_runs { context.options.initial_merge_delay } else { Duration::ZERO };
        let jitter = 2.0 * runtime.random_fraction() - 1.0;
        let mut schedule = Self {
            start_time: runtime.now() + delay,
            idle_record_count: None,
            conditions: TenantConditions { jitter, ..Default::default() },
            run_bytes: 0,
            node_run_bytes: context.counters.run_bytes.clone(),
        };
        schedule.record_runs(view);
        schedule
    }

    /// Call with each new `view` of the checkpoint.
    pub fn record_runs(&mut self, view: &View) {
        let parts = view.snapshot.get_part_statistics();
        let sizes = parts.iter().map(|part| part.summary.byte_count);
        let old_bytes = std::mem::replace(&mut self.run_bytes, sizes.fold(0, u64::saturating_add));
        self.node_run_bytes.fetch_add(self.run_bytes.wrapping_sub(old_bytes), Relaxed);
        let live_sizes = parts.iter().map(|part| RunSize::estimate(part, 0).get_live_data_bytes());
        self.conditions.live_bytes = live_sizes.fold(0, u64::saturating_add);
    }

    /// Call before selecting the merges of a checkpoint that has `record_bytes` of records.
    pub fn record_checkpoint(&mut self, record_bytes: u64) {
        self.conditions.checkpoint_record_bytes = record_bytes;
    }

    /// Leaves the merges that are due to the next epoch.
    pub fn defer_merges(&mut self) {
        self.start_time = Duration::MAX;
    }
}

impl Engine {
    pub fn are_merges_deferred(&self, checkpoint: &Checkpoint) -> bool {
        self.get_runtime().now() < checkpoint.schedule.start_time
    }

    /// Returns whether the tenant has had no record for `settle_delay`.
    pub fn is_idle(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.schedule.idle_record_count == Some(self.state.lock().record_count)
    }

    /// Returns the compaction policy for the present conditions of the tenant and its node.
    pub fn get_policy(&self, checkpoint: &Checkpoint) -> CompactionPolicy {
        let (options, schedule) = (&self.context.options, &checkpoint.schedule);
        options.compaction.apply_conditions(TenantConditions {
            is_idle: self.is_idle(checkpoint),
            cache_fill: schedule.node_run_bytes.load(Relaxed) as f64
                / options.cache_capacity_bytes.max(1) as f64,
            ..schedule.conditions
        })
    }

    /// Starts the task that settles the tenant once in each period without records.
    pub fn start_settling(self: &Arc<Self>) {
        // The jitter spreads the merges of tenants whose traffic ends at the same time.
        let factor = 1.0 + self.get_runtime().random_fraction() / 4.0;
        let interval = self.context.options.settle_delay.mul_f64(factor);
        let engine = self.clone();
        self.spawn_task::<()>(Class::Log, async move {
            let mut previous_count = engine.state.lock().record_count;
            let mut settled_count = None;
            loop {
                tokio::time::sleep(interval).await;
                let record_count = engine.state.lock().record_count;
                if record_count == previous_count && settled_count != Some(record_count) {
                    // A failure is not retried: settling only saves space, and may fail for ever.
                    let result = engine.verify_corruption(engine.settle(record_count).await).await;
                    if result
                        .inspect_err(|error| engine.report_failure("Settling", error))
                        .unwrap_or(true)
                    {
                        settled_count = Some(record_count);
                    }
                }
                previous_count = record_count;
            }
        });
    }

    /// Starts the merges that are due for a tenant that is idle at `record_count`, and writes
    /// nothing if there are none. Returns `false` if merges are still deferred.
    async fn settle(self: &Arc<Self>, record_count: u64) -> Result<bool> {
        let mut checkpoint = self.checkpoint.lock().await;
        if self.are_merges_deferred(&checkpoint) {
            return Ok(false);
        }
        checkpoint.schedule.idle_record_count = Some(record_count);
        let parts = self.apply_confirmed().await?.snapshot.get_part_statistics();
        if !self.select_inline_runs(&parts, &checkpoint, u64::MAX).is_empty() {
            drop(checkpoint);
            self.write_checkpoint().await?;
        }
        Ok(true)
    }
}
