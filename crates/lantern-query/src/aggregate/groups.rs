//! Assigns rows to groups.
//!
//! The groups form a tree with one level for each field of `group_by`. A node is a pair of its parent
//! and a value, so a row finds its group with one lookup of two integers for each field.

use std::collections::BinaryHeap;

use chrono::{Datelike, Days, NaiveDate};
use foldhash::HashMap;
use lantern_api::{ApiError, GroupField, Interval, IntervalField};
use lantern_index::attribute::{ENCODED_NULL, encode_exact_value, is_timestamp_value};
use lantern_scheduler::yield_after_steps;
use lantern_threshold::record_steps;

use super::values::{PartRows, ValueOptions, ValueReader};
use crate::budget::{MemoryBudget, Reservation};

/// The memory of a hash table's entry with its spare capacity, and of a slot in a growing vector.
const ENTRY_BYTES: usize = 64;
/// The iterations of a tight loop between its yield points.
const BATCH_SIZE: usize = 4096;
/// The first day that a timestamp can have. The week that contains it starts there.
const MIN_DATE: NaiveDate = NaiveDate::from_ymd_opt(0, 1, 1).expect("the date exists");

/// Numbers distinct encoded values in the order of their first use.
#[derive(Default)]
pub(super) struct ValueIds(HashMap<Box<[u8]>, u32>);

impl ValueIds {
    pub fn assign_id(&mut self, value: &[u8], memory: &mut Reservation) -> Result<u32, ApiError> {
        if let Some(&id) = self.0.get(value) {
            return Ok(id);
        }
        memory.grow(ENTRY_BYTES + value.len())?;
        let id = self.0.len() as u32;
        self.0.insert(value.into(), id);
        Ok(id)
    }

    fn list_values(&self) -> Vec<&[u8]> {
        let mut values = vec![ENCODED_NULL; self.0.len()];
        self.0.iter().for_each(|(value, &id)| values[id as usize] = value);
        values
    }
}

/// A list of ids for each ordinal of a part.
pub(super) struct RowLists<'a> {
    /// The list of an ordinal starts at its offset, and ends at the next one.
    offsets: Vec<u32>,
    ids: Vec<u32>,
    _memory: Reservation<'a>,
}

impl<'a> RowLists<'a> {
    /// Sorts `entries`, which are pairs of an ordinal and an id, by counting.
    async fn from_entries(entries: &[(u32, u32)], part: PartRows<'a>) -> Result<Self, ApiError> {
        let memory = part.execution.budget.reserve(4 * (part.rows.len() + entries.len()))?;
        let (mut offsets, mut ids) = (vec![0u32; part.rows.len() + 1], vec![0; entries.len()]);
        for batch in entries.chunks(BATCH_SIZE) {
            batch.iter().for_each(|&(ordinal, _)| offsets[ordinal as usize] += 1);
            record_steps(batch.len());
            yield_after_steps().await;
        }
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        for batch in entries.chunks(BATCH_SIZE) {
            for &(ordinal, id) in batch {
                offsets[ordinal as usize] -= 1;
                ids[offsets[ordinal as usize] as usize] = id;
            }
            record_steps(batch.len());
            yield_after_steps().await;
        }
        Ok(Self { offsets, ids, _memory: memory })
    }

    #[inline]
    pub fn get_ids(&self, ordinal: u32) -> &[u32] {
        &self.ids
            [self.offsets[ordinal as usize] as usize..self.offsets[ordinal as usize + 1] as usize]
    }
}

#[derive(Default)]
struct Level {
    values: ValueIds,
    /// The parent and the value id of each node.
    nodes: Vec<(u32, u32)>,
    node_ids: HashMap<(u32, u32), u32>,
}

pub(super) struct GroupTable<'a> {
    fields: &'a [GroupField],
    levels: Vec<Level>,
    /// For each node of the last level, or for the root if there is no level.
    row_counts: Vec<u64>,
    memory: Reservation<'a>,
}

impl<'a> GroupTable<'a> {
    pub fn new(fields: &'a [GroupField], budget: &'a MemoryBudget) -> Result<Self, ApiError> {
        let levels = fields.iter().map(|_| Level::default()).collect();
        let row_counts = vec![0; usize::from(fields.is_empty())];
        Ok(Self { fields, levels, row_counts, memory: budget.reserve(0)? })
    }

    pub fn count_groups(&self) -> usize {
        self.row_counts.len()
    }

    pub fn count_rows(&self, group: usize) -> u64 {
        self.row_counts[group]
    }

