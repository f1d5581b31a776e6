//! Where the blocks of each row group are, in a row file or in the payload of a run.
//!
//! ```text
//! groups = first_offset:varint group*
//! group  = (fields_length << 1 | has_new_shape):varint (row_count:varint vectors_length:varint)?
//! ```
//!
//! A typical group is one row, so the list stays in this form in memory, at 2 bytes a group.

use std::ops::Range;

use bytes::Bytes;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::prefetch::prefetch;
use lantern_threshold::Threshold;

use crate::BlockAddress;

/// A lookup decodes half this many groups on average. Each restart point takes 32 bytes.
const RESTART_INTERVAL: Threshold = Threshold::new(32, 1..=4);

/// Consecutive rows: a block of their vectors, if they have any, and then a block of their fields.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct RowGroup {
    pub offset: u64,
    pub first_ordinal: u32,
    pub row_count: u32,
    pub vectors_length: u32,
    pub fields_length: u32,
}

impl RowGroup {
    pub fn get_ordinals(&self) -> Range<u32> {
        self.first_ordinal..self.first_ordinal.saturating_add(self.row_count)
    }

    pub fn get_vectors_address(&self) -> Option<BlockAddress> {
        let address = BlockAddress { offset: self.offset, length: self.vectors_length };
        (address.length > 0).then_some(address)
    }

    pub fn get_fields_address(&self) -> BlockAddress {
        let offset = self.offset.saturating_add(self.vectors_length.into());
        BlockAddress { offset, length: self.fields_length }
    }

    /// Appends this group to `header`. It must directly follow `previous`, unless it is the first.
    pub fn encode(&self, previous: &Self, header: &mut Vec<u8>) {
        if header.is_empty() {
            write_varint(header, self.offset);
        }
        let has_new_shape =
            (self.row_count, self.vectors_length) != (previous.row_count, previous.vectors_length);
        write_varint(header, u64::from(self.fields_length) << 1 | u64::from(has_new_shape));
        if has_new_shape {
            write_varint(header, self.row_count.into());
            write_varint(header, self.vectors_length.into());
        }
    }

    /// Replaces this group with its successor.
    #[inline]
    fn decode_next(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        self.offset = self.get_fields_address().get_end();
        self.first_ordinal = self.get_ordinals().end;
        let tagged_length = reader.read_varint_u32()?;
        self.fields_length = tagged_length >> 1;
        if tagged_length & 1 == 1 {
            self.row_count = reader.read_varint_u32()?;
            self.vectors_length = reader.read_varint_u32()?;
        }
        Ok(())
    }
}

pub(super) struct GroupList {
    pub header: Bytes,
    /// Decoded groups, each with the offset of its successor in `header`.
    restart_points: Vec<(RowGroup, usize)>,
    /// The first ordinal of the second restart point, or 1.
    restart_stride: u32,
    pub row_count: u32,
}

impl GroupList {
    /// Starts to load the restart points that [`Self::find_restart_point`] reads first.
    pub fn prefetch_restart_point(&self, ordinal: u32) {
        let points = self.restart_points.get((ordinal / self.restart_stride) as usize..);
        points.inspect(|points| prefetch(&points[..points.len().min(2)]));
    }

    /// Starts to load the encoded groups between the restart point of `ordinal` and the next one.
    pub fn prefetch_groups(&self, ordinal: u32) {
        let groups = self.find_restart_point(ordinal).map(|(_, offset)| &self.header[*offset..]);
        groups.inspect(|groups| {
            prefetch(&groups[..groups.len().min(2 * RESTART_INTERVAL.get_value())])
        });
    }

    /// Returns the last restart point at or before `ordinal`. Groups usually have equal row counts,
    /// which gives its index without the CPU cache misses of a binary search.
    fn find_restart_point(&self, ordinal: u32) -> Option<&(RowGroup, usize)> {
        let points = &self.restart_points;
        let is_before = |(group, _): &(RowGroup, usize)| group.first_ordinal <= ordinal;
        let index = (ordinal / self.restart_stride) as usize;
        if points.get(index).is_some_and(is_before) && !points.get(index + 1).is_some_and(is_before)
        {
            return points.get(index);
        }
        points[..points.partition_point(is_before)].last()
    }

    pub fn create_cursor(&self) -> GroupCursor<'_> {
        GroupCursor { list: self, group: RowGroup::default(), reader: Reader::new(&[]) }
    }

    /// Decodes the groups in `header`, whose offsets are relative to the address `base`.
    pub fn decode(header: Bytes, base: u64) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(&header);
        let first_offset = if reader.is_empty() { 0 } else { reader.read_varint()? };
        let mut group =
            RowGroup { offset: base.saturating_add(first_offset), ..RowGroup::default() };
        let (mut restart_points, mut group_count) = (Vec::new(), 0);
        while !reader.is_empty() {
            group.decode_next(reader)?;
            if group_count % RESTART_INTERVAL.get_limit_for(group_count + 1) == 0 {
                restart_points.push((group, header.len() - reader.get_remaining().len()));
            }
            group_count += 1;
        }
        restart_points.shrink_to_fit();
        let restart_stride =
            restart_points.get(1).map_or(1, |(group, _)| group.first_ordinal.max(1));
        Ok(Self { header, restart_points, restart_stride, row_count: group.get_ordinals().end })
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.restart_points)
    }
}

/// Finds groups in any order, and without a search if the ordinals ascend in small steps.
pub(super) struct GroupCursor<'a> {
    list: &'a GroupList,
    group: RowGroup,
    reader: Reader<'a>,
}

impl GroupCursor<'_> {
    pub fn find_group(&mut self, ordinal: u32) -> Result<RowGroup, DecodeError> {
        let distance = ordinal.wrapping_sub(self.group.first_ordinal) as usize;
        if distance >= RESTART_INTERVAL.get_value() * self.group.row_count as usize
            || ordinal < self.group.first_ordinal
        {
            let &(group, offset) = self
                .list
                .find_restart_point(ordinal)
                .ok_or(DecodeError("row directory is empty"))?;
            (self.group, self.reader) = (group, Reader::new(&self.list.header[offset..]));
        }
        while self.group.get_ordinals().end <= ordinal {
            self.group.decode_next(&mut self.reader)?;
        }
        Ok(self.group)
    }
}
