//! The sign codes of one list, in the form that stays in memory and that queries scan.
//!
//! A code estimates the product of a residual `r` with `w - c`, where `w` is the query and `c` the
//! centroid: see [`super::codes`]. That estimate is `scale * (<w, signs> - <c, signs>)`. The second
//! term does not depend on the query, so decoding *folds* it into the offset of each vector. A query is
//! then quantized once for a run instead of once for each list.
//!
//! Each vector is kept in two layouts:
//!
//! - Its *head* is the first bits of its code. The rotation makes those a random sample of the
//!   dimensions, so they give the same estimate with a larger error, which is enough to reject most
//!   vectors. A *group* has the folded offsets, the scales and the heads of 32 vectors, with one
//!   register for each byte of a head.
//!   The first two *slices* of 64 bits are kept again, without other bytes between the groups, since a
//!   [`super::Screen`] reads only those.
//! - Its *record* is the whole code followed by [`RecordFields`]. A scan reads the records of the vectors
//!   that their heads do not reject, or only those that a selective filter allows.

use lantern_api::Metric;

use super::Quantizer;
use super::codes::{CHUNK_VECTOR_COUNT, FineFormat, GROUP_SIZE, Lanes};
use super::kernels::{REGISTER_BYTES, Register, SignQuery, get_head_byte_index};
use super::query::{ROUNDING_ERROR, get_dot_weight};
use super::simd::dispatch;
use crate::codec::DecodeError;

pub(super) const HEAD_GROUP_SIZE: usize = REGISTER_BYTES;
/// The registers of a group that hold one `f32` for each of its vectors.
const COLUMN_REGISTER_COUNT: usize = size_of::<f32>();
const RECORD_FIELD_BYTES: usize = 16;

/// Returns the number of bits in a head, for codes of `length` bits. The error of a head's estimate of
/// a cosine depends almost only on this number, and not on `length`.
pub(super) fn get_head_length(length: usize) -> usize {
    length.min(256)
}

/// 64 bits of the heads of one group.
pub(super) type HeadSlice = [Register; 8];

/// What follows the code in a record.
pub(super) struct RecordFields {
    pub folded_offset: f32,
    pub scale: f32,
    /// The stored offset, which the fine code needs.
    pub offset: f32,
    /// Locates the fine code, in the way that the caller of [`CoarseList::decode`] has chosen.
    pub code_address: u32,
}

/// The folded offsets, the scales and the heads of 32 vectors.
pub(super) struct HeadGroup<'a> {
    pub offsets: &'a [[u8; 4]; HEAD_GROUP_SIZE],
    pub scales: &'a [[u8; 4]; HEAD_GROUP_SIZE],
    pub heads: &'a [Register],
}

/// The coarse codes of one list. A *position* is the index of a vector in it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CoarseList {
    vector_count: usize,
    fine_format: FineFormat,
    /// The size of a code.
    code_bytes: usize,
    /// The number of registers in a group.
    group_length: usize,
    /// The least and the greatest root of an offset, which is `|r|` unless the metric is the dot product.
    norm_range: [f32; 2],
    /// The greatest scale. It is infinite if a scale or an offset has overflowed.
    max_scale: f32,
    /// Padded to whole groups with `u32::MAX`.
    ordinals: Vec<u32>,
    groups: Vec<Register>,
    /// The first slice of the heads of each group, and then the second. Empty if a head is the whole code.
    head_slices: Vec<HeadSlice>,
    /// Padded with one register, since a kernel reads whole registers.
    records: Vec<u8>,
}

