//! The header of the row section: the file, the group and the entry of each row.
//!
//! ```text
//! header   = groups                                            a run without row files
//!          | 0x00 file_count:varint (groups:bytes){file_count} location*
//! location = (file_number << 1 | has_gap):varint gap:varint?   one for each ordinal
//! ```
//!
//! File number 0 is the run's own payload, and number `n` is row file `n - 1` of its reference. The
//! first form never starts with 0, because its first offset is a payload address.
//!
//! The rows of a file are in id order like those of the run, so a location needs only the number of
//! the file's rows that it skips. Without locations, the run has all rows of its files in order.

use bytes::Bytes;
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use lantern_index::prefetch::prefetch_line;

use super::groups::{GroupCursor, GroupList, RowGroup};
use crate::Section;
use crate::container::compute_row_file_base;

/// A row of a file.
#[derive(Clone, Copy, Debug)]
pub(super) struct FileRow {
    pub file_number: usize,
    pub row_index: u32,
}

/// The blocks of a row, and its entry in them.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowEntry {
    pub file_number: usize,
    pub group: RowGroup,
    pub entry_index: u32,
}

impl RowEntry {
    /// Returns the mean stored size of the rows of the group.
    pub fn estimate_stored_bytes(&self) -> usize {
        (self.group.vectors_length.saturating_add(self.group.fields_length) / self.group.row_count)
            as usize
    }
}

pub(crate) struct RowDirectory {
    /// By file number.
    pub(super) files: Vec<GroupList>,
    /// The rows of all files are numbered consecutively by *slot*. This has the first slot of each file.
    first_slots: Vec<u32>,
    /// The slot of each ordinal, or nothing if they are equal.
    slots: Vec<u32>,
    pub row_count: u32,
}

impl RowDirectory {
    /// `ordinal` must be below the row count.
    pub(super) fn find_file_row(&self, ordinal: u32) -> FileRow {
        let slot = self.slots.get(ordinal as usize).copied().unwrap_or(ordinal);
        let file_number = self.first_slots.partition_point(|&first_slot| first_slot <= slot) - 1;
        FileRow { file_number, row_index: slot - self.first_slots[file_number] }
    }

    /// Overlaps the three dependent CPU cache misses of each of `ordinals` with those of the others.
    pub(super) fn prefetch_entries(&self, ordinals: &[u32]) {
        let ordinals = ordinals.iter().copied().filter(|&ordinal| ordinal < self.row_count);
        ordinals
            .clone()
            .filter_map(|ordinal| self.slots.get(ordinal as usize))
            .for_each(prefetch_line);
        let rows = ordinals.map(|ordinal| self.find_file_row(ordinal));
        rows.clone()
            .for_each(|row| self.files[row.file_number].prefetch_restart_point(row.row_index));
        rows.for_each(|row| self.files[row.file_number].prefetch_groups(row.row_index));
    }

    pub(super) fn create_cursor(&self) -> EntryCursor<'_> {
        EntryCursor { directory: self, file_number: 0, groups: self.files[0].create_cursor() }
    }

    fn decode_slots(&self, reader: &mut Reader) -> Result<Vec<u32>, DecodeError> {
        const INVALID_LOCATION: DecodeError = DecodeError("row location is outside its file");
        let mut next_indexes = vec![0u32; self.files.len()];
        let mut slots =
            Vec::with_capacity(reader.get_remaining().len().min(self.row_count as usize));
        while !reader.is_empty() {
            let tag = reader.read_varint_u32()? as usize;
            let gap = if tag & 1 == 1 { reader.read_varint_u32()? } else { 0 };
            let next_index = next_indexes.get_mut(tag >> 1).ok_or(INVALID_LOCATION)?;
            let row_index = next_index.saturating_add(gap);
            if row_index >= self.files[tag >> 1].row_count {
                return Err(INVALID_LOCATION);
            }
            *next_index = row_index + 1;
            slots.push(self.first_slots[tag >> 1] + row_index);
        }
        slots.shrink_to_fit();
        Ok(slots)
    }
}

impl Section for RowDirectory {
    fn decode(header: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(header.strip_prefix(&[0]).unwrap_or_default());
        let mut files = Vec::new();
        if !reader.is_empty() {
            for file_number in 0..reader.read_count()? {
                let base = file_number.checked_sub(1).map_or(0, compute_row_file_base);
                files.push(GroupList::decode(header.slice_ref(reader.read_bytes()?), base)?);
            }
        }
        if files.is_empty() {
            files.push(GroupList::decode(header.clone(), 0)?);
        }
        let (mut first_slots, mut row_count) = (Vec::with_capacity(files.len()), 0u32);
        for file in &files {
            first_slots.push(row_count);
            row_count = (row_count.checked_add(file.row_count))
                .ok_or(DecodeError("row files have 2^32 rows"))?;
        }
        let mut directory = Self { files, first_slots, slots: Vec::new(), row_count };
        if !reader.is_empty() {
            directory.slots = directory.decode_slots(&mut reader)?;
            directory.row_count = directory.slots.len() as u32;
        }
        Ok(directory)
    }

    fn get_memory_bytes(&self) -> usize {
        let file_bytes: usize = self.files.iter().map(GroupList::get_memory_bytes).sum();
        file_bytes + size_of_val(&*self.first_slots) + size_of_val(&*self.slots)
    }
}

/// Finds entries in any order, and without a search if successive ones are close in one file.
pub(super) struct EntryCursor<'a> {
    directory: &'a RowDirectory,
    file_number: usize,
    groups: GroupCursor<'a>,
}

impl EntryCursor<'_> {
    pub fn find_entry(&mut self, ordinal: u32) -> Result<RowEntry, DecodeError> {
        if ordinal >= self.directory.row_count {
            return Err(DecodeError("ordinal exceeds the row count"));
        }
        let FileRow { file_number, row_index } = self.directory.find_file_row(ordinal);
        if file_number != self.file_number {
            (self.file_number, self.groups) =
                (file_number, self.directory.files[file_number].create_cursor());
        }
        let group = self.groups.find_group(row_index)?;
        Ok(RowEntry { file_number, group, entry_index: row_index - group.first_ordinal })
    }
}

/// Encodes the locations of a run's rows, in ordinal order.
#[derive(Default)]
pub(super) struct LocationEncoder {
    /// For each file, the index after its last encoded row.
    next_indexes: Vec<u32>,
    locations: Vec<u8>,
}

impl LocationEncoder {
    pub fn add_row(&mut self, FileRow { file_number, row_index }: FileRow) {
        if file_number >= self.next_indexes.len() {
            self.next_indexes.resize(file_number + 1, 0);
        }
        let gap = row_index - std::mem::replace(&mut self.next_indexes[file_number], row_index + 1);
        write_varint(&mut self.locations, (file_number as u64) << 1 | u64::from(gap > 0));
        if gap > 0 {
            write_varint(&mut self.locations, gap.into());
        }
    }

    /// Returns the section header. `files` has the encoded groups of each file number.
    pub fn encode_header(self, files: &[&[u8]]) -> Vec<u8> {
        if let [own_groups] = files {
            return own_groups.to_vec();
        }
        let mut header = vec![0];
        write_varint(&mut header, files.len() as u64);
        files.iter().for_each(|groups| write_bytes(&mut header, groups));
        header.extend_from_slice(&self.locations);
        header
    }
}
