//! Builds the dictionary of a run: inverts the rows in memory, and merges the result with the
//! dictionaries of the input runs, one block of each at a time.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_index::attribute::{
    Block, BlockCursor, BlockWriter, DictionaryBuilder, GROUP_DIGEST_BYTES, is_under_field,
};
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::prefetch;
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;
use roaring::RoaringBitmap;

use super::Directory;
use super::suffix_build::build_suffixes;
use crate::{
    BlockStream, BuildContext, DEAD_ORDINAL, PartData, ReadOptions, Row, Run, RunError, RunWriter,
    SectionId, VectorField,
};

/// Keys are inverted in batches of this size, which take about four times as much while they are
/// sorted. The keys of 12,000 typical rows are one batch.
pub(super) const MAX_BATCH_KEY_BYTES: Threshold = Threshold::new(8 << 20, 128..=4096);

/// The rows of a memtable are scattered in memory, so each loop loads this many ahead.
const PREFETCH_DISTANCE: usize = 4;
const ROWS_PER_YIELD: usize = 256;

/// Writes the section's blocks and returns its header.
#[lantern_runtime::boxed_future]
pub(crate) async fn build_section(
    context: &BuildContext<'_>,
    writer: &mut RunWriter,
) -> Result<Vec<u8>, RunError> {
    let mut output = Output { writer, directory: Directory::default() };
    let mut sources = Vec::new();
    let mut memory_rows = Vec::new();
    for (input_index, input) in context.inputs.iter().enumerate() {
        let row_map = context.row_maps[input_index].as_slice();
        match &input.data {
            _ if row_map.iter().all(|&ordinal| ordinal == DEAD_ORDINAL) => {}
            PartData::Memory(part) => {
                memory_rows.extend(row_map.iter().copied().zip(part.get_rows()))
            }
            PartData::Run(run) => {
                sources.extend(open_run(context, input_index, run, &mut output.directory).await?);
            }
        }
    }
    let mut batches = invert_rows(context, memory_rows, &mut output.directory).await?;
    if sources.is_empty() && batches.len() <= 1 {
        output.write_blocks(batches.pop().unwrap_or_default()).await?;
    } else {
        sources.extend(batches.into_iter().map(Source::from_blocks));
        merge_sources(context, sources, &mut output).await?;
    }
    let Output { writer, mut directory } = output;
    directory.suffixes = build_suffixes(context, &directory, writer).await?;
    Ok(directory.encode())
}

/// Indexes each row under its new ordinal, and returns the dictionary of each batch.
async fn invert_rows(
    context: &BuildContext<'_>,
    mut rows: Vec<(u32, &Arc<Row>)>,
    directory: &mut Directory,
) -> Result<Vec<Vec<Block>>, RunError> {
    rows.retain(|(ordinal, _)| *ordinal != DEAD_ORDINAL);
    let (mut dictionaries, mut batch, mut key_bytes) = (Vec::new(), Vec::new(), 0);
    for (index, &(ordinal, row)) in rows.iter().enumerate() {
        rows.get(index + PREFETCH_DISTANCE).inspect(|(_, row)| prefetch(&row.attribute_cache));
        let keys = row.get_attribute_keys()?;
        directory.has_dotted_names |= keys.has_dotted_name();
        key_bytes += keys.get_memory_bytes();
        batch.push((ordinal, keys));
        if MAX_BATCH_KEY_BYTES.is_reached_by(key_bytes) || index + 1 == rows.len() {
            let mut builder = DictionaryBuilder::default();
            for (index, (ordinal, keys)) in batch.iter().enumerate() {
                batch.get(index + 2 * PREFETCH_DISTANCE).inspect(|(_, keys)| prefetch(&**keys));
                batch.get(index + PREFETCH_DISTANCE).inspect(|(_, keys)| keys.prefetch_keys());
                builder.add_row(*ordinal, keys);
                if index % ROWS_PER_YIELD == 0 {
                    yield_if_due().await;
                }
            }
            while builder.sort_next_range() {
                yield_if_due().await;
            }
            dictionaries.push(builder.finish(context.get_row_count() as usize));
            (batch, key_bytes) = (Vec::new(), 0);
        }
        yield_if_due().await;
    }
    Ok(dictionaries)
}