impl CoarseList {
    /// Decodes the coarse `blocks` of the list `list_index`. `get_code_address` maps the index of a block
    /// and that of a vector in it to the address of the fine code.
    pub fn decode(
        quantizer: &Quantizer,
        fine_format: FineFormat,
        list_index: usize,
        blocks: &[impl AsRef<[u8]>],
        get_code_address: impl Fn(usize, usize) -> u32,
    ) -> Result<Self, DecodeError> {
        let length = quantizer.transform.get_padded_length();
        let mut list = Self::copy_codes(length, fine_format, blocks, get_code_address)?;
        let (centroid, step) = quantizer.centroids.find_centroid(list_index).unwrap_or_default();
        list.fold_offsets(quantizer.get_metric(), centroid, step);
        Ok(list)
    }

    /// Fills in everything except the folded offsets and the scales of the groups.
    fn copy_codes(
        length: usize,
        fine_format: FineFormat,
        blocks: &[impl AsRef<[u8]>],
        get_code_address: impl Fn(usize, usize) -> u32,
    ) -> Result<Self, DecodeError> {
        let (code_bytes, head_bytes) = (length / 8, get_head_length(length) / 8);
        let stored_group_length = 2 + length / 32;
        let stored_group_bytes = (1 + stored_group_length) * size_of::<Lanes>();
        let mut chunks: Vec<(&[[u8; 4]], &[Lanes])> = Vec::with_capacity(blocks.len());
        for block in blocks.iter().map(AsRef::as_ref) {
            if !block.len().is_multiple_of(stored_group_bytes)
                || block.len() / stored_group_bytes * GROUP_SIZE > CHUNK_VECTOR_COUNT
            {
                return Err(DecodeError("vector code block has the wrong size"));
            }
            let lanes: &[Lanes] = block.as_chunks().0.as_chunks().0;
            let (ordinals, groups) = lanes.split_at(block.len() / stored_group_bytes);
            let ordinals = ordinals.as_flattened();
            let vector_count = ordinals.partition_point(|&bytes| bytes != [u8::MAX; 4]);
            chunks.push((&ordinals[..vector_count], groups));
        }
        let vector_count: usize = chunks.iter().map(|(ordinals, _)| ordinals.len()).sum();
        let group_count = vector_count.div_ceil(HEAD_GROUP_SIZE);
        let group_length = 2 * COLUMN_REGISTER_COUNT + head_bytes;
        let record_bytes = code_bytes + RECORD_FIELD_BYTES;
        let mut list = Self {
            vector_count,
            fine_format,
            code_bytes,
            group_length,
            norm_range: [f32::INFINITY, 0.0],
            max_scale: 0.0,
            ordinals: vec![u32::MAX; group_count * HEAD_GROUP_SIZE],
            groups: vec![[0; REGISTER_BYTES]; group_count * group_length],
            head_slices: Vec::new(),
            records: vec![0; vector_count * record_bytes + REGISTER_BYTES],
        };
        let mut position = 0;
        for (block_index, (ordinals, groups)) in chunks.into_iter().enumerate() {
            for (index, &ordinal) in ordinals.iter().enumerate() {
                let stored =
                    &groups[index / GROUP_SIZE * stored_group_length..][..stored_group_length];
                let lane = index % GROUP_SIZE;
                let record = &mut list.records[position * record_bytes..][..record_bytes];
                let (code, fields) = record.split_at_mut(code_bytes);
                for (word, words) in code.as_chunks_mut().0.iter_mut().zip(&stored[2..]) {
                    *word = words[lane];
                }
                let address = get_code_address(block_index, index).to_le_bytes();
                fields[4..]
                    .copy_from_slice([stored[1][lane], stored[0][lane], address].as_flattened());
                let group = &mut list.groups[position / HEAD_GROUP_SIZE * group_length..];
                let byte_index = get_head_byte_index(position % HEAD_GROUP_SIZE);
                for (register, &byte) in
                    group[2 * COLUMN_REGISTER_COUNT..group_length].iter_mut().zip(&*code)
                {
                    register[byte_index] = byte;
                }
                list.ordinals[position] = u32::from_le_bytes(ordinal);
                position += 1;
                let [offset, scale] = [0, 1].map(|row| f32::from_le_bytes(stored[row][lane]));
                let [min_offset, max_offset] = list.norm_range;
                list.norm_range = [min_offset.min(offset), max_offset.max(offset)];
                let is_finite = (offset + scale).is_finite();
                list.max_scale = if is_finite { list.max_scale.max(scale) } else { f32::INFINITY };
            }
        }
        if head_bytes < code_bytes {
            let mut slices = Vec::with_capacity(2 * group_count);
            for slice_index in 0..2 {
                let groups = (0..group_count).map(|group_index| list.get_group(group_index));
                slices.extend(groups.map(|group| group.heads.as_chunks().0[slice_index]));
            }
            list.head_slices = slices;
        }
        list.norm_range = list.norm_range.map(|offset| offset.max(0.0).sqrt());
        Ok(list)
    }

