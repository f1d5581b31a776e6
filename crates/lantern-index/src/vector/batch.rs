//! Scans the sign codes of several chunks in one pass.
//!
//! A scan is bound by memory latency. Each step is done for a whole batch of chunks, so that their
//! loads overlap, and the vectors with the best estimates are refined first.

use fixedbitset::FixedBitSet;

use super::codes::{GROUP_SIZE, Lanes};
use super::probe::find_median;
use super::scan::PREFETCH_DISTANCE;
use super::simd::dispatch;
use super::{Candidate, ListQuery, Quantizer, Shortlist};
use crate::codec::DecodeError;
use crate::prefetch::prefetch;

/// The number of groups that are being loaded ahead of the one in use.
const GROUP_PREFETCH_DISTANCE: usize = 3;

/// Sixteen sign codes, of which at least one is allowed.
struct Group<'a> {
    ordinals: &'a Lanes,
    codes: &'a [Lanes],
    /// A bit for each allowed vector.
    mask: u16,
    chunk_index: u16,
    /// The index of the first vector in its chunk.
    first_index: u32,
}

/// The coarse blocks of some chunks of one part, with the vectors that a query may return.
pub struct CoarseBatch<'a> {
    groups: Vec<Group<'a>>,
    allowed_counts: Vec<usize>,
    /// The ordinals and the codes of the first chunk.
    first_chunk: (&'a [Lanes], &'a [Lanes]),
}

/// Returns a bit for each of `ordinals` that is in `allowed`.
#[inline(always)]
fn create_mask(ordinals: &Lanes, allowed: &FixedBitSet) -> u16 {
    let (words, mut mask) = (allowed.as_slice(), 0);
    for (lane, &ordinal) in ordinals.iter().enumerate() {
        let ordinal = u32::from_le_bytes(ordinal);
        let word = words.get((ordinal / usize::BITS) as usize).unwrap_or(&0);
        mask |= (word >> (ordinal % usize::BITS) & 1) << lane;
    }
    mask as u16
}

impl<'a> CoarseBatch<'a> {
    /// There must be at most 65,536 `blocks`.
    pub fn decode(
        blocks: &'a [impl AsRef<[u8]>],
        quantizer: &Quantizer,
        allowed: &FixedBitSet,
    ) -> Result<Self, DecodeError> {
        let group_length = 2 + quantizer.transform.get_padded_length() / 32;
        let group_bytes = (1 + group_length) * size_of::<Lanes>();
        let blocks = blocks.iter().map(AsRef::as_ref);
        if !blocks.clone().all(|block| block.len().is_multiple_of(group_bytes)) {
            return Err(DecodeError("vector code block has the wrong size"));
        }
        let chunks = blocks
            .map(|block| block.as_chunks().0.as_chunks().0.split_at(block.len() / group_bytes));
        let mut groups = Vec::with_capacity(chunks.clone().map(|chunk| chunk.0.len()).sum());
        let mut allowed_counts = vec![0; chunks.len()];
        let first_chunk = chunks.clone().next().unwrap_or_default();
        let mut upcoming = chunks.clone().map(|chunk| chunk.0);
        upcoming.by_ref().take(2).for_each(prefetch);
        dispatch(
            #[inline(always)]
            || {
                for (chunk_index, (ordinals, codes)) in chunks.enumerate() {
                    prefetch(upcoming.next().unwrap_or_default());
                    for (index, ordinals) in ordinals.iter().enumerate() {
                        let mask = create_mask(ordinals, allowed);
                        allowed_counts[chunk_index] += mask.count_ones() as usize;
                        if mask != 0 {
                            groups.push(Group {
                                ordinals,
                                codes: &codes[index * group_length..][..group_length],
                                mask,
                                chunk_index: chunk_index as u16,
                                first_index: (index * GROUP_SIZE) as u32,
                            });
                        }
                    }
                }
            },
        );
        Ok(Self { groups, allowed_counts, first_chunk })
    }

    /// Estimates the median squared distance of the first chunk's vectors, allowed or not, from their
    /// centroid. A scale is `|r|^2 / sum(|r_i|)`, and the values `r_i` of a rotated residual are normal.
    pub fn estimate_squared_residual(&self, quantizer: &Quantizer) -> f32 {
        let ((ordinals, codes), length) =
            (self.first_chunk, quantizer.transform.get_padded_length());
        let scales = codes.chunks_exact(2 + length / 32).flat_map(|group| group[1]);
        let vector_count = ordinals.as_flattened().partition_point(|&bytes| bytes != [u8::MAX; 4]);
        let scale = find_median(scales.take(vector_count).map(f32::from_le_bytes).collect());
        scale * scale * length as f32 * std::f32::consts::FRAC_2_PI
    }

    /// Returns the number of allowed vectors in each chunk.
    pub fn get_allowed_counts(&self) -> &[usize] {
        &self.allowed_counts
    }

