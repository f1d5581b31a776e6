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
use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::text::{
    ClausePostings, CountedRows, FieldStatistics, RowLengths, Term, TermBlock,
};
use parking_lot::Mutex;

pub(crate) use build::build_section;
pub use part_terms::PartTerms;
pub use row_text::{RowCache, TextReader};
pub use unindexed::estimate_analysis_bytes;

use crate::field_section::{FieldIndex, load_field_index};
use crate::{BlockAddress, BlockList, FieldId, PartData, Run, RunError, SectionId};

/// Locates the blocks of one text field.
#[derive(Default)]
struct TextIndex {
    /// Of all rows, dead or live.
    statistics: FieldStatistics,
    lengths: BlockAddress,
    postings: BlockList,
    positions: BlockList,
    first_terms: Vec<Term>,
    /// The dead rows that the last query saw, and the statistics without them.
    live_statistics: Mutex<Option<(Arc<FixedBitSet>, FieldStatistics)>>,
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
        2 * size_of_val(&*self.postings) + size_of_val(&*self.first_terms)
    }
}

/// The blocks that one query needs from one text field of one run.
pub struct TextBlocks {
    index: Arc<TextIndex>,
    /// The ascending indexes of the term blocks that were read.
    block_indexes: Vec<usize>,
    /// Their postings blocks, followed by their positions blocks if those were requested.
    blocks: Vec<Bytes>,
    lengths: RowLengths,
}

impl TextBlocks {
    /// Reads the blocks of `terms` in one round trip. Returns `None` if no row has the field.
    pub async fn read(
        run: &Run,
        field_id: FieldId,
        terms: Vec<Term>,
        needs_positions: bool,
        options: ReadOptions,
    ) -> Result<Option<Self>, RunError> {
        let Some(index) = load_field_index::<TextIndex>(run, field_id, options).await? else {
            return Ok(None);
        };
        let mut block_indexes: Vec<usize> =
            terms.iter().flat_map(|&term| index.find_blocks(term..=term)).collect();
        block_indexes.sort_unstable();
        block_indexes.dedup();
        let mut addresses: Vec<_> = block_indexes.iter().map(|&i| index.postings[i]).collect();
        if needs_positions {
            addresses.extend(block_indexes.iter().map(|&i| index.positions[i]));
        }
        addresses.push(index.lengths);
        let mut blocks = run.read_blocks(&addresses, options).await?;
        let lengths = RowLengths::decode(blocks.pop().unwrap_or_default(), run.get_row_count())
            .map_err(|cause| run.report_corruption(cause))?;
        Ok(Some(Self { index, block_indexes, blocks, lengths }))
    }

    /// Returns the postings of one of the terms that were read, or `None` if no row has it.
    pub fn find_postings(&self, term: Term) -> Result<Option<ClausePostings<'_>>, DecodeError> {
        let block_index = self.index.find_blocks(term..=term).start;
        let Ok(slot) = self.block_indexes.binary_search(&block_index) else { return Ok(None) };
        let block = TermBlock::decode(&self.blocks[slot])?;
        let Some(index) = block.find_term(term) else { return Ok(None) };
        let positions = match self.blocks.get(self.block_indexes.len() + slot) {
            Some(bytes) => block.get_positions(bytes, index)?,
            None => &[],
        };
        Ok(Some(ClausePostings { list: block.get_list(index)?, positions, lengths: &self.lengths }))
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
        let previous = self.index.live_statistics.lock().clone();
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
        *self.index.live_statistics.lock() = Some((dead.clone(), statistics));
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