async fn open_run<'a>(
    context: &BuildContext<'a>,
    input_index: usize,
    run: &'a Run,
    output_directory: &mut Directory,
) -> Result<Vec<Source<'a>>, RunError> {
    let options = context.read_options;
    let data = &context.inputs[input_index].data;
    let row_map = context.row_maps[input_index].as_slice();
    let directory = run.get_section::<Directory>(SectionId::Attribute, options).await?;
    let masked_fields = data.get_masked_fields(context.schema);
    let (mut sources, mut reindexed_rows) = (Vec::new(), RoaringBitmap::new());
    if directory.converted_paths.is_none()
        && let Some(masked_prefixes) = directory.get_masked_prefixes(masked_fields)
    {
        output_directory.has_dotted_names |= directory.has_dotted_names;
        let stream = BlockStream::new(run, directory.blocks.to_vec(), options);
        run.get_overlay().get_entries().iter().for_each(|entry| reindexed_rows |= &*entry.ordinals);
        let mut row_map = Cow::Borrowed(row_map);
        reindexed_rows.iter().for_each(|ordinal| row_map.to_mut()[ordinal as usize] = DEAD_ORDINAL);
        let key_filter = KeyFilter::ExceptFields(masked_prefixes);
        let blocks = SourceBlocks::Stored { run, stream, row_map, key_filter };
        sources.push(Source { blocks, cursor: BlockCursor::new(Bytes::new()) });
    } else {
        reindexed_rows.insert_range(0..row_map.len() as u32);
    }
    let vector_fields: Vec<VectorField> = context.schema.vectors.values().copied().collect();
    let is_live = |ordinal: &u32| row_map[*ordinal as usize] != DEAD_ORDINAL;
    let ordinals: Vec<_> = reindexed_rows.iter().filter(is_live).collect();
    for batch in run.split_into_batches(&ordinals, options).await? {
        let rows = data.get_rows(context.schema, batch, &vector_fields, options).await?;
        let rows = batch.iter().map(|&ordinal| row_map[ordinal as usize]).zip(&rows).collect();
        let batches = invert_rows(context, rows, output_directory).await?;
        sources.extend(batches.into_iter().map(Source::from_blocks));
    }
    Ok(sources)
}

pub(super) async fn merge_sources(
    context: &BuildContext<'_>,
    mut sources: Vec<Source<'_>>,
    output: &mut Output<'_>,
) -> Result<(), RunError> {
    let row_count = context.get_row_count() as usize;
    let has_entries = try_join_all(sources.iter_mut().map(Source::advance)).await?;
    // The unfinished sources, sorted so that the one with the smallest key is last.
    let mut queue: Vec<_> = (0..sources.len()).filter(|&index| has_entries[index]).collect();
    queue.sort_by(|&a, &b| sources[b].cursor.get_key().cmp(sources[a].cursor.get_key()));
    let mut block_writer = BlockWriter::new(row_count);
    let (mut key, mut ordinals) = (Vec::new(), Vec::new());
    while let Some(index) = queue.pop() {
        sources[index].cursor.get_key().clone_into(&mut key);
        sources[index].append_ordinals(row_count, &mut ordinals)?;
        let is_key_complete =
            queue.last().is_none_or(|&next| sources[next].cursor.get_key() != key);
        if sources[index].advance().await? {
            let next_key = sources[index].cursor.get_key();
            if next_key <= key.as_slice() {
                return Err(sources[index].report_corruption(DecodeError("keys do not ascend")));
            }
            let rank = queue.partition_point(|&other| sources[other].cursor.get_key() > next_key);
            queue.insert(rank, index);
        }
        if is_key_complete && !ordinals.is_empty() {
            block_writer.push(&key, &mut ordinals);
            ordinals.clear();
            if let Some(block) = block_writer.take_full_block() {
                output.write_blocks(vec![block]).await?;
            }
        }
    }
    output.write_blocks(block_writer.finish()).await
}

