//! The codes of a vector's residual from its centroid, and their layout in chunks.
//!
//! Both codes follow RaBitQ: a rotated residual `r` is rounded to a grid point `g`, and `<q, r>` is
//! estimated without bias as `<q, g> * |r|^2 / <r, g>`. The last factor is the code's *scale*.
//!
//! The *coarse* block of a chunk has the ordinals and then groups of 16 vectors: their offsets
//! (the part of a distance that does not depend on the query), their scales, and their sign bits
//! with the 32-bit words interleaved. Queries scan it as a [`super::CoarseList`].
//! The *fine* codes have a scale and 4 bits a dimension for each vector: see [`FineFormat`].

use lantern_api::Metric;

use super::centroids::ByteVectors;
use super::distance::{compute_squared_norm, decode_values};
use super::simd::{
    DIMENSION_ALIGNMENT, compute_dot, dispatch, extract_bit_plane, find_max_magnitude, fold_lanes,
    quantize,
};
use super::transform::{RotationBuffer, get_normalization};
use super::{GapTable, ListExtent, NormBounds, Quantizer};
use crate::codec::DecodeError;
use crate::prefetch::{prefetch, prefetch_prefix};

pub(super) const GROUP_SIZE: usize = 16;
/// One 32-bit value for each vector of a group.
pub(super) type Lanes = [[u8; 4]; GROUP_SIZE];

/// The most vectors in a chunk.
pub const CHUNK_VECTOR_COUNT: usize = 256;

/// The step, in standard deviations, of the best uniform 4-bit quantizer of a normal variable.
pub(super) const FOUR_BIT_STEP: f32 = 0.3352;

/// What the four bits of a dimension in a fine code are. The top bit of a level is its sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FineFormat {
    /// A whole level, which repeats the bit of the coarse code. The largest values are clamped.
    #[default]
    FourBits,
    /// The low bits of a level whose top bit only the coarse code has. That halves the error. The levels
    /// span the largest value of each vector, since clamping would give some vectors far larger errors.
    FiveBits,
}

impl FineFormat {
    #[inline(always)]
    fn get_sign_bit(self) -> usize {
        if self == Self::FiveBits { 4 } else { 3 }
    }

    /// A level `u` stands for `u - center` steps.
    #[inline(always)]
    pub(super) fn get_level_center(self) -> f32 {
        f32::from(1u8 << self.get_sign_bit()) - 0.5
    }
}

/// The coarse block and the fine codes of up to 256 vectors of one list.
#[derive(Default)]
pub struct EncodedChunk {
    pub coarse: Vec<u8>,
    pub fine: Vec<u8>,
}

/// The fine code of a vector that is in no run, under [`Quantizer::for_row_codes`] and in [`FineFormat::FourBits`].
#[derive(Debug)]
pub struct RowCode {
    pub(super) offset: f32,
    /// The scale of the sign code, whose bits are the high bits of the levels in `code`.
    sign_scale: f32,
    pub(super) code: Box<[u8]>,
}

impl RowCode {
    pub fn new(metric: Metric, vector: &[u8]) -> Self {
        let length = (vector.len() / 4).next_multiple_of(DIMENSION_ALIGNMENT);
        let (mut buffer, mut levels) = (RotationBuffer::new(length), vec![0; length]);
        let mut code = Vec::with_capacity(4 + length / 2);
        let (squared_norm, sign_scale) = dispatch(
            #[inline(always)]
            || {
                let factor = get_normalization(metric, vector);
                buffer
                    .rotate(decode_values(vector).map(|value| (f64::from(value) * factor) as f32));
                let format = FineFormat::FourBits;
                let squared_norm = quantize_residual(format, &buffer.values, &mut levels);
                append_fine_code(format, &buffer.values, squared_norm, &mut levels, &mut code);
                (squared_norm, compute_sign_scale(&buffer.values, squared_norm))
            },
        );
        let offset = if metric == Metric::Dot { 0.0 } else { squared_norm };
        Self { offset, sign_scale, code: code.into() }
    }

    pub fn get_fine_code(&self) -> &[u8] {
        &self.code
    }

