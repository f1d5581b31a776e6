//! Reads the same table of several parts in key order.

use futures::future::try_join_all;
use lantern_cache::ReadOptions;
use lantern_index::codec::DecodeError;
use lantern_index::table::compare_keys;

use super::{Entry, TableScan};
use crate::{BuildInput, RunError, SectionId};

pub(crate) struct TableMerger<'a> {
    scans: Vec<TableScan<'a>>,
    /// The indexes of the unfinished scans, by descending current key.
    order: Vec<usize>,
}

impl<'a> TableMerger<'a> {
    pub async fn open(
        inputs: &'a [BuildInput],
        section_id: SectionId,
        options: ReadOptions,
    ) -> Result<Self, RunError> {
        let mut starts = Vec::with_capacity(inputs.len());
        for input in inputs {
            starts.push(async move {
                TableScan::start_full(input.data.open_table(section_id, options).await?).await
            });
        }
        let mut merger = Self { scans: try_join_all(starts).await?, order: Vec::new() };
        (0..inputs.len()).for_each(|input_index| merger.insert_scan(input_index));
        Ok(merger)
    }

    /// Returns the entry with the smallest key and the index of its input.
    #[inline]
    pub fn get_entry(&self) -> Option<(usize, Entry<'_>)> {
        let input_index = *self.order.last()?;
        Some((input_index, self.scans[input_index].get_entry()?))
    }

    #[inline]
    pub async fn advance(&mut self) -> Result<(), RunError> {
        if let Some(input_index) = self.order.pop() {
            if !self.scans[input_index].advance_within_block()? {
                Box::pin(self.scans[input_index].advance()).await?;
            }
            self.insert_scan(input_index);
        }
        Ok(())
    }

    pub fn report_corruption(&self, input_index: usize, cause: DecodeError) -> RunError {
        self.scans[input_index].table.report_corruption(cause)
    }

    fn insert_scan(&mut self, input_index: usize) {
        let Some(key) = self.scans[input_index].get_key() else { return };
        let is_larger = |&other: &usize| {
            self.scans[other].get_key().is_some_and(|other| compare_keys(other, key).is_ge())
        };
        // Successive keys often come from the same input, which takes one comparison.
        if self.order.last().is_none_or(is_larger) {
            self.order.push(input_index);
        } else {
            let index = self.order[..self.order.len() - 1].partition_point(is_larger);
            self.order.insert(index, input_index);
        }
    }
}