    /// Counts the rows of `part` in their groups, and returns the groups of each.
    pub async fn add_part<'p>(&mut self, part: PartRows<'p>) -> Result<RowLists<'p>, ApiError> {
        let budget = part.execution.budget;
        let mut _entry_memory = budget.reserve(8 * part.rows.count_ones(..))?;
        // Each has an ordinal, and a node of the level that has been reached.
        let mut entries = Vec::from_iter(part.rows.ones().map(|ordinal| (ordinal as u32, 0)));
        for (field, level) in self.fields.iter().zip(&mut self.levels) {
            let null_id = [level.values.assign_id(ENCODED_NULL, &mut self.memory)?];
            let row_values =
                read_key_values(part, field, &mut level.values, &mut self.memory).await?;
            let get_values = |ordinal| {
                Some(row_values.get_ids(ordinal)).filter(|ids| !ids.is_empty()).unwrap_or(&null_id)
            };
            let child_count: usize = entries.iter().map(|entry| get_values(entry.0).len()).sum();
            let child_memory = budget.reserve(8 * child_count)?;
            let mut children = Vec::with_capacity(child_count);
            for &(ordinal, parent) in &entries {
                for &value_id in get_values(ordinal) {
                    let new_id = level.nodes.len() as u32;
                    let node_id = *level.node_ids.entry((parent, value_id)).or_insert(new_id);
                    if node_id == new_id {
                        self.memory.grow(ENTRY_BYTES)?;
                        level.nodes.push((parent, value_id));
                    }
                    children.push((ordinal, node_id));
                    if children.len() % BATCH_SIZE == 0 {
                        record_steps(2 * BATCH_SIZE);
                        yield_after_steps().await;
                    }
                }
            }
            (entries, _entry_memory) = (children, child_memory);
        }
        self.row_counts.resize(self.levels.last().map_or(1, |level| level.nodes.len()), 0);
        entries.iter().for_each(|&(_, group)| self.row_counts[group as usize] += 1);
        RowLists::from_entries(&entries, part).await
    }

    /// Returns the encoded key and the index of the first `limit` groups after `previous_key`.
    pub async fn list_first_groups(
        &self,
        previous_key: Option<&[Vec<u8>]>,
        limit: usize,
    ) -> Vec<(Vec<&[u8]>, usize)> {
        let values = Vec::from_iter(self.levels.iter().map(|level| level.values.list_values()));
        let mut groups = BinaryHeap::new();
        for group in 0..self.count_groups() {
            let (mut key, mut node) = (vec![ENCODED_NULL; values.len()], group as u32);
            for (index, level) in self.levels.iter().enumerate().rev() {
                let (parent, value_id) = level.nodes[node as usize];
                (key[index], node) = (values[index][value_id as usize], parent);
            }
            record_steps(10 + key.iter().map(|value| value.len() / 8).sum::<usize>());
            yield_after_steps().await;
            if previous_key
                .is_none_or(|previous| key.iter().copied().gt(previous.iter().map(Vec::as_slice)))
            {
                groups.push((key, group));
            }
            if groups.len() > limit {
                groups.pop();
            }
        }
        groups.into_sorted_vec()
    }
}

/// Returns the distinct value ids that each row of `part` has for `field`.
async fn read_key_values<'p>(
    part: PartRows<'p>,
    field: &GroupField,
    value_ids: &mut ValueIds,
    value_memory: &mut Reservation<'_>,
) -> Result<RowLists<'p>, ApiError> {
    let (mut entries, mut entry_memory) =
        (Vec::new(), part.execution.budget.reserve(part.rows.len() * 4)?);
    // The last value id of each row. Timestamps ascend, so those of one interval are consecutive.
    let mut last_ids = vec![u32::MAX; part.rows.len()];
    let (mut last_hour, mut id) = (Vec::new(), 0);
    let mut add_value = |value: &[u8], ordinals: &[u32]| {
        match field {
            GroupField::Value(_) => id = value_ids.assign_id(value, value_memory)?,
            GroupField::Interval(_) if !is_timestamp_value(value) => return Ok(()),
            GroupField::Interval(IntervalField { interval, .. }) => {
                let hour = &value[..value.len().min("\0YYYY-MM-DDTHH".len())];
                if hour != last_hour {
                    hour.clone_into(&mut last_hour);
                    id = value_ids
                        .assign_id(&encode_interval_start(&hour[1..], *interval), value_memory)?;
                }
            }
        }
        if entries.capacity() - entries.len() < ordinals.len() {
            let old_capacity = entries.capacity();
            entries.reserve(ordinals.len());
            entry_memory.grow(8 * (entries.capacity() - old_capacity))?;
        }
        for &ordinal in ordinals {
            if std::mem::replace(&mut last_ids[ordinal as usize], id) != id {
                entries.push((ordinal, id));
            }
        }
        Ok::<_, ApiError>(())
    };
    let options = ValueOptions {
        needs_long_strings: matches!(field, GroupField::Value(_)),
        needs_repetitions: false,
    };
    let index = part.open_index(field.get_path()).await?;
    let mut reader = ValueReader::open(part, field.get_path(), &index, options).await?;
    while reader.advance().await? {
        let (value, ordinals) = reader.get_entry();
        add_value(value, ordinals)?;
    }
    RowLists::from_entries(&entries, part).await
}

/// Returns the encoded start of the `interval` that contains `hour`, a valid `YYYY-MM-DD[THH]`.
fn encode_interval_start(hour: &[u8], interval: Interval) -> Vec<u8> {
    let hour = String::from_utf8_lossy(hour);
    let start = match interval {
        Interval::Hour => hour.into_owned(),
        Interval::Day => hour[..10].to_owned(),
        Interval::Week => {
            let date: NaiveDate = hour[..10].parse().expect("a timestamp starts with a date");
            (date - Days::new(date.weekday().num_days_from_monday().into()))
                .max(MIN_DATE)
                .to_string()
        }
        Interval::Month => format!("{}-01", &hour[..7]),
        Interval::Year => format!("{}-01-01", &hour[..4]),
    };
    encode_exact_value(&start.into()).expect("a string is a scalar")
}