    /// Completes the records and the groups. The centroid is `centroid` times `step`, or zero if
    /// `centroid` is empty.
    fn fold_offsets(&mut self, metric: Metric, centroid: &[i8], step: f32) {
        let length = 8 * self.code_bytes;
        let head_length = get_head_length(length);
        let (dot_weight, head_factor) =
            (get_dot_weight(metric), length as f32 / head_length as f32);
        let offset_weight = if metric == Metric::Dot { -1.0 } else { 1.0 };
        // An offset that has overflowed becomes NaN, which rejects nothing.
        let fold_offset = |fields: &RecordFields, centroid_dot: f32| {
            let term = dot_weight * fields.scale * step * centroid_dot;
            offset_weight * fields.offset + term
                - 4.0 * ROUNDING_ERROR * (fields.offset.abs() + term.abs())
        };
        dispatch(
            #[inline(always)]
            || {
                // The kernels take small values, so each byte is split into `16 * high + low`.
                let mut digits = Vec::new();
                if !centroid.is_empty() {
                    let low = Vec::from_iter(centroid.iter().map(|&value| value & 15));
                    let high = Vec::from_iter(centroid.iter().map(|&value| value >> 4));
                    digits.push((1, SignQuery::new(&low, head_length)));
                    digits.push((16, SignQuery::new(&high, head_length)));
                }
                for start in (0..self.vector_count).step_by(HEAD_GROUP_SIZE) {
                    let heads = self.get_group(start / HEAD_GROUP_SIZE).heads;
                    let mut head_dots = [0; HEAD_GROUP_SIZE];
                    for (weight, digit) in &digits {
                        let dots = digit.multiply_heads(heads, heads.as_ptr().cast());
                        head_dots.iter_mut().zip(dots).for_each(|(sum, dot)| *sum += weight * dot);
                    }
                    let mut columns = [[[0; 4]; HEAD_GROUP_SIZE]; 2];
                    for (lane, position) in (0..HEAD_GROUP_SIZE).zip(start..self.vector_count) {
                        let (fields, mut dot) = (self.get_fields(position), 0);
                        for (weight, digit) in &digits {
                            dot += weight * digit.multiply_code(self.get_record(position));
                        }
                        let field_start = position * self.get_record_bytes() + self.code_bytes;
                        self.records[field_start..][..4]
                            .copy_from_slice(&fold_offset(&fields, dot as f32).to_le_bytes());
                        columns[0][lane] =
                            fold_offset(&fields, head_factor * head_dots[lane] as f32)
                                .to_le_bytes();
                        columns[1][lane] = fields.scale.to_le_bytes();
                    }
                    self.groups[start / HEAD_GROUP_SIZE * self.group_length..]
                        [..2 * COLUMN_REGISTER_COUNT]
                        .as_flattened_mut()
                        .copy_from_slice(columns.as_flattened().as_flattened());
                }
            },
        );
    }

    pub fn get_vector_count(&self) -> usize {
        self.vector_count
    }

    pub(super) fn get_fine_format(&self) -> FineFormat {
        self.fine_format
    }

