//! The text section of a run: for each text field, the row lengths and the term blocks of
//! [`lantern_index::text`].
//!
//! ```text
//! index = row_count:varint total_length:varint lengths:address
//!         postings:block_list positions:block_list first_term:u64*
//! ```

mod build;
mod memory;
mod part_terms;
mod row_text;
mod unindexed;

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use lantern_cache::{ReadOptions, ResidentTable, Retention};
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::prefetch::{prefetch, prefetch_line};
use lantern_index::text::{
    ClausePostings, CountedRows, FieldStatistics, RowLengths, Term, TermBlock,
};
use lantern_threshold::Threshold;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

pub(crate) use build::build_section;
pub use part_terms::PartTerms;
pub use row_text::{RowCache, TextReader};
pub use unindexed::estimate_analysis_bytes;

use crate::field_section::{FieldIndex, load_field_index};
use crate::{BlockAddress, BlockList, FieldId, PartData, Run, RunError, SectionId};

/// Counting a shorter list takes about as long as caching its document frequency.
const MIN_CACHED_POSTING_COUNT: Threshold = Threshold::new(1024, 1..=8);
const MAX_CACHED_FREQUENCY_COUNT: usize = 896;
/// The skip entries and the first blocks of a long list, or all of a short one.
const PREFETCHED_LIST_BYTES: usize = 384;

/// Locates the blocks of one text field.
#[derive(Default)]
struct TextIndex {
    /// Of all rows, dead or live.
    statistics: FieldStatistics,
    lengths: BlockAddress,
    postings: BlockList,
    positions: BlockList,
    first_terms: Vec<Term>,
    /// The lengths, and then the postings and the positions of each term block. It is created by
    /// the first query.
    resident_blocks: OnceLock<ResidentTable<Bytes>>,
    live_counts: Mutex<Option<LiveCounts>>,
}

/// Counts of the rows that are not in `dead_rows`, which are the marks that the last query saw. Only
/// queries without a top-level filter use them, so they reveal no hidden row.
struct LiveCounts {
    dead_rows: Arc<FixedBitSet>,
    statistics: FieldStatistics,
    /// The document frequencies of common terms.
    frequencies: HashMap<Term, u32>,
}

impl TextIndex {
    /// Returns the indexes of the blocks that may hold any of `terms`.
    fn find_blocks(&self, terms: RangeInclusive<Term>) -> Range<usize> {
        let count_through = |term: &Term| self.first_terms.partition_point(|first| first <= term);
        count_through(terms.start()).saturating_sub(1)..count_through(terms.end())
    }
}

impl FieldIndex for TextIndex {
    const SECTION_ID: SectionId = SectionId::Text;

    fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.statistics.row_count);
        write_varint(output, self.statistics.total_length);
        self.lengths.encode(output);
        self.postings.encode(output);
        self.positions.encode(output);
        output.extend(self.first_terms.iter().flat_map(|term| term.to_le_bytes()));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let statistics = FieldStatistics {
            row_count: reader.read_varint()?,
            total_length: reader.read_varint()?,
        };
        let lengths = BlockAddress::decode(reader)?;
        let (postings, positions) = (BlockList::decode(reader)?, BlockList::decode(reader)?);
        let first_terms = reader.read_slice(postings.len() * 8)?.as_chunks().0;
        let first_terms: Vec<Term> =
            first_terms.iter().map(|&term| Term::from_le_bytes(term)).collect();
        if positions.len() != postings.len() || !first_terms.is_sorted() {
            return Err(DecodeError("text directory is inconsistent"));
        }
        Ok(Self { statistics, lengths, postings, positions, first_terms, ..Self::default() })
    }

    fn get_memory_bytes(&self) -> usize {
        let frequency_count =
            self.live_counts.lock().as_ref().map_or(0, |counts| counts.frequencies.capacity());
        2 * size_of_val(&*self.postings)
            + size_of_val(&*self.first_terms)
            + frequency_count * size_of::<(Term, u32)>()
    }
}