pub(super) struct Output<'a> {
    pub writer: &'a mut RunWriter,
    pub directory: Directory,
}

impl Output<'_> {
    async fn write_blocks(&mut self, blocks: Vec<Block>) -> Result<(), RunError> {
        for block in blocks {
            self.directory.blocks.0.push(self.writer.write_block(&block.bytes).await?);
            self.directory.separators.push(block.separator);
        }
        Ok(())
    }
}

/// One sorted input of the merge.
pub(super) struct Source<'a> {
    blocks: SourceBlocks<'a>,
    cursor: BlockCursor,
}

enum SourceBlocks<'a> {
    /// Built for this run, with new ordinals.
    Inverted(std::vec::IntoIter<Block>),
    Stored {
        run: &'a Run,
        stream: BlockStream,
        row_map: Cow<'a, [u32]>,
        key_filter: KeyFilter<'a>,
    },
}

/// Selects the keys of a stored dictionary that the output has too.
enum KeyFilter<'a> {
    ExceptFields(Vec<&'a str>),
    OnlyGroups(BTreeSet<[u8; GROUP_DIGEST_BYTES]>),
}

impl KeyFilter<'_> {
    fn accepts_key(&self, key: &[u8]) -> bool {
        match self {
            Self::ExceptFields(names) => !names.iter().any(|name| is_under_field(key, name)),
            Self::OnlyGroups(digests) => {
                key.first_chunk().is_some_and(|digest| digests.contains(digest))
            }
        }
    }
}

impl<'a> Source<'a> {
    /// Returns the groups with `digests` of the suffix dictionary of `run`, which has `directory`.
    pub fn from_suffixes(
        run: &'a Run,
        directory: &Directory,
        row_map: &'a [u32],
        digests: BTreeSet<[u8; GROUP_DIGEST_BYTES]>,
        options: ReadOptions,
    ) -> Self {
        let stream = BlockStream::new(run, directory.blocks.to_vec(), options);
        let key_filter = KeyFilter::OnlyGroups(digests);
        let blocks = SourceBlocks::Stored { run, stream, row_map: row_map.into(), key_filter };
        Self { blocks, cursor: BlockCursor::new(Bytes::new()) }
    }

    pub fn from_blocks(blocks: Vec<Block>) -> Self {
        let blocks = SourceBlocks::Inverted(blocks.into_iter());
        Self { blocks, cursor: BlockCursor::new(Bytes::new()) }
    }

    /// Moves to the next key, and returns `false` after the last.
    async fn advance(&mut self) -> Result<bool, RunError> {
        while !self.cursor.advance().map_err(|cause| self.report_corruption(cause))? {
            let block = match &mut self.blocks {
                SourceBlocks::Inverted(blocks) => blocks.next().map(|block| block.bytes.into()),
                SourceBlocks::Stored { stream, .. } => stream.read_next().await?,
            };
            let Some(block) = block else { return Ok(false) };
            self.cursor = BlockCursor::new(block);
        }
        Ok(true)
    }

    /// Appends the new ordinals of the live rows that have the current key.
    fn append_ordinals(&self, row_count: usize, ordinals: &mut Vec<u32>) -> Result<(), RunError> {
        let postings = self.cursor.get_postings();
        let result = match &self.blocks {
            SourceBlocks::Inverted(_) => postings.for_each(row_count, |found| ordinals.push(found)),
            SourceBlocks::Stored { key_filter, .. }
                if !key_filter.accepts_key(self.cursor.get_key()) =>
            {
                Ok(())
            }
            SourceBlocks::Stored { row_map, .. } => postings.for_each(row_map.len(), |found| {
                if row_map[found as usize] != DEAD_ORDINAL {
                    ordinals.push(row_map[found as usize]);
                }
            }),
        };
        result.map_err(|cause| self.report_corruption(cause))
    }

    fn report_corruption(&self, cause: DecodeError) -> RunError {
        match &self.blocks {
            SourceBlocks::Inverted(_) => RunError::from_memory_corruption(cause),
            SourceBlocks::Stored { run, .. } => run.report_corruption(cause),
        }
    }
}
