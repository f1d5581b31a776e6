//! The compaction policy: a pure function from run sizes to the runs that one merge rewrites.
//!
//! Runs are unordered, so any subset can be merged. Two rules select one, in this order:
//!
//! - **Tiering** bounds the run count. The smallest runs are merged once their total is
//!   `growth_factor` times the largest of them, so a row is indexed once for each such factor.
//!   The factor falls to 2 as the runs pile up, and a pile is merged in several short merges.
//! - **Cleaning** bounds space. While the tenant as a whole has too many dead bytes, the run with
//!   the highest dead fraction is rewritten. A threshold for the tenant lets old runs become much
//!   emptier than a threshold for each run would, which makes each reclaimed byte cheaper.
//!   Much smaller runs join the merge, which saves them a tiering merge of their own. A long
//!   cleaning leaves the smallest ones to tiering, which removes them sooner.
//!
//! Under both rules, a merge copies only the row files whose dead fraction exceeds the tenant's
//! threshold. So tiering writes little more than indexes, and can afford a low growth factor. And the
//! output of a cleaning is below the threshold, so cleaning always ends.
//!
//! Runs that hold only request ids are a class of their own. A request id is kept long after its
//! rows were overwritten. Counting the ids as live data would lower a run's dead fraction, and merging
//! them with rows would copy them in every cleaning.

use lantern_snapshot::{PartKind, PartStatistics};

/// The typical size of an edge in both of its tables.
const EDGE_BYTES: u64 = 40;

/// A run joins a cleaning whose output is at least this many times larger.
const MIN_JOINING_SIZE_RATIO: u64 = 4;

/// A long cleaning leaves to tiering the runs below `max_short_merge_bytes` divided by this number.
const SHORT_MERGE_RUN_COUNT: u64 = 8;

/// The growth factor of a tenant with many runs.
const MIN_GROWTH_FACTOR: f64 = 2.0;

/// The size of one run, as the policy sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RunSize {
    /// Bytes that the output of a merge would need.
    pub live_bytes: u64,
    /// Bytes that a merge would reclaim if it reused no row file.
    pub dead_bytes: u64,
    /// The share of `live_bytes` that request ids take.
    pub live_request_bytes: u64,
    /// Whether the run has neither rows nor edges.
    pub has_only_requests: bool,
}

impl RunSize {
    /// Assumes that dead rows, dead edges and expired request ids are of average size. A request id
    /// has expired if its timestamp is below `request_cutoff_ms`.
    pub fn estimate(part: &PartStatistics, request_cutoff_ms: u64) -> Self {
        Self::estimate_with_measurement(part, request_cutoff_ms, 0.0)
    }

    /// Like [`Self::estimate`], but at least `min_dead_fraction` of the rows' and edges' bytes are dead.
    pub fn estimate_with_measurement(
        part: &PartStatistics,
        request_cutoff_ms: u64,
        min_dead_fraction: f64,
    ) -> Self {
        let scale = |bytes: u64, numerator: u64, denominator: u64| {
            (bytes as f64 * (numerator as f64 / denominator.max(1) as f64).min(1.0)).ceil() as u64
        };
        let summary = &part.summary;
        let data_bytes = summary
            .byte_count
            .saturating_sub(summary.request_bytes)
            .saturating_sub(summary.unused_row_bytes);
        let edge_bytes = match summary.row_count {
            0 => data_bytes,
            _ => (u64::from(summary.edge_count) * EDGE_BYTES).min(data_bytes / 2),
        };
        let mut dead_bytes =
            scale(edge_bytes, part.dead_edge_count.into(), summary.edge_count.into())
                + scale(
                    data_bytes - edge_bytes,
                    part.dead_row_count.into(),
                    summary.row_count.into(),
                );
        if part.has_masked_fields {
            // The size of a dropped field is unknown. This share has the run rewritten soon.
            dead_bytes += scale(data_bytes - dead_bytes, 1, 3);
        }
        // Overlays cost memory and checkpoint bytes, so a run with about four a row is rewritten.
        dead_bytes += scale(
            data_bytes - dead_bytes,
            part.overlay_size.row_count,
            16 * u64::from(summary.row_count),
        );
        dead_bytes = dead_bytes.max((data_bytes as f64 * min_dead_fraction) as u64);
        dead_bytes += summary.unused_row_bytes.min(summary.byte_count);
        let mut live_request_bytes = summary.request_bytes;
        if let Some((oldest_ms, newest_ms)) = summary.request_time_range_ms {
            let expired_ms = request_cutoff_ms.saturating_sub(oldest_ms);
            let expired_bytes =
                scale(summary.request_bytes, expired_ms, newest_ms.saturating_sub(oldest_ms));
            dead_bytes += expired_bytes;
            live_request_bytes = live_request_bytes.saturating_sub(expired_bytes);
        }
        let has_only_requests = summary.row_count == 0 && summary.edge_count == 0;
        Self {
            live_bytes: summary.byte_count.saturating_sub(dead_bytes),
            dead_bytes,
            live_request_bytes,
            has_only_requests,
        }
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.live_bytes + self.dead_bytes
    }