    /// Returns the allowed vectors that may belong in `shortlist`. `get_query` maps the index of a
    /// chunk that has allowed vectors to the query for its list.
    pub fn find_matches<'q>(
        &self,
        get_query: &dyn Fn(usize) -> &'q ListQuery,
        shortlist: &Shortlist,
    ) -> MatchQueue<'q> {
        let mut matches = Vec::new();
        self.groups.iter().take(GROUP_PREFETCH_DISTANCE).for_each(|group| prefetch(group.codes));
        let mut upcoming = self.groups.iter().skip(GROUP_PREFETCH_DISTANCE);
        dispatch(
            #[inline(always)]
            || {
                for groups in self.groups.chunk_by(|a, b| a.chunk_index == b.chunk_index) {
                    let query = get_query(groups[0].chunk_index.into());
                    let threshold = query.convert_threshold(shortlist);
                    for group in groups {
                        let upcoming = upcoming.next().unwrap_or(group).codes;
                        let lower_bounds = query.compute_lower_bounds(group.codes, upcoming);
                        group.append_matches(query, &lower_bounds, threshold, &mut matches);
                    }
                }
            },
        );
        MatchQueue { matches, take_count: shortlist.get_capacity() }
    }
}

impl Group<'_> {
    #[inline(always)]
    fn append_matches<'q>(
        &self,
        query: &'q ListQuery,
        lower_bounds: &[f32; GROUP_SIZE],
        threshold: f32,
        matches: &mut Vec<CoarseMatch<'q>>,
    ) {
        // A bound that overflowed to NaN rejects nothing.
        let mut rejected = 0;
        for (lane, &lower_bound) in lower_bounds.iter().enumerate() {
            rejected |= u16::from(lower_bound > threshold) << lane;
        }
        let mut remaining = self.mask & !rejected;
        while remaining != 0 {
            let lane = remaining.trailing_zeros() as usize;
            matches.push(CoarseMatch {
                query,
                chunk_index: self.chunk_index,
                index: (self.first_index + lane as u32) as u16,
                ordinal: u32::from_le_bytes(self.ordinals[lane]),
                offset: f32::from_le_bytes(self.codes[0][lane]),
                lower_bound: lower_bounds[lane],
            });
            remaining &= remaining - 1;
        }
    }
}

/// A vector that its sign code could not reject.
#[derive(Clone, Copy)]
pub struct CoarseMatch<'q> {
    pub chunk_index: u16,
    pub ordinal: u32,
    query: &'q ListQuery,
    /// The index of the vector in its chunk.
    index: u16,
    offset: f32,
    lower_bound: f32,
}

impl CoarseMatch<'_> {
    #[inline(always)]
    fn get_fine_code<'a>(&self, fine_block: &'a [u8]) -> Result<&'a [u8], DecodeError> {
        let code_bytes = self.query.get_fine_code_bytes();
        let start = usize::from(self.index) * code_bytes;
        fine_block
            .get(start..start + code_bytes)
            .ok_or(DecodeError("fine vector codes are truncated"))
    }
}

/// The matches of one batch that have not been refined yet.
pub struct MatchQueue<'q> {
    matches: Vec<CoarseMatch<'q>>,
    /// Doubles with each use, so that the selections take linear time each and are few.
    take_count: usize,
}

impl<'q> MatchQueue<'q> {
    /// Removes the most promising matches that may still belong in `shortlist`, if there are any.
    /// Once they are refined, its threshold rejects most of the others.
    pub fn take_best_matches(&mut self, shortlist: &mut Shortlist) -> Option<Vec<CoarseMatch<'q>>> {
        shortlist.lower_threshold();
        let threshold = self.matches.first()?.query.convert_threshold(shortlist);
        let is_rejected = |vector: &CoarseMatch| vector.lower_bound > threshold;
        self.matches.retain(|vector| !is_rejected(vector));
        if self.matches.len() <= 2 * self.take_count {
            return Some(std::mem::take(&mut self.matches)).filter(|matches| !matches.is_empty());
        }
        let start = self.matches.len() - self.take_count;
        self.take_count *= 2;
        self.matches.select_nth_unstable_by(start, |a, b| b.lower_bound.total_cmp(&a.lower_bound));
        Some(self.matches.split_off(start))
    }
}

/// Offers `matches` to `shortlist` with the estimates from their fine codes. `chunks` has the fine
/// block of each chunk with a match, and a template for the other fields of its candidates.
pub fn refine_matches(
    matches: &[CoarseMatch],
    chunks: &[(&[u8], Candidate)],
    shortlist: &mut Shortlist,
) -> Result<(), DecodeError> {
    let get_code =
        |vector: &CoarseMatch| vector.get_fine_code(chunks[usize::from(vector.chunk_index)].0);
    let mut upcoming = matches.iter().flat_map(get_code);
    upcoming.by_ref().take(PREFETCH_DISTANCE).for_each(prefetch);
    dispatch(
        #[inline(always)]
        || {
            for vector in matches {
                prefetch(upcoming.next().unwrap_or_default());
                let code = get_code(vector)?;
                let template = Candidate {
                    ordinal: vector.ordinal,
                    ..chunks[usize::from(vector.chunk_index)].1
                };
                shortlist.offer_candidate(vector.query.estimate_key(code, vector.offset, template));
            }
            Ok(())
        },
    )
}