    /// Returns the coarse block of at most [`CHUNK_VECTOR_COUNT`] `rows`, given their ordinals and
    /// codes, or `None` if there are none.
    pub fn encode_coarse_block(rows: &[(u32, &Self)]) -> Option<Vec<u8>> {
        let mut list = ListBuffer::default();
        for (index, &(ordinal, row)) in rows.iter().enumerate() {
            rows.get(index + 4).inspect(|(_, row)| prefetch(&*row.code));
            let levels = row.code[4..].as_chunks().0;
            let (words, lane) =
                list.push_lane(ordinal, row.offset, row.sign_scale, 2 * levels.len());
            let (low_words, high_words) = words.split_at_mut(levels.len());
            for ((low, high), levels) in low_words.iter_mut().zip(high_words).zip(levels) {
                low[lane] = extract_bit_plane(levels, 3).to_le_bytes();
                high[lane] = extract_bit_plane(levels, 7).to_le_bytes();
            }
        }
        list.finish_chunk();
        list.full_chunks.pop().map(|chunk| chunk.coarse)
    }
}

/// Writes the level of each value and returns the squared norm.
#[inline(always)]
fn quantize_residual(format: FineFormat, residual: &[f32], levels: &mut [u8]) -> f32 {
    let squared_norm = compute_dot(residual, residual);
    let center = format.get_level_center();
    let step = match format {
        FineFormat::FourBits => FOUR_BIT_STEP * (squared_norm / residual.len() as f32).sqrt(),
        FineFormat::FiveBits => find_max_magnitude(residual) / (center + 0.5),
    };
    quantize(residual, 1.0 / step, center, 2.0 * center, levels);
    squared_norm
}

#[inline(always)]
fn compute_scale(squared_norm: f32, code_dot: f32) -> f32 {
    if squared_norm == 0.0 { 0.0 } else { squared_norm / code_dot }
}

#[inline(always)]
fn compute_sign_scale(residual: &[f32], squared_norm: f32) -> f32 {
    let sign_dot = fold_lanes(residual, residual, |value, _| value.abs(), |sum, term| sum + term);
    compute_scale(squared_norm, sign_dot)
}

/// Appends the scale, then the first half of `levels` in low nibbles and the second in high ones.
#[inline(always)]
fn append_fine_code(
    format: FineFormat,
    residual: &[f32],
    squared_norm: f32,
    levels: &mut [u8],
    output: &mut Vec<u8>,
) {
    let center = format.get_level_center();
    let multiply = |value, level| value * (f32::from(level) - center);
    let code_dot = fold_lanes(residual, levels, multiply, |sum, term| sum + term);
    let (low, high) = levels.split_at_mut(residual.len() / 2);
    for (low, high) in low.iter_mut().zip(high) {
        *low = *low & 15 | *high << 4;
    }
    output.extend(compute_scale(squared_norm, code_dot).to_le_bytes());
    output.extend_from_slice(low);
}

#[derive(Default)]
struct ListBuffer {
    full_chunks: Vec<EncodedChunk>,
    ordinals: Vec<u32>,
    groups: Vec<Lanes>,
    fine: Vec<u8>,
}

impl ListBuffer {
    fn finish_chunk(&mut self) {
        if self.ordinals.is_empty() {
            return;
        }
        self.ordinals.resize(self.ordinals.len().next_multiple_of(GROUP_SIZE), u32::MAX);
        let groups = self.groups.as_flattened().as_flattened();
        let mut coarse = Vec::with_capacity(self.ordinals.len() * 4 + groups.len());
        coarse.extend(self.ordinals.drain(..).flat_map(u32::to_le_bytes));
        coarse.extend_from_slice(groups);
        self.groups.clear();
        self.fine.shrink_to_fit();
        self.full_chunks.push(EncodedChunk { coarse, fine: std::mem::take(&mut self.fine) });
    }

    /// Adds a vector to the coarse block. Returns the `word_count` words of its group and its lane
    /// in them, to which the caller writes the sign bits.
    #[inline(always)]
    fn push_lane(
        &mut self,
        ordinal: u32,
        offset: f32,
        scale: f32,
        word_count: usize,
    ) -> (&mut [Lanes], usize) {
        let lane = self.ordinals.len() % GROUP_SIZE;
        if lane == 0 {
            self.groups.resize(self.groups.len() + 2 + word_count, Lanes::default());
        }
        self.ordinals.push(ordinal);
        let group_start = self.groups.len() - (2 + word_count);
        let group = &mut self.groups[group_start..];
        (group[0][lane], group[1][lane]) = (offset.to_le_bytes(), scale.to_le_bytes());
        (&mut group[2..], lane)
    }