/// The blocks that one query needs from one text field of one run.
pub struct TextBlocks {
    index: Arc<TextIndex>,
    /// The requested terms that the run has, in ascending order.
    terms: SmallVec<[FoundTerm; 4]>,
    /// The postings blocks of the requested terms, and then their positions blocks if those were requested.
    blocks: Vec<Bytes>,
    postings_block_count: usize,
    lengths: RowLengths,
}

struct FoundTerm {
    term: Term,
    /// An index into [`TextBlocks::blocks`].
    block_index: usize,
    index_in_block: usize,
    /// The first term of the block, and that of the next one.
    block_terms: [Term; 2],
}

/// The blocks of [`TextBlocks`], before their terms are searched. That takes three dependent cache
/// misses for each term, which overlap if a query takes each step in all runs before the next step.
pub struct UnsearchedBlocks(TextBlocks);

impl UnsearchedBlocks {
    /// Like [`TextBlocks::read`], but `terms` must ascend strictly.
    pub async fn read(
        run: &Run,
        field_id: FieldId,
        terms: &[Term],
        needs_positions: bool,
        options: ReadOptions,
    ) -> Result<Option<Self>, RunError> {
        let Some(index) = load_field_index::<TextIndex>(run, field_id, options).await? else {
            return Ok(None);
        };
        let (mut slots, mut found_terms) = (SmallVec::<[_; 8]>::new(), SmallVec::new());
        for &term in terms {
            let count = index.first_terms.partition_point(|&first| first <= term);
            let Some(term_block_index) = count.checked_sub(1) else { continue };
            let slot = (1 + 2 * term_block_index, index.postings[term_block_index]);
            slots.extend((slots.last() != Some(&slot)).then_some(slot));
            let block_terms =
                [term_block_index, count].map(|i| *index.first_terms.get(i).unwrap_or(&Term::MAX));
            let block_index = slots.len() - 1;
            found_terms.push(FoundTerm { term, block_index, index_in_block: 0, block_terms });
        }
        let postings_block_count = slots.len();
        for block_index in (0..postings_block_count).filter(|_| needs_positions) {
            let slot_index = slots[block_index].0;
            slots.push((slot_index + 1, index.positions[slot_index / 2]));
        }
        slots.push((0, index.lengths));
        let create_table = || ResidentTable::new(1 + 2 * index.postings.len(), Retention::Long);
        let table = index.resident_blocks.get_or_init(create_table);
        let mut blocks = run.read_resident_blocks(table, &slots, options).await?;
        blocks.iter().for_each(|block| prefetch_line(block.first().unwrap_or(&0)));
        let report = |cause| run.report_corruption(cause);
        let lengths = RowLengths::decode(blocks.pop().unwrap_or_default(), run.get_row_count())
            .map_err(report)?;
        Ok(Some(Self(TextBlocks {
            index,
            terms: found_terms,
            blocks,
            postings_block_count,
            lengths,
        })))
    }

    /// Starts loading what [`Self::find_terms`] will read.
    pub fn prefetch_terms(&self) {
        for &FoundTerm { term, block_index, block_terms: [first, end], .. } in &self.0.terms {
            if let Ok(block) = TermBlock::decode(&self.0.blocks[block_index]) {
                block.prefetch_term(term, first..=end);
            }
        }
    }

    /// Also starts loading the lists of the terms.
    pub fn find_terms(self) -> Result<TextBlocks, DecodeError> {
        let Self(mut blocks) = self;
        for found in std::mem::take(&mut blocks.terms) {
            let block = TermBlock::decode(&blocks.blocks[found.block_index])?;
            if let Some(index_in_block) = block.find_term(found.term) {
                let list = block.get_list_bytes(index_in_block)?;
                prefetch(&list[..list.len().min(PREFETCHED_LIST_BYTES)]);
                blocks.terms.push(FoundTerm { index_in_block, ..found });
            }
        }
        Ok(blocks)
    }
}

impl TextBlocks {
    /// Reads the blocks of `terms` in one round trip. Returns `None` if no row has the field.
    pub async fn read(
        run: &Run,
        field_id: FieldId,
        mut terms: Vec<Term>,
        needs_positions: bool,
        options: ReadOptions,
    ) -> Result<Option<Self>, RunError> {
        terms.sort_unstable();
        terms.dedup();
        let blocks =
            UnsearchedBlocks::read(run, field_id, &terms, needs_positions, options).await?;
        let blocks = blocks.map(UnsearchedBlocks::find_terms).transpose();
        blocks.map_err(|cause| run.report_corruption(cause))
    }

