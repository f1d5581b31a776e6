//! Sets of rows as one bitmap for each part.

use fixedbitset::FixedBitSet;
use lantern_api::ApiError;
use lantern_index::bitmap::{count_members, negate_members};
use lantern_snapshot::{Part, RowLocation};

use crate::budget::{MemoryBudget, Reservation};

/// Ordinals for each part of a snapshot. It may include dead rows until [`RowSet::remove_dead`].
pub(crate) struct RowSet<'a> {
    pub parts: Vec<FixedBitSet>,
    reservation: Reservation<'a>,
}

impl<'a> RowSet<'a> {
    pub fn new(parts: Vec<FixedBitSet>, budget: &'a MemoryBudget) -> Result<Self, ApiError> {
        let byte_count = parts.iter().map(|rows| rows.len() / 8).sum();
        Ok(Self { parts, reservation: budget.reserve(byte_count)? })
    }

    pub fn create_empty(parts: &[Part], budget: &'a MemoryBudget) -> Result<Self, ApiError> {
        let row_counts = parts.iter().map(|part| part.get_row_count());
        Self::new(
            row_counts.map(|count| FixedBitSet::with_capacity(count as usize)).collect(),
            budget,
        )
    }

    /// Adds the bitmaps of the parts that follow those of this set.
    pub fn append(&mut self, mut other: Self) {
        self.parts.append(&mut other.parts);
        self.reservation.absorb(other.reservation);
    }

    pub fn contains(&self, location: RowLocation) -> bool {
        self.parts[location.part_index].contains(location.ordinal as usize)
    }

    pub fn set(&mut self, location: RowLocation, is_member: bool) {
        self.parts[location.part_index].set(location.ordinal as usize, is_member);
    }

    pub fn count_rows(&self) -> usize {
        self.parts.iter().map(count_members).sum()
    }

    pub fn iter_locations(&self) -> impl Iterator<Item = RowLocation> {
        self.parts.iter().enumerate().flat_map(|(part_index, rows)| {
            rows.ones().map(move |ordinal| RowLocation { part_index, ordinal: ordinal as u32 })
        })
    }

    #[must_use]
    pub fn negate(mut self) -> Self {
        self.parts.iter_mut().for_each(negate_members);
        self
    }

    /// Applies `operation`, such as [`FixedBitSet::intersect_with`], to each pair of bitmaps.
    pub fn combine(&mut self, other: &RowSet, operation: fn(&mut FixedBitSet, &FixedBitSet)) {
        self.parts.iter_mut().zip(&other.parts).for_each(|(rows, other)| operation(rows, other));
    }

    pub fn remove_dead(&mut self, parts: &[Part]) {
        for (rows, part) in self.parts.iter_mut().zip(parts) {
            rows.difference_with(part.get_dead_rows());
        }
    }
}