    /// Returns the top bits that the fine code of the vector at `position` lacks, if it lacks any.
    #[inline(always)]
    pub(super) fn get_top_bits(&self, position: usize) -> Option<&[u8]> {
        (self.fine_format == FineFormat::FiveBits)
            .then(|| &self.get_record(position)[..self.code_bytes])
    }

    pub(super) fn get_norm_range(&self) -> [f32; 2] {
        self.norm_range
    }

    pub(super) fn get_max_scale(&self) -> f32 {
        self.max_scale
    }

    /// Starts loading the record at `position`, which must be below the vector count.
    pub fn prefetch_record(&self, position: usize) {
        crate::prefetch::prefetch_to_l2(&self.get_record(position)[..self.get_record_bytes()]);
    }

    pub(super) fn has_finite_norms(&self) -> bool {
        self.max_scale.is_finite()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.ordinals)
            + size_of_val(&*self.groups)
            + size_of_val(&*self.head_slices)
            + self.records.len()
    }

    /// Returns the address of a group as a hint for prefetching. The group need not exist.
    #[inline(always)]
    pub(super) fn get_group_address(&self, group_index: usize) -> *const i8 {
        self.groups.as_ptr().wrapping_add(group_index * self.group_length).cast()
    }

    /// The same for the ordinals of a group.
    #[inline(always)]
    pub(super) fn get_ordinal_address(&self, group_index: usize) -> *const i8 {
        self.ordinals.as_ptr().wrapping_add(group_index * HEAD_GROUP_SIZE).cast()
    }

    /// Returns the first and the second slice of each group, or none if a head is the whole code.
    #[inline(always)]
    pub(super) fn get_head_slices(&self) -> [&[HeadSlice]; 2] {
        self.head_slices.split_at(self.head_slices.len() / 2).into()
    }

    /// Returns the ordinals of each group.
    #[inline(always)]
    pub(super) fn get_ordinals(&self) -> &[[u32; HEAD_GROUP_SIZE]] {
        self.ordinals.as_chunks().0
    }

    #[inline(always)]
    pub(super) fn get_ordinal(&self, position: usize) -> u32 {
        self.ordinals[position]
    }

    #[inline(always)]
    pub(super) fn get_group(&self, group_index: usize) -> HeadGroup<'_> {
        let group = &self.groups[group_index * self.group_length..][..self.group_length];
        let (columns, heads) = group.split_at(2 * COLUMN_REGISTER_COUNT);
        let columns = columns.as_flattened().as_chunks().0.as_chunks().0;
        HeadGroup { offsets: &columns[0], scales: &columns[1], heads }
    }

    #[inline(always)]
    pub(super) fn get_record_bytes(&self) -> usize {
        self.code_bytes + RECORD_FIELD_BYTES
    }

    /// Returns the record at `position`, followed by one register of other bytes.
    #[inline(always)]
    pub(super) fn get_record(&self, position: usize) -> &[u8] {
        &self.records[position * self.get_record_bytes()..]
            [..self.get_record_bytes() + REGISTER_BYTES]
    }

    #[inline(always)]
    pub(super) fn get_fields(&self, position: usize) -> RecordFields {
        let words =
            self.get_record(position)[self.code_bytes..][..RECORD_FIELD_BYTES].as_chunks().0;
        RecordFields {
            folded_offset: f32::from_le_bytes(words[0]),
            scale: f32::from_le_bytes(words[1]),
            offset: f32::from_le_bytes(words[2]),
            code_address: u32::from_le_bytes(words[3]),
        }
    }

    /// Returns the product of `signs` with the code at `position`, and the other fields of its record.
    #[inline(always)]
    pub(super) fn multiply_record(
        &self,
        position: usize,
        signs: &SignQuery,
    ) -> (i32, RecordFields) {
        (signs.multiply_code(self.get_record(position)), self.get_fields(position))
    }
}
