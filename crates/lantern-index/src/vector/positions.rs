//! Finds the vectors that a selective filter allows without visiting the others.
//!
//! A filter is a set of ordinals, and a list has its vectors in another order. Testing the ordinal of
//! every scanned vector costs more than scoring the few that pass. So a run keeps the inverse: the
//! *run position* of each row, which is its position in its list plus a multiple of 32 that the caller
//! assigns to that list. A query converts its filter to a set of run positions once, in time
//! proportional to the allowed rows, and then has one word for each group of each list.
//!
//! The inverse is not stored. Queries add the lists that they load, so it never causes a download.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use fixedbitset::FixedBitSet;

use super::coarse_list::{CoarseList, HEAD_GROUP_SIZE};

/// The run positions of the rows of the lists that have been added.
pub struct RowPositions {
    /// By ordinal. Each has one group added, so that the zero of an unknown row is in no list.
    positions: Box<[AtomicU32]>,
    /// By list index.
    is_added: Box<[AtomicBool]>,
    position_count: usize,
}

/// A filter as a set of run positions.
pub struct AllowedPositions {
    /// A bit for each vector of each group, after one unused word.
    words: Vec<u32>,
    /// By list index, whether `words` covers the list.
    is_covered: Vec<bool>,
}

impl RowPositions {
    /// All run positions must be below `position_count`, a multiple of 32 that leaves room for one more group.
    pub fn new(row_count: usize, list_count: usize, position_count: usize) -> Self {
        Self {
            positions: (0..row_count).map(|_| AtomicU32::new(0)).collect(),
            is_added: (0..list_count).map(|_| AtomicBool::new(false)).collect(),
            position_count,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.positions) + size_of_val(&*self.is_added)
    }

    /// Adds a list whose first vector has the run position `start`, unless it has been added.
    pub fn add_list(&self, list_index: u32, start: usize, codes: &CoarseList) {
        let is_added = &self.is_added[list_index as usize];
        if is_added.load(Ordering::Relaxed) {
            return;
        }
        for (position, &ordinal) in
            (start + HEAD_GROUP_SIZE..).zip(codes.get_ordinals().as_flattened())
        {
            if let Some(slot) = self.positions.get(ordinal as usize) {
                slot.store(position as u32, Ordering::Relaxed);
            }
        }
        is_added.store(true, Ordering::Release);
    }

    pub fn convert_filter(&self, allowed: &FixedBitSet) -> AllowedPositions {
        // The flags are read first, so that the positions of each covered list are complete.
        let is_covered = self.is_added.iter().map(|flag| flag.load(Ordering::Acquire)).collect();
        let mut words = vec![0; 1 + self.position_count / HEAD_GROUP_SIZE];
        // Collecting the ordinals keeps the mispredicted branches of that loop from serializing the loads.
        let mut ordinals =
            allowed.ones().take_while(|&ordinal| ordinal < self.positions.len()).peekable();
        let mut batch = Vec::with_capacity(256);
        while ordinals.peek().is_some() {
            batch.extend(ordinals.by_ref().take(256));
            for ordinal in batch.drain(..) {
                let position = self.positions[ordinal].load(Ordering::Relaxed) as usize;
                words[position / HEAD_GROUP_SIZE] |= 1 << (position % HEAD_GROUP_SIZE);
            }
        }
        AllowedPositions { words, is_covered }
    }
}

impl AllowedPositions {
    /// Returns a word for each group of a list, or `None` if the list had not been added. The arguments
    /// are those of [`RowPositions::add_list`].
    pub fn get_list_words(
        &self,
        list_index: u32,
        start: usize,
        codes: &CoarseList,
    ) -> Option<&[u32]> {
        let words = &self.words[1 + start / HEAD_GROUP_SIZE..][..codes.get_ordinals().len()];
        self.is_covered[list_index as usize].then_some(words)
    }
}