    /// Returns the size of the live rows and edges.
    pub fn get_live_data_bytes(&self) -> u64 {
        match self.has_only_requests {
            true => 0,
            false => self.live_bytes.saturating_sub(self.live_request_bytes),
        }
    }

    /// Returns the live bytes that count in the run's class.
    fn get_class_bytes(&self) -> u64 {
        if self.has_only_requests { self.live_bytes } else { self.get_live_data_bytes() }
    }

    fn get_dead_fraction(&self) -> f64 {
        self.dead_bytes as f64 / (self.get_class_bytes() + self.dead_bytes).max(1) as f64
    }
}

/// Parameters of the compaction policy.
#[derive(Clone, Debug)]
pub struct CompactionPolicy {
    /// A tiering merge writes at least this many times the live bytes of its largest input.
    pub growth_factor: f64,
    /// The growth factor is at most half of the distance to this number of runs. Runs above half of
    /// `max_run_bytes` cannot be merged with each other, and do not count.
    pub max_tiered_run_count: usize,
    /// A merge that writes at most this many bytes is short: it takes seconds.
    pub max_short_merge_bytes: u64,
    /// Runs below this size count as this size: their PUT costs more than their bytes.
    pub min_run_bytes: u64,
    /// No merge of several runs writes a run above this size, which bounds the duration of one merge.
    pub max_run_bytes: u64,
    /// The ratio of dead bytes to all bytes above which a tenant that is being written is cleaned.
    pub max_dead_fraction: f64,
    /// The same for an idle tenant. A run without dead bytes is about 1.22 times its data, so 0.18
    /// bounds the stored bytes to 1.5 times the data.
    pub settled_dead_fraction: f64,
}

impl Default for CompactionPolicy {
    fn default() -> Self {
        Self {
            growth_factor: 3.0,
            max_tiered_run_count: 24,
            max_short_merge_bytes: 1 << 30,
            min_run_bytes: 32 << 10,
            max_run_bytes: 8 << 30,
            max_dead_fraction: 0.3,
            settled_dead_fraction: 0.18,
        }
    }
}

impl CompactionPolicy {
    /// Returns the indexes of the `runs` to merge; none if no merge is due. `other_live_bytes` are
    /// the tenant's rows and edges outside `runs`, such as those of running merges.
    pub(crate) fn select_runs(&self, runs: &[RunSize], other_live_bytes: u64) -> Vec<usize> {
        for (has_only_requests, other_live_bytes) in [(false, other_live_bytes), (true, 0)] {
            let is_candidate = |index: &usize| runs[*index].has_only_requests == has_only_requests;
            let candidates: Vec<usize> = (0..runs.len()).filter(is_candidate).collect();
            let mut tenant_size = RunSize { live_bytes: other_live_bytes, ..Default::default() };
            for &index in &candidates {
                let run = &runs[index];
                tenant_size.live_bytes += run.get_class_bytes();
                tenant_size.dead_bytes += run.dead_bytes;
            }
            let mut selected = self.select_for_tiering(runs, candidates.clone());
            if selected.is_empty() {
                selected = self.select_for_cleaning(runs, candidates.clone(), tenant_size);
                self.add_small_runs(runs, candidates, &mut selected);
            }
            if !selected.is_empty() {
                return selected;
            }
        }
        Vec::new()
    }

