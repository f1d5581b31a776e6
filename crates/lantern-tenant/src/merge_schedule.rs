//! When a tenant merges: not just after it is opened, sparingly while it is being written, and down
//! to the settled dead fraction once it is idle.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use lantern_snapshot::{PartId, PartKind, PartStatistics};

use crate::{
    CompactionPolicy, TenantContext, cleaning_threshold::TenantConditions, policy::RunSize,
    view::View,
};

pub(crate) struct MergeSchedule {
    context: TenantContext,
    /// The time before which only a high run count starts a merge.
    start_time: Duration,
    /// The record count with which the tenant was last found idle.
    idle_record_count: Option<u64>,
    /// Without `is_idle` and `cache_fill`, which are computed on use.
    conditions: TenantConditions,
    /// The size of the checkpoint's runs, as a share of the node's total.
    run_bytes: u64,
    /// Runs that a merge could not read because one of them is corrupt.
    unmergeable_parts: BTreeSet<PartId>,
}

impl Drop for MergeSchedule {
    fn drop(&mut self) {
        self.context.counters.run_bytes.fetch_sub(self.run_bytes, Relaxed);
    }
}

impl MergeSchedule {
    pub fn new(context: &TenantContext, view: &View) -> Self {
        let runtime = &context.store.runtime;
        let has_runs = !view.snapshot.get_part_statistics().is_empty();
        let delay = if has_runs { context.options.initial_merge_delay } else { Duration::ZERO };
        let jitter = 2.0 * runtime.random_fraction() - 1.0;
        let mut schedule = Self {
            context: context.clone(),
            start_time: runtime.now() + delay,
            idle_record_count: None,
            conditions: TenantConditions { jitter, ..Default::default() },
            run_bytes: 0,
            unmergeable_parts: BTreeSet::new(),
        };
        schedule.record_runs(view);
        schedule
    }

    /// Call with each new `view` of the checkpoint.
    pub fn record_runs(&mut self, view: &View) {
        let parts = view.snapshot.get_part_statistics();
        let sizes = parts.iter().map(|part| part.summary.byte_count);
        let old_bytes = std::mem::replace(&mut self.run_bytes, sizes.fold(0, u64::saturating_add));
        self.context.counters.run_bytes.fetch_add(self.run_bytes.wrapping_sub(old_bytes), Relaxed);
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

    pub fn are_merges_deferred(&self) -> bool {
        self.context.store.runtime.now() < self.start_time
    }

    /// The tenant counts as idle for as long as it has `record_count` records.
    pub fn mark_idle(&mut self, record_count: u64) {
        self.idle_record_count = Some(record_count);
    }

    pub fn exclude_parts(&mut self, part_ids: Vec<PartId>) {
        self.unmergeable_parts.extend(part_ids);
    }

    fn is_idle(&self, record_count: u64) -> bool {
        self.idle_record_count == Some(record_count)
    }

    /// Returns the compaction policy for the present conditions of the tenant and its node.
    fn get_policy(&self, record_count: u64) -> CompactionPolicy {
        let options = &self.context.options;
        options.compaction.apply_conditions(TenantConditions {
            is_idle: self.is_idle(record_count),
            cache_fill: self.context.counters.run_bytes.load(Relaxed) as f64
                / options.cache_capacity_bytes.max(1) as f64,
            ..self.conditions
        })
    }

    /// Returns the runs that a merge may take with their sizes, and the live bytes of the others.
    fn list_candidates(&self, parts: &[PartStatistics]) -> (Vec<PartId>, Vec<RunSize>, u64) {
        let cutoff_ms = self.context.get_request_cutoff_ms();
        let (mut part_ids, mut sizes, mut other_live_bytes) = (Vec::new(), Vec::new(), 0);
        for part in parts.iter().filter(|part| part.kind == PartKind::Stored) {
            let size = RunSize::estimate(part, cutoff_ms);
            if part.is_reserved || self.unmergeable_parts.contains(&part.id) {
                other_live_bytes += size.get_live_data_bytes();
            } else {
                part_ids.push(part.id);
                sizes.push(size);
            }
        }
        (part_ids, sizes, other_live_bytes)
    }

    /// Returns the runs that a checkpoint of `parts` should merge with the memtable, up to
    /// `max_bytes` of live data.
    pub fn select_inline_runs(
        &self,
        parts: &[PartStatistics],
        record_count: u64,
        max_bytes: u64,
    ) -> Vec<PartId> {
        let (part_ids, sizes, other_live_bytes) = self.list_candidates(parts);
        // A tenant that is never open for long still needs a bound on its runs.
        if self.are_merges_deferred() && sizes.len() < self.context.options.max_run_count / 8 {
            return Vec::new();
        }
        let memory_parts = parts.iter().filter(|part| part.kind != PartKind::Stored);
        let memtable_bytes = memory_parts.map(|part| RunSize::estimate(part, 0).live_bytes).sum();
        let indexes = self.get_policy(record_count).select_inline_runs(
            &sizes,
            other_live_bytes,
            memtable_bytes,
            max_bytes,
        );
        indexes.into_iter().map(|index| part_ids[index]).collect()
    }

    /// Returns the runs of the next background merge, if one is due.
    pub fn select_background_runs(
        &self,
        parts: &[PartStatistics],
        record_count: u64,
    ) -> Option<Vec<PartId>> {
        let options = &self.context.options;
        let (part_ids, sizes, other_live_bytes) = self.list_candidates(parts);
        let indexes = self.get_policy(record_count).select_runs(&sizes, other_live_bytes);
        // A small merge waits for the next checkpoint, which does it without more requests.
        let input_bytes: u64 = indexes.iter().map(|&index| sizes[index].get_total_bytes()).sum();
        let is_small = input_bytes < options.max_inline_merge_bytes / 2;
        let can_wait = (is_small && !self.is_idle(record_count) || self.are_merges_deferred())
            && parts.len() < options.max_run_count / 2;
        (!indexes.is_empty() && !can_wait)
            .then(|| indexes.into_iter().map(|index| part_ids[index]).collect())
    }
}
