//! Divides the lists that a round has to scan into steps.
//!
//! A step should have the nearest lists, which lower the threshold for the later ones. But the nearest
//! third of a large run's lists lies all over the run, so each step would take a GET for every few lists. A step
//! therefore takes whole *groups* of lists that are stored together, starting with those of the nearest lists.

use lantern_run::vector::VectorIndex;
use lantern_threshold::Threshold;

/// The stored codes of all runs that one step covers. It holds those that it downloads.
pub(super) const MAX_STEP_BYTES: Threshold = Threshold::new(48 << 20, 1..=1024);
/// The coarse codes of a group are then nearly the most that one GET downloads.
const GROUPS_PER_STEP: usize = 3;

/// A list that has not been scanned yet.
#[derive(Clone, Copy)]
pub(super) struct PlannedList {
    pub list_index: u32,
    /// Its index in [`lantern_index::vector::RunQuery::get_ranked_lists`].
    pub rank: usize,
    /// It has no row with a lower key. A NaN proves nothing.
    pub min_key: f64,
}

impl PlannedList {
    pub fn is_beyond(&self, threshold: f64) -> bool {
        self.min_key > threshold
    }
}

/// Removes and returns the `lists` of one run that the next step scans. Both stay in order of rank.
/// `byte_count` is the stored size of the lists that all runs have in this step.
pub(super) fn take_step_lists(
    index: &VectorIndex,
    lists: &mut Vec<PlannedList>,
    byte_count: &mut usize,
) -> Vec<PlannedList> {
    if MAX_STEP_BYTES.is_reached_by(*byte_count) {
        return Vec::new();
    }
    let get_bytes = |list: &PlannedList| index.get_list_bytes(list.list_index);
    let total_bytes = *byte_count + lists.iter().map(get_bytes).sum::<usize>();
    if !MAX_STEP_BYTES.is_exceeded_by(total_bytes) {
        *byte_count = total_bytes;
        return std::mem::take(lists);
    }
    let max_group_bytes = MAX_STEP_BYTES.get_value() / GROUPS_PER_STEP;
    let mut groups = vec![Group::default()];
    let group_indexes = Vec::from_iter((0..index.get_quantizer().get_list_count()).scan(
        0,
        |stored_bytes, list_index| {
            let list_bytes = index.get_list_bytes(list_index as u32);
            *stored_bytes += list_bytes;
            if *stored_bytes > max_group_bytes {
                *stored_bytes = list_bytes;
                groups.push(Group::default());
            }
            Some(groups.len() - 1)
        },
    ));
    for list in &*lists {
        groups[group_indexes[list.list_index as usize]].planned_bytes += get_bytes(list);
    }
    let is_taken = |list: &mut PlannedList| {
        let group = &mut groups[group_indexes[list.list_index as usize]];
        *group.is_taken.get_or_insert_with(|| {
            let fits = *byte_count == 0
                || !MAX_STEP_BYTES.is_exceeded_by(*byte_count + group.planned_bytes);
            *byte_count += if fits { group.planned_bytes } else { 0 };
            fits
        })
    };
    lists.extract_if(.., is_taken).collect()
}

#[derive(Clone, Default)]
struct Group {
    /// The size of its lists that have yet to be scanned.
    planned_bytes: usize,
    /// It is decided at the group's nearest list.
    is_taken: Option<bool>,
}
