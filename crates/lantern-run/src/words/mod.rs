//! The word section of a run: the [`WordSegment`]s that `prefix` and `fuzzy` search.
//!
//! ```text
//! header = (field_id:varint segment_count:varint (vocabulary:address blocks:block_list)*)*
//! ```
//!
//! Only fields that such queries use are in it. For any other part, the first query derives the
//! segments from the rows, and they stay in memory like a decoded header.

mod build;
mod merge;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader};
use lantern_index::text::{
    WordCounts, WordPattern, WordSegment, WordSegmentBuilder, find_word_lists,
};
use lantern_scheduler::{MemoryAccount, PriorityCell, yield_if_due};
use lantern_threshold::Threshold;
use parking_lot::Mutex;

pub(crate) use build::SectionBuilder;
pub use build::estimate_word_buffer_bytes;

use crate::{
    BlockAddress, BlockList, FieldId, PartData, QUERY_READ_OPTIONS, Run, RunError, Section,
    SectionId, TenantSchema, TextField,
};

/// The rows of a derived segment. A query that times out loses the work on one, about 0.3 s.
const DERIVED_SEGMENT_ROW_COUNT: Threshold = Threshold::new(16_384, 4..=32);

#[derive(Clone)]
struct StoredSegment {
    vocabulary: BlockAddress,
    blocks: BlockList,
}

/// The segments that queries have derived from a part's rows, by field and first ordinal.
#[derive(Default)]
pub(crate) struct DerivedSegments(Mutex<BTreeMap<(FieldId, u32), SegmentCell>>);

type SegmentCell = Arc<PriorityCell<WordSegment>>;

#[derive(Default)]
struct WordSection {
    fields: BTreeMap<FieldId, Vec<StoredSegment>>,
    derived_segments: DerivedSegments,
}

impl Section for WordSection {
    fn decode(header: Bytes) -> Result<Self, DecodeError> {
        let (reader, mut section) = (&mut Reader::new(&header), Self::default());
        while !reader.is_empty() {
            let segments = section.fields.entry(FieldId(reader.read_varint_u32()?)).or_default();
            for _ in 0..reader.read_count()? {
                let (vocabulary, blocks) =
                    (BlockAddress::decode(reader)?, BlockList::decode(reader)?);
                segments.push(StoredSegment { vocabulary, blocks });
            }
        }
        Ok(section)
    }

    fn get_memory_bytes(&self) -> usize {
        let cells = self.derived_segments.0.lock();
        let derived_blocks = (cells.values().filter_map(|cell| cell.get()))
            .flat_map(|segment| segment.blocks.iter().chain([&segment.vocabulary]));
        let directory_sizes =
            self.fields.values().flatten().map(|segment| size_of_val(&*segment.blocks));
        derived_blocks.map(Bytes::len).chain(directory_sizes).sum()
    }
}

/// Returns whether `run` stores the words of a field.
pub async fn has_stored_words(
    run: &Run,
    field_id: FieldId,
    options: ReadOptions,
) -> Result<bool, RunError> {
    Ok(run
        .get_section::<WordSection>(SectionId::Words, options)
        .await?
        .fields
        .contains_key(&field_id))
}

/// The words of one text field in one part.
#[derive(Clone, Copy)]
pub struct PartWords<'a> {
    pub part: &'a PartData,
    pub schema: &'a TenantSchema,
    pub path: &'a str,
    pub field: &'a TextField,
}

impl PartWords<'_> {
    /// Counts the words that match `pattern` in each row, dead ones included.
    pub async fn count_matches(self, pattern: &WordPattern) -> Result<WordCounts, RunError> {
        let run = match self.part {
            PartData::Memory(part) => {
                return self.search_derived_segments(&part.field_caches.words, pattern).await;
            }
            PartData::Run(run) => run,
        };
        let section = run.get_section::<WordSection>(SectionId::Words, QUERY_READ_OPTIONS).await?;
        let Some(segments) = section.fields.get(&self.field.id) else {
            return self.search_derived_segments(&section.derived_segments, pattern).await;
        };
        let counts = Mutex::new(WordCounts::new(run.get_row_count() as usize));
        try_join_all(segments.iter().map(|segment| segment.add_matches(run, pattern, &counts)))
            .await?;
        Ok(counts.into_inner())
    }

    async fn search_derived_segments(
        self,
        segments: &DerivedSegments,
        pattern: &WordPattern,
    ) -> Result<WordCounts, RunError> {
        let row_count = self.part.get_summary().row_count;
        let step = DERIVED_SEGMENT_ROW_COUNT.get_limit_for(row_count as usize);
        let mut counts = WordCounts::new(row_count as usize);
        for start in (0..row_count).step_by(step) {
            let cell = segments.0.lock().entry((self.field.id, start)).or_default().clone();
            let ordinals = start..row_count.min(start + step as u32);
            let segment = cell.get_or_try_init(|| self.derive_segment(ordinals)).await?;
            (find_word_lists(&segment.vocabulary, pattern).into_iter().flatten())
                .try_for_each(|(index, offset)| counts.add_list(&segment.blocks[index], offset))
                .map_err(RunError::from_memory_corruption)?;
            yield_if_due().await;
        }
        Ok(counts)
    }

    async fn derive_segment(self, ordinals: Range<u32>) -> Result<WordSegment, RunError> {
        let Self { part, schema, path, field } = self;
        let options = ReadOptions { retain_in_memory: false, ..QUERY_READ_OPTIONS };
        let (ordinals, mut builder) = (Vec::from_iter(ordinals), WordSegmentBuilder::default());
        let mut memory = MemoryAccount::get_current().record_bytes(0);
        for batch in part.split_into_batches(&ordinals, options).await? {
            for (&ordinal, row) in
                batch.iter().zip(part.get_rows(schema, batch, &[], options).await?)
            {
                (row.map_texts(path, field, |texts| {
                    builder.add_texts(ordinal, field.get_analyzer(), texts)
                }))
                .map_err(RunError::from_memory_corruption)?;
                yield_if_due().await;
            }
            (memory.grow_to(2 * builder.get_memory_bytes()))
                .map_err(|error| RunError::MemoryRefused(error.into()))?;
        }
        Ok(builder.finish())
    }
}

impl StoredSegment {
    async fn add_matches(
        &self,
        run: &Run,
        pattern: &WordPattern,
        counts: &Mutex<WordCounts>,
    ) -> Result<(), RunError> {
        let report = |cause| run.report_corruption(cause);
        let vocabulary = run.read_block(self.vocabulary, QUERY_READ_OPTIONS).await?;
        let lists = find_word_lists(&vocabulary, pattern).map_err(report)?;
        let groups = Vec::from_iter(lists.chunk_by(|left, right| left.0 == right.0));
        let addresses: Option<Vec<_>> =
            groups.iter().map(|lists| self.blocks.get(lists[0].0).copied()).collect();
        let addresses =
            addresses.ok_or(DecodeError("vocabulary names a missing block")).map_err(report)?;
        for (lists, block) in
            groups.into_iter().zip(run.read_blocks(&addresses, QUERY_READ_OPTIONS).await?)
        {
            lists
                .iter()
                .try_for_each(|list| counts.lock().add_list(&block, list.1))
                .map_err(report)?;
            yield_if_due().await;
        }
        Ok(())
    }
}