    /// Adds the sign code of `residual` to the coarse block, and writes its `levels`. Returns
    /// its squared norm.
    #[inline(always)]
    fn push_signs(
        &mut self,
        format: FineFormat,
        ordinal: u32,
        residual: &[f32],
        offset: Option<f32>,
        levels: &mut [u8],
    ) -> f32 {
        let squared_norm = quantize_residual(format, residual, levels);
        let (offset, scale) =
            (offset.unwrap_or(squared_norm), compute_sign_scale(residual, squared_norm));
        let (words, lane) = self.push_lane(ordinal, offset, scale, levels.len() / 32);
        for (words, levels) in words.iter_mut().zip(levels.as_chunks().0) {
            words[lane] = extract_bit_plane(levels, format.get_sign_bit()).to_le_bytes();
        }
        squared_norm
    }

    /// `levels` is scratch space.
    #[inline(always)]
    fn push_residual(
        &mut self,
        format: FineFormat,
        ordinal: u32,
        residual: &[f32],
        offset: Option<f32>,
        levels: &mut [u8],
    ) {
        if self.ordinals.len().is_multiple_of(GROUP_SIZE) {
            self.fine.reserve(GROUP_SIZE * (4 + levels.len() / 2));
        }
        let squared_norm = self.push_signs(format, ordinal, residual, offset, levels);
        append_fine_code(format, residual, squared_norm, levels, &mut self.fine);
        if self.ordinals.len() == CHUNK_VECTOR_COUNT {
            self.finish_chunk();
        }
    }
}

/// Assigns vectors to lists and buffers their codes.
pub struct ListEncoder<'a> {
    quantizer: &'a Quantizer,
    fine_format: FineFormat,
    lists: Vec<ListBuffer>,
    buffered_bytes: usize,
    max_squared_norm: f64,
    /// Empty unless [`Quantizer::needs_max_norm`].
    extents: Vec<ListExtent>,
    gaps: GapTable,
}

impl<'a> ListEncoder<'a> {
    pub fn new(quantizer: &'a Quantizer, fine_format: FineFormat) -> Self {
        let lists = (0..quantizer.get_list_count()).map(|_| ListBuffer::default()).collect();
        let extent_count = if quantizer.needs_max_norm() { quantizer.get_list_count() } else { 0 };
        let extents = vec![ListExtent::default(); extent_count];
        let gaps = GapTable::new(quantizer.centroids.get_count());
        Self {
            quantizer,
            fine_format,
            lists,
            buffered_bytes: 0,
            max_squared_norm: 0.0,
            extents,
            gaps,
        }
    }

    /// Encodes stored `vectors` of the quantizer's dimension count, which belong to `ordinals`.
    pub fn add_vectors(&mut self, ordinals: &[u32], vectors: &[&[u8]]) {
        const BATCH_SIZE: usize = super::centroids::TILE_SIZE;
        let Quantizer { transform, centroids, .. } = self.quantizer;
        let length = transform.get_padded_length();
        let mut buffers: [_; BATCH_SIZE] = std::array::from_fn(|_| RotationBuffer::new(length));
        let (mut costs, mut levels, mut centroid) =
            (<[Vec<f32>; BATCH_SIZE]>::default(), vec![0; length], Vec::new());
        let mut rotated = ByteVectors::new(length);
        let mut next_vectors = vectors.iter().skip(1);
        for (ordinals, vectors) in ordinals.chunks(BATCH_SIZE).zip(vectors.chunks(BATCH_SIZE)) {
            rotated.values.clear();
            rotated.steps.clear();
            dispatch(
                #[inline(always)]
                || {
                    for (buffer, vector) in buffers.iter_mut().zip(vectors) {
                        next_vectors.next().inspect(|vector| prefetch_prefix(vector));
                        transform.apply(vector, buffer);
                        if centroids.get_count() > 0 {
                            rotated.push_vector(&buffer.values);
                        }
                    }
                    if centroids.get_count() > 0 {
                        centroids.compute_costs(&rotated, &mut costs);
                    }
                },
            );
            for (index, &ordinal) in ordinals.iter().enumerate() {
                let residual = &mut buffers[index].values;
                dispatch(
                    #[inline(always)]
                    || {
                        let list_index = self.gaps.assign_vector(&costs[index]);
                        centroids.add_centroid(list_index, -1.0, residual);
                        let mut offset = None;
                        if transform.metric == Metric::Dot {
                            self.quantizer.get_uncentred_centroid(list_index, &mut centroid);
                            let product = *offset.insert(compute_dot(&centroid, residual));
                            if let Some(extent) = self.extents.get_mut(list_index) {
                                extent.add_residual(&centroid, residual, product);
                            }
                            self.max_squared_norm =
                                self.max_squared_norm.max(compute_squared_norm(vectors[index]));
                        }
                        self.lists[list_index].push_residual(
                            self.fine_format,
                            ordinal,
                            residual,
                            offset,
                            &mut levels,
                        );
                    },
                );
            }
        }
        self.buffered_bytes += ordinals.len() * (length * 5 / 8 + 16);
    }

