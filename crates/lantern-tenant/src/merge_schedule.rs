//! When a tenant merges: sparingly while it is being written, and down to the settled dead fraction
//! once it is idle.

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::{ApiError, ErrorCode};
use lantern_snapshot::{PartId, PartKind, PartStatistics};

use crate::{
    CompactionPolicy, TenantContext, cleaning_threshold::TenantConditions, policy::RunSize,
    view::View,
};

pub(crate) struct MergeSchedule {
    context: TenantContext,
    /// Whether the tenant is being released, which must not wait for a merge.
    is_closing: bool,
    /// Whether this epoch has prepared a release while it still admitted commits.
    is_release_prepared: bool,
    /// Whether the last checkpoint was allowed to merge. If not, small merges do not wait for the next one.
    is_merging_inline: bool,
    /// The record count with which the tenant was last found idle.
    idle_record_count: Option<u64>,
    /// The dead fractions that were measured then. Rows only die, so they stay lower bounds.
    dead_fractions: BTreeMap<PartId, f64>,
    /// Without `is_idle`, which is computed on use.
    conditions: TenantConditions,
    /// Runs that a merge could not read because one of them is corrupt.
    unmergeable_parts: BTreeSet<PartId>,
}

impl MergeSchedule {
    pub fn new(context: &TenantContext, view: &View) -> Self {
        let runtime = &context.store.runtime;
        let jitter = 2.0 * runtime.random_fraction() - 1.0;
        let mut schedule = Self {
            context: context.clone(),
            is_closing: false,
            is_release_prepared: false,
            is_merging_inline: true,
            idle_record_count: None,
            dead_fractions: BTreeMap::new(),
            conditions: TenantConditions { jitter, ..Default::default() },
            unmergeable_parts: BTreeSet::new(),
        };
        schedule.record_runs(view);
        schedule
    }

    /// Call with each new `view` of the checkpoint.
    pub fn record_runs(&mut self, view: &View) {
        let parts = view.snapshot.get_part_statistics();
        let live_sizes = parts.iter().map(|part| RunSize::estimate(part, 0).get_live_data_bytes());
        self.conditions.live_bytes = live_sizes.fold(0, u64::saturating_add);
    }

    /// Call before selecting the merges of a checkpoint that has `record_bytes` of records.
    pub fn record_checkpoint(&mut self, record_bytes: u64) {
        self.conditions.checkpoint_record_bytes = record_bytes;
    }

    pub fn set_inline_merging(&mut self, is_allowed: bool) {
        self.is_merging_inline = is_allowed;
    }

    /// Leaves the merges that are due to the next epoch.
    pub fn defer_merges(&mut self) {
        self.is_closing = true;
    }

    /// Undoes [`Self::defer_merges`].
    pub fn resume_merges(&mut self) {
        self.is_closing = false;
    }

    /// Makes [`Self::defer_merges`] apply at any run count for the rest of this epoch.
    pub fn mark_release_prepared(&mut self) {
        self.is_release_prepared = true;
    }

    /// The tenant counts as idle for as long as it has `record_count` records.
    pub fn mark_idle(&mut self, record_count: u64, dead_fractions: BTreeMap<PartId, f64>) {
        (self.idle_record_count, self.dead_fractions) = (Some(record_count), dead_fractions);
    }

    pub fn exclude_parts(&mut self, part_ids: Vec<PartId>) {
        self.unmergeable_parts.extend(part_ids);
    }

    /// Returns one of the runs `part_ids` that no merge has reserved, or several small ones. Fails if
    /// no merge can read one of them.
    pub fn select_unindexed_runs(
        &self,
        mut parts: Vec<PartStatistics>,
        part_ids: &[PartId],
    ) -> Result<Vec<PartId>, ApiError> {
        if part_ids.iter().any(|id| self.unmergeable_parts.contains(id)) {
            return Err(ApiError::new(ErrorCode::Corruption, "a corrupt run cannot be indexed"));
        }
        parts.retain(|part| part_ids.contains(&part.id) && !part.is_reserved && !self.is_closing);
        parts.sort_by_key(|part| part.summary.byte_count);
        let first_bytes = parts.first().map_or(0, |part| part.summary.byte_count);
        let mut remaining_bytes = first_bytes.max(self.context.options.max_inline_merge_bytes);
        let select_part = |part: &PartStatistics| {
            remaining_bytes = remaining_bytes.checked_sub(part.summary.byte_count)?;
            Some(part.id)
        };
        Ok(parts.iter().map_while(select_part).collect())
    }

    fn is_idle(&self, record_count: u64) -> bool {
        self.idle_record_count == Some(record_count)
    }

    /// Returns the compaction policy for the present conditions of the tenant.
    pub fn get_policy(&self, record_count: u64) -> CompactionPolicy {
        let router = self.context.shard_router.get();
        self.context.options.compaction.apply_conditions(TenantConditions {
            is_idle: self.is_idle(record_count),
            holder_cache_bytes: router.and_then(|router| router.find_holder_cache_bytes()),
            ..self.conditions
        })
    }

    /// Returns the runs that a merge may take with their sizes, and the live bytes of the others.
    fn list_candidates(&self, parts: &[PartStatistics]) -> (Vec<PartId>, Vec<RunSize>, u64) {
        let cutoff_ms = self.context.get_request_cutoff_ms();
        let (mut part_ids, mut sizes, mut other_live_bytes) = (Vec::new(), Vec::new(), 0);
        for part in parts.iter().filter(|part| part.kind == PartKind::Stored) {
            let dead_fraction = self.dead_fractions.get(&part.id).copied().unwrap_or(0.0);
            let size = RunSize::estimate_with_measurement(part, cutoff_ms, dead_fraction);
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
        // A tenant that is never open for long still needs a bound on its runs. If a release has a
        // preparation, only that enforces the bound, because no commit waits for it.
        let options = &self.context.options;
        let run_count = sizes.iter().filter(|size| options.compaction.is_tierable(size)).count();
        let has_few_runs = run_count < options.max_run_count / 4;
        if self.is_closing && (has_few_runs || self.is_release_prepared) {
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
        let can_wait = is_small
            && self.is_merging_inline
            && !self.is_idle(record_count)
            && options.compaction.count_tierable_runs(parts) < options.max_run_count / 2;
        (!indexes.is_empty() && !can_wait && !self.is_closing)
            .then(|| indexes.into_iter().map(|index| part_ids[index]).collect())
    }
}