    /// Returns the indexes of the `runs` that a checkpoint should merge with `memtable_bytes` of
    /// new data: every merge that would be due after it, up to `max_bytes` of live data.
    pub(crate) fn select_inline_runs(
        &self,
        runs: &[RunSize],
        other_live_bytes: u64,
        memtable_bytes: u64,
        max_bytes: u64,
    ) -> Vec<usize> {
        let mut remaining: Vec<usize> = (0..runs.len()).collect();
        let (mut selected, mut merged_bytes) = (Vec::new(), 0);
        loop {
            let mut sizes: Vec<RunSize> = remaining.iter().map(|&index| runs[index]).collect();
            sizes.push(RunSize { live_bytes: memtable_bytes + merged_bytes, ..Default::default() });
            let due = self.select_runs(&sizes, other_live_bytes).into_iter();
            let due: Vec<usize> = due.filter_map(|index| remaining.get(index).copied()).collect();
            merged_bytes += due.iter().map(|&index| runs[index].live_bytes).sum::<u64>();
            if due.is_empty() || merged_bytes > max_bytes {
                return selected;
            }
            remaining.retain(|index| !due.contains(index));
            selected.extend(due);
        }
    }

    /// Returns the number of stored runs that are small enough to be merged with each other.
    pub(crate) fn count_tierable_runs(&self, parts: &[PartStatistics]) -> usize {
        let runs = parts.iter().filter(|part| part.kind == PartKind::Stored);
        runs.filter(|run| self.is_tierable(&RunSize::estimate(run, 0))).count()
    }

    pub(crate) fn is_tierable(&self, run: &RunSize) -> bool {
        run.live_bytes <= self.max_run_bytes / 2
    }

    /// Divides the indexes of all `runs` into few merges of at most `max_run_bytes`, by first fit in
    /// descending order of size.
    pub(crate) fn group_for_compaction(&self, runs: &[RunSize]) -> Vec<Vec<usize>> {
        let mut indexes = Vec::from_iter(0..runs.len());
        indexes.sort_by_key(|&index| std::cmp::Reverse(runs[index].live_bytes));
        let mut groups: Vec<(u64, Vec<usize>)> = Vec::new();
        for index in indexes {
            let run_bytes = runs[index].live_bytes;
            match groups
                .iter_mut()
                .find(|(group_bytes, _)| group_bytes + run_bytes <= self.max_run_bytes)
            {
                Some((group_bytes, group)) => {
                    *group_bytes += run_bytes;
                    group.push(index);
                }
                None => groups.push((run_bytes, vec![index])),
            }
        }
        groups.into_iter().map(|(_, group)| group).collect()
    }

    fn select_for_tiering(&self, runs: &[RunSize], mut indexes: Vec<usize>) -> Vec<usize> {
        indexes.sort_by_key(|&index| runs[index].live_bytes);
        let run_count = indexes.partition_point(|&index| self.is_tierable(&runs[index]));
        let max_factor = self.max_tiered_run_count.saturating_sub(run_count) as f64 / 2.0;
        let growth_factor = self.growth_factor.min(max_factor.max(MIN_GROWTH_FACTOR));
        let mut total_bytes = 0;
        let mut selected_count = 0;
        for (count, &index) in (1..).zip(&indexes) {
            let run_bytes = runs[index].live_bytes.max(self.min_run_bytes);
            total_bytes += run_bytes;
            if total_bytes > self.max_run_bytes
                || (selected_count > 0 && total_bytes > self.max_short_merge_bytes)
            {
                break;
            }
            if total_bytes as f64 >= growth_factor * run_bytes as f64 {
                selected_count = count;
            }
        }
        indexes.truncate(selected_count);
        indexes
    }

