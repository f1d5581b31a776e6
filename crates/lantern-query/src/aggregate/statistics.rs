//! Accumulates the values of one field for each group, and computes its metrics.
//!
//! Sums are exact: integers add up in 128 bits, and other numbers in an [`ExactSum`], which is rounded
//! once at the end.

use foldhash::HashSet;
use lantern_api::{AggregateMetric, ApiError};
use lantern_index::attribute::decode_encoded_number;
use lantern_scheduler::yield_after_steps;
use lantern_threshold::record_steps;
use serde_json::{Number, Value};

use super::exact_sum::ExactSum;
use super::groups::{RowLists, ValueIds};
use super::values::{PartRows, ValueOptions, ValueReader, decode_result_value};
use crate::budget::{MemoryBudget, Reservation};

/// An accumulator, with the spare capacity of its vector and its small allocations.
const ACCUMULATOR_BYTES: usize = 2 * size_of::<Accumulator>() + size_of::<ExactSum>() + 96;
/// An entry of `seen_values`, with the spare capacity of the table.
const PAIR_BYTES: usize = 20;
const PAIR_TABLE_COUNT: usize = 32;
/// The work of one call of `add_value`.
const STEPS_PER_BATCH: usize = 4096;

#[derive(Clone, Default)]
struct Accumulator {
    number_count: u64,
    integer_sum: i128,
    /// Of the numbers that have a fraction or exceed 64 bits. `None` if there are none.
    float_sum: Option<Box<ExactSum>>,
    /// The least and the greatest encoded value. Both are empty before the first.
    extremes: [Vec<u8>; 2],
    distinct_count: u64,
}

pub(super) struct FieldStatistics<'a> {
    needs_sum: bool,
    needs_extremes: bool,
    needs_distinct: bool,
    /// One for each group.
    accumulators: Vec<Accumulator>,
    value_ids: ValueIds,
    /// The pairs of a group and a value id that `distinct_count` includes.
    /// They are divided among many tables, since the growth of one holds its old and its new allocation,
    /// and cannot yield.
    seen_values: Vec<HashSet<(u32, u32)>>,
    memory: Reservation<'a>,
}

impl<'a> FieldStatistics<'a> {
    pub fn new(budget: &'a MemoryBudget) -> Result<Self, ApiError> {
        Ok(Self {
            needs_sum: false,
            needs_extremes: false,
            needs_distinct: false,
            accumulators: vec![Accumulator::default()],
            value_ids: ValueIds::default(),
            seen_values: vec![HashSet::default(); PAIR_TABLE_COUNT],
            memory: budget.reserve(0)?,
        })
    }

    pub fn add_metric(&mut self, metric: &AggregateMetric) {
        match metric {
            AggregateMetric::Sum(_) | AggregateMetric::Avg(_) => self.needs_sum = true,
            AggregateMetric::Min(_) | AggregateMetric::Max(_) => self.needs_extremes = true,
            AggregateMetric::Distinct(_) => self.needs_distinct = true,
        }
    }