    /// Returns the postings of one of the terms that were read, or `None` if no row has it.
    pub fn find_postings(&self, term: Term) -> Result<Option<ClausePostings<'_>>, DecodeError> {
        let Ok(index) = self.terms.binary_search_by_key(&term, |found| found.term) else {
            return Ok(None);
        };
        let FoundTerm { block_index, index_in_block, .. } = self.terms[index];
        let block = TermBlock::decode(&self.blocks[block_index])?;
        let positions = match self.blocks.get(self.postings_block_count + block_index) {
            Some(bytes) => block.get_positions(bytes, index_in_block)?,
            None => &[],
        };
        let list = block.get_list(index_in_block)?;
        Ok(Some(ClausePostings { list, positions, lengths: &self.lengths }))
    }

    /// Returns how many of `rows` have `term`, which is one of those that were read.
    pub fn count_postings(&self, term: Term, rows: CountedRows) -> Result<u32, DecodeError> {
        let Some(ClausePostings { list, .. }) = self.find_postings(term)? else { return Ok(0) };
        let is_long = MIN_CACHED_POSTING_COUNT.is_reached_by(list.get_posting_count() as usize);
        let (CountedRows::Except(dead_rows), true) = (rows, is_long) else {
            return rows.count_postings(list);
        };
        // Holding the bitmap keeps its address from being reused, and its bits from being changed.
        let lock_counts = || {
            MutexGuard::try_map(self.index.live_counts.lock(), |counts| {
                counts.as_mut().filter(|counts| Arc::ptr_eq(&counts.dead_rows, dead_rows))
            })
            .ok()
        };
        if let Some(count) = lock_counts().and_then(|counts| counts.frequencies.get(&term).copied())
        {
            return Ok(count);
        }
        let count = rows.count_postings(list)?;
        if let Some(mut counts) = lock_counts()
            && counts.frequencies.len() < MAX_CACHED_FREQUENCY_COUNT
        {
            counts.frequencies.insert(term, count);
        }
        Ok(count)
    }

    pub fn compute_statistics(&self, rows: CountedRows) -> FieldStatistics {
        match rows {
            CountedRows::All => self.index.statistics,
            CountedRows::Except(dead) => self.get_live_statistics(dead),
            CountedRows::Only(rows) => self.lengths.compute_statistics(rows),
        }
    }

    /// Returns the statistics of the rows outside `dead`, in time proportional to the rows that
    /// have died since the previous call.
    fn get_live_statistics(&self, dead: &Arc<FixedBitSet>) -> FieldStatistics {
        let copy_counts = |counts: &LiveCounts| (counts.dead_rows.clone(), counts.statistics);
        let previous = self.index.live_counts.lock().as_ref().map(copy_counts);
        let statistics = match previous {
            Some((old_dead, statistics)) if Arc::ptr_eq(&old_dead, dead) => return statistics,
            Some((old_dead, statistics)) => {
                self.lengths.update_statistics(statistics, &old_dead, dead)
            }
            None => self.lengths.update_statistics(
                self.index.statistics,
                &FixedBitSet::with_capacity(dead.len()),
                dead,
            ),
        };
        let (dead_rows, frequencies) = (dead.clone(), HashMap::default());
        *self.index.live_counts.lock() = Some(LiveCounts { dead_rows, statistics, frequencies });
        statistics
    }
}

/// Returns the rows that a run has in the index of a field, or no rows for a memory part.
pub(crate) async fn find_indexed_rows(
    part: &PartData,
    field_id: FieldId,
    options: ReadOptions,
) -> Result<FixedBitSet, RunError> {
    let Some(run) = part.get_run() else { return Ok(FixedBitSet::new()) };
    let blocks = TextBlocks::read(run, field_id, Vec::new(), false, options).await?;
    let has_text = |ordinal: &usize| {
        blocks.iter().any(|blocks| blocks.lengths.find_length(*ordinal as u32).is_some())
    };
    Ok((0..run.get_row_count() as usize).filter(has_text).collect())
}