    fn select_for_cleaning(
        &self,
        runs: &[RunSize],
        mut indexes: Vec<usize>,
        mut tenant_size: RunSize,
    ) -> Vec<usize> {
        indexes.sort_by(|&left, &right| {
            runs[right].get_dead_fraction().total_cmp(&runs[left].get_dead_fraction())
        });
        let mut selected = Vec::new();
        let mut output_bytes = 0;
        for index in indexes {
            output_bytes += runs[index].live_bytes;
            let is_too_large = !selected.is_empty() && output_bytes > self.max_run_bytes;
            if is_too_large || tenant_size.get_dead_fraction() <= self.max_dead_fraction {
                break;
            }
            tenant_size.dead_bytes -= runs[index].dead_bytes;
            selected.push(index);
        }
        selected
    }

    /// Adds to `selected` those of `indexes` that are much smaller than it.
    fn add_small_runs(&self, runs: &[RunSize], mut indexes: Vec<usize>, selected: &mut Vec<usize>) {
        let mut output_bytes: u64 = selected.iter().map(|&index| runs[index].live_bytes).sum();
        let max_small_bytes = output_bytes / MIN_JOINING_SIZE_RATIO;
        let min_small_bytes = match output_bytes > self.max_short_merge_bytes {
            true => self.max_short_merge_bytes / SHORT_MERGE_RUN_COUNT,
            false => 0,
        };
        indexes.retain(|index| !selected.is_empty() && !selected.contains(index));
        indexes.sort_by_key(|&index| runs[index].live_bytes);
        for index in indexes.into_iter().rev() {
            let run_bytes = runs[index].live_bytes;
            if (min_small_bytes..=max_small_bytes).contains(&run_bytes)
                && output_bytes + run_bytes <= self.max_run_bytes
            {
                output_bytes += run_bytes;
                selected.push(index);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn create_run(live_bytes: u64, dead_bytes: u64) -> RunSize {
        RunSize { live_bytes, dead_bytes, ..Default::default() }
    }

    /// Starts from one run of `initial_bytes`, and checkpoints 1 MiB 2,000 times, of which
    /// `overwrite_fraction` replaces uniformly chosen rows. Returns the bytes that merges write
    /// for each new byte, the highest run count and the highest ratio of all bytes to live bytes.
    fn simulate_checkpoints(initial_bytes: u64, overwrite_fraction: f64) -> (f64, usize, f64) {
        let policy = CompactionPolicy::default();
        let mut runs = vec![create_run(initial_bytes, 0)];
        let (mut merged_bytes, mut max_run_count, mut max_space_ratio) = (0, 0, 0.0_f64);
        for _ in 0..2000 {
            let live_bytes: u64 = runs.iter().map(|run| run.live_bytes).sum();
            for run in &mut runs {
                let share = run.live_bytes as f64 / live_bytes as f64;
                let overwritten_bytes = (share * overwrite_fraction * MIB as f64) as u64;
                *run = create_run(
                    run.live_bytes - overwritten_bytes,
                    run.dead_bytes + overwritten_bytes,
                );
            }
            let indexes = policy.select_inline_runs(&runs, 0, MIB, u64::MAX);
            let input_bytes: u64 = indexes.iter().map(|&index| runs[index].live_bytes).sum();
            let kept_indexes = (0..runs.len()).filter(|index| !indexes.contains(index));
            runs = kept_indexes.map(|index| runs[index]).collect();
            runs.push(create_run(MIB + input_bytes, 0));

            merged_bytes += input_bytes;
            max_run_count = max_run_count.max(runs.len());
            let total_bytes: u64 = runs.iter().map(RunSize::get_total_bytes).sum();
            let live_bytes: u64 = runs.iter().map(|run| run.live_bytes).sum();
            max_space_ratio = max_space_ratio.max(total_bytes as f64 / live_bytes as f64);
        }
        (merged_bytes as f64 / (2000 * MIB) as f64, max_run_count, max_space_ratio)
    }

    #[test]
    fn rewrites_run_count_and_space_are_bounded_at_every_tenant_size() {
        let max_space_ratio = 1.0 / (1.0 - CompactionPolicy::default().max_dead_fraction);
        for (initial_bytes, overwrite_fraction) in
            [(MIB, 0.0), (3 * MIB, 1.0), (50 * MIB, 1.0), (500 * MIB, 0.9)]
        {
            let result = simulate_checkpoints(initial_bytes, overwrite_fraction);
            assert!(result.0 < 5.5 && result.1 <= 24 && result.2 <= max_space_ratio, "{result:?}");
        }
    }

    #[test]
    fn request_ids_neither_hide_dead_rows_nor_join_their_merge() {
        let requests = RunSize { has_only_requests: true, ..create_run(100 * MIB, 0) };
        let runs = [requests, create_run(MIB, MIB), create_run(MIB, 0)];
        assert_eq!(CompactionPolicy::default().select_runs(&runs, 0), [1]);
    }

    #[test]
    fn request_ids_in_a_run_of_rows_do_not_hide_its_dead_rows() {
        let run = create_run(3 * MIB, MIB);
        assert!(CompactionPolicy::default().select_runs(&[run], 0).is_empty());
        let run = RunSize { live_request_bytes: MIB, ..run };
        assert_eq!(CompactionPolicy::default().select_runs(&[run], 0), [0]);
    }

    #[test]
    fn cleaning_includes_only_much_smaller_runs() {
        let runs = [create_run(40 * MIB, 40 * MIB), create_run(11 * MIB, 0), create_run(MIB, 0)];
        assert_eq!(CompactionPolicy::default().select_runs(&runs, 0), [0, 2]);
    }

    #[test]
    fn pile_of_runs_gets_a_short_merge_before_any_cleaning() {
        let mut runs = vec![create_run(64 * MIB, 0); 90];
        runs.push(create_run(2000 * MIB, 4000 * MIB));
        assert_eq!(CompactionPolicy::default().select_runs(&runs, 0), Vec::from_iter(0..16));
    }

    #[test]
    fn long_cleaning_holds_no_run_of_a_checkpoint() {
        let runs = [(2000, 2000), (400, 0), (64, 0)];
        let runs = runs.map(|(live_mib, dead_mib)| create_run(live_mib * MIB, dead_mib * MIB));
        assert_eq!(CompactionPolicy::default().select_runs(&runs, 0), [0, 1]);
    }

    #[test]
    fn growth_factor_falls_as_runs_pile_up() {
        let count_selected = |run_count| {
            let sizes =
                (0..run_count).map(|index| (1.6_f64.powi(index) * (32 << 10) as f64) as u64);
            let runs: Vec<_> = sizes.map(|size| create_run(size, size / 10)).collect();
            CompactionPolicy::default().select_runs(&runs, 0).len()
        };
        assert_eq!([count_selected(18), count_selected(19)], [0, 19]);
    }

    #[test]
    fn tiering_starts_at_three_equal_runs_with_or_without_churn() {
        let count_selected = |run_count, dead_bytes| {
            let runs = vec![create_run(10 * MIB, dead_bytes); run_count];
            CompactionPolicy::default().select_runs(&runs, 0).len()
        };
        assert_eq!(
            [
                count_selected(2, 0),
                count_selected(3, 0),
                count_selected(2, MIB),
                count_selected(3, MIB)
            ],
            [0, 3, 0, 3]
        );
    }

    #[test]
    fn request_ids_do_not_make_cleaning_select_a_run_below_the_threshold() {
        let run_with_requests =
            RunSize { live_request_bytes: 10 * MIB, ..create_run(20 * MIB, 8 * MIB) };
        let runs = [create_run(28 * MIB, 12 * MIB), run_with_requests];
        assert_eq!(CompactionPolicy::default().select_runs(&runs, 0), [1]);
    }

    #[test]
    fn checkpoint_leaves_a_large_merge_to_the_background() {
        let (policy, runs) = (CompactionPolicy::default(), [create_run(10 * MIB, 10 * MIB)]);
        assert_eq!(policy.select_inline_runs(&runs, 0, MIB, 10 * MIB), [0]);
        assert!(policy.select_inline_runs(&runs, 0, MIB, 9 * MIB).is_empty());
    }
}