    /// Adds the values at `path` in the rows of `part` to their `row_groups`.
    pub async fn add_part(
        &mut self,
        part: PartRows<'_>,
        path: &str,
        row_groups: &RowLists<'_>,
        group_count: usize,
    ) -> Result<(), ApiError> {
        self.memory
            .grow(group_count.saturating_sub(self.accumulators.len()) * ACCUMULATOR_BYTES)?;
        self.accumulators.resize_with(group_count, Accumulator::default);
        let options = ValueOptions {
            needs_long_strings: self.needs_extremes,
            needs_repetitions: self.needs_sum,
        };
        let index = part.open_index(path).await?;
        let mut reader = ValueReader::open(part, path, &index, options).await?;
        let mut groups = Vec::new();
        while reader.advance().await? {
            let (value, ordinals) = reader.get_entry();
            let group_step_count = 1 + value.len() / 64;
            let batch_size = STEPS_PER_BATCH.div_ceil(group_step_count);
            for (row_index, &ordinal) in ordinals.iter().enumerate() {
                // Most rows have one group, but one with arrays in `group_by` can have millions.
                let mut batches = row_groups.get_ids(ordinal).chunks(batch_size).peekable();
                while let Some(batch) = batches.next() {
                    groups.extend_from_slice(batch);
                    let is_last = row_index + 1 == ordinals.len() && batches.peek().is_none();
                    if groups.len() >= batch_size || is_last {
                        record_steps(groups.len() * group_step_count);
                        self.add_value(value, groups.iter().copied())?;
                        groups.clear();
                        yield_after_steps().await;
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds the encoded `value` once for each element of `groups`.
    fn add_value(
        &mut self,
        value: &[u8],
        groups: impl Iterator<Item = u32> + Clone,
    ) -> Result<(), ApiError> {
        if self.needs_sum
            && let Some(number) = decode_encoded_number(value)
        {
            let (integer, float) = (number.as_i128(), number.as_f64().unwrap_or_default());
            groups.clone().for_each(|group| {
                let accumulator = &mut self.accumulators[group as usize];
                accumulator.number_count += 1;
                match integer {
                    Some(integer) => accumulator.integer_sum += integer,
                    None => accumulator.float_sum.get_or_insert_default().add_value(float),
                }
            });
        }
        let mut added_bytes = 0;
        if self.needs_extremes {
            groups.clone().try_for_each(|group| {
                let [min, max] = &mut self.accumulators[group as usize].extremes;
                for (is_better, extreme) in
                    [(min.is_empty() || value < &min[..], min), (value > &max[..], max)]
                {
                    if is_better {
                        if value.len() > extreme.capacity().max(32) {
                            self.memory.grow(2 * value.len())?;
                        }
                        value.clone_into(extreme);
                    }
                }
                Ok::<_, ApiError>(())
            })?;
        }
        if self.needs_distinct {
            let value_id = self.value_ids.assign_id(value, &mut self.memory)?;
            let is_new_pair = |&group: &u32| {
                let table_index = (group ^ value_id) as usize % PAIR_TABLE_COUNT;
                self.seen_values[table_index].insert((group, value_id))
            };
            for group in groups.filter(is_new_pair) {
                self.accumulators[group as usize].distinct_count += 1;
                added_bytes += PAIR_BYTES;
            }
            self.memory.grow(added_bytes)?;
        }
        Ok(())
    }

    /// Returns `null` for a group without a suitable value, except that `sum` and `distinct` are 0.
    pub fn compute_metric(
        &self,
        metric: &AggregateMetric,
        group: usize,
    ) -> Result<Value, ApiError> {
        let accumulator = &self.accumulators[group];
        let decode_extreme = |value: &[u8]| match value {
            [] => Ok(Value::Null),
            _ => decode_result_value(value),
        };
        match metric {
            AggregateMetric::Sum(_) => match Number::from_i128(accumulator.integer_sum) {
                Some(integer) if accumulator.float_sum.is_none() => Ok(integer.into()),
                _ => Ok(accumulator.divide_sum(1)?.into()),
            },
            AggregateMetric::Avg(_) if accumulator.number_count == 0 => Ok(Value::Null),
            AggregateMetric::Avg(_) => Ok(accumulator.divide_sum(accumulator.number_count)?.into()),
            AggregateMetric::Min(_) => decode_extreme(&accumulator.extremes[0]),
            AggregateMetric::Max(_) => decode_extreme(&accumulator.extremes[1]),
            AggregateMetric::Distinct(_) => Ok(accumulator.distinct_count.into()),
        }
    }
}

impl Accumulator {
    /// Returns the f64 that is nearest to the exact sum, divided by `divisor`.
    fn divide_sum(&self, divisor: u64) -> Result<f64, ApiError> {
        let (mut sum, mut remainder) =
            (self.float_sum.clone().unwrap_or_default(), self.integer_sum);
        while remainder != 0 {
            sum.add_value(remainder as f64);
            remainder -= remainder as f64 as i128;
        }
        Some(sum.compute_quotient(divisor as f64)).filter(|sum| sum.is_finite()).ok_or_else(|| {
            ApiError::limit_exceeded("a sum of these values exceeds the range of a 64-bit float")
        })
    }
}