    /// Adds the vectors of a stored chunk of the list `list_index`, whose run has the same quantizer and [`FineFormat`].
    /// `new_ordinals` has the new ordinal of each row of that run, or `u32::MAX` if it is dropped.
    /// Returns the number of vectors that are kept.
    pub fn copy_chunk(
        &mut self,
        list_index: usize,
        coarse: &[u8],
        pages: &[impl AsRef<[u8]>],
        new_ordinals: &[u32],
    ) -> Result<usize, DecodeError> {
        let word_count = self.quantizer.transform.get_padded_length() / 32;
        let (code_bytes, group_bytes) =
            (self.quantizer.get_fine_code_bytes(), (3 + word_count) * size_of::<Lanes>());
        if !coarse.len().is_multiple_of(group_bytes) {
            return Err(DecodeError("vector code block has the wrong size"));
        }
        let lanes: &[Lanes] = coarse.as_chunks().0.as_chunks().0;
        let (ordinals, groups) = lanes.split_at(coarse.len() / group_bytes);
        let ordinals = ordinals.as_flattened().iter().map(|&bytes| u32::from_le_bytes(bytes));
        // The lookups miss the CPU cache, and overlap only in a loop of their own.
        let ordinals: Option<Vec<u32>> = (ordinals.take_while(|&ordinal| ordinal != u32::MAX))
            .map(|ordinal| new_ordinals.get(ordinal as usize).copied())
            .collect();
        let ordinals = ordinals.ok_or(DecodeError("vector ordinal exceeds the row count"))?;
        let mut codes = pages.iter().flat_map(|page| page.as_ref().chunks_exact(code_bytes));
        let (list, mut kept_count) = (&mut self.lists[list_index], 0);
        for (index, ordinal) in ordinals.into_iter().enumerate() {
            let code = codes.next().ok_or(DecodeError("fine vector codes are truncated"))?;
            if ordinal == u32::MAX {
                continue;
            }
            let source = &groups[index / GROUP_SIZE * (2 + word_count)..][..2 + word_count];
            let source_lane = index % GROUP_SIZE;
            let [offset, scale] = [0, 1].map(|row| f32::from_le_bytes(source[row][source_lane]));
            let (words, lane) = list.push_lane(ordinal, offset, scale, word_count);
            for (words, source_words) in words.iter_mut().zip(&source[2..]) {
                words[lane] = source_words[source_lane];
            }
            list.fine.reserve((CHUNK_VECTOR_COUNT + 1 - list.ordinals.len()) * code_bytes);
            list.fine.extend_from_slice(code);
            if list.ordinals.len() == CHUNK_VECTOR_COUNT {
                list.finish_chunk();
            }
            kept_count += 1;
        }
        Ok(kept_count)
    }

    /// Widens the largest norm and the extents to those of a run whose chunks are copied. They stay
    /// bounds, although they include its dropped rows.
    pub fn add_norm_bounds(&mut self, bounds: &NormBounds) {
        self.max_squared_norm = self.max_squared_norm.max(bounds.max_norm.powi(2));
        let extents = bounds.list_extents.as_deref().unwrap_or_default();
        self.extents.iter_mut().zip(extents).for_each(|(extent, other)| extent.add_extent(other));
    }

    /// For the dot product: returns the largest norm of all vectors that were added.
    pub fn get_max_norm(&self) -> f64 {
        self.max_squared_norm.sqrt()
    }

    /// Returns the [`super::NormBounds::list_extents`] of all vectors that were added.
    pub fn get_list_extents(&self) -> &[ListExtent] {
        &self.extents
    }

    /// Returns the gaps of the vectors of [`Self::add_vectors`], without those of copied chunks.
    pub fn get_gaps(&self) -> &GapTable {
        &self.gaps
    }

    /// Returns the size of the codes that were added since the last [`Self::take_chunks`].
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Removes and returns the buffered codes of one list.
    pub fn take_chunks(&mut self, list_index: usize) -> Vec<EncodedChunk> {
        let list = &mut self.lists[list_index];
        list.finish_chunk();
        self.buffered_bytes = 0;
        std::mem::take(list).full_chunks
    }
}
